# Continuing a finished run

## Problem

A finished run refused to launch again, and a resumed one refused other parameters. A longer experiment started from step 0.

| Option | Why not, or why |
|-|-|
| Let a finished run directory take a new configuration | It overwrites the results, and their `config.toml` no longer describes the earlier steps |
| A new run from the checkpoint, whose input counts start at zero | A script that simply sends more steps would repeat the old ones, silently. The outputs that had left the cluster would be missing from the export. |
| **A new run directory with hard links to the checkpoint, the outputs and the input digests** | Chosen. It is a resume in every other respect, so the earlier input is skipped and verified by the existing code. |

The earlier input must be a prefix of the new, so a changed parameter cannot travel in an early message. `on_continue` is
for that: the driver repeats each earlier run's hook with that run's configuration, which `origin.json` keeps. The price is
that a continued run regenerates all earlier input, as any resumed run does.
