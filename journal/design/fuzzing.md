# Fuzzing

## Problem

Most decoders sit behind `postcard`, and behind state: an update is read only if it names the current
epoch, comes from the primary and follows the replica's position. Random bytes stop at the first layer.

| Option | Why not, or why |
|-|-|
| Raw bytes into each decoder | Used where a decoder has little context: framing, updates, saved states, files. It cannot show what a node does with a value that decodes. |
| `Arbitrary` for every message type | It needs derives in the core, and a random epoch, lane id or nonce is ignored at once. |
| A recorded corpus of frames | Stale after each format change. The data format changed while this was written. |
| **Edits to the live traffic of an in-memory cluster** | Every field is valid except the edited ones, and no target knows an inner format. |

An edit waits for a class of message, so that a rare `Fetch` is as likely as a heartbeat. Besides byte
changes, it can add to a varint or set it to a limit, which reaches the neighboring index or epoch.

Most such edits still ended at the first decoder. Half of them now move to the next offset at which that
decoder accepts the result, and a quarter replay an earlier message, which is valid and stale.

## Speed

The cluster targets first made about 30 runs a second. I blamed the cluster, cut it from 24 shards to 3 and
turned off comparison tracing: 35 a second. `perf` then showed 70% of the time in one libFuzzer function,
the per-feature bookkeeping of a run, with 80,000 features. `-entropic=0` gave about 120 a second.

## Runs

One core each, on a busy machine.

| Target | Seconds | Runs |
|-|-|-|
| `peer_frames` | 163 | 17,320 |
| `consensus_messages` | 156 | 10,686 |
| `client_requests` | 153 | 20,420 |
| `client_responses` | 156 | 11,657 |
| `hello` | 154 | 15,846 |
| `journal_entries` | 150 | 16,827 |
| `updates` | 121 | 4,954,751 |
| `saved_state` | 65 | 7,348,291 |
| `journal_files` | 120 | 639,039 |
| `framing` | 135 | 19,612,213 |
| `cluster_file` | 123 | 134,583 |
| `identity_file` | 66 | 27,776 |

These are the last full runs, and found nothing. For the cluster targets they are few.

## Findings

| Found by | Fault | Fix |
|-|-|-|
| `client_requests` | A first table with the controller id 0 made the node panic as it founded the Raft group. | Tables and deltas are checked for it, and the id cannot join. |
| `identity_file` | A large segment count made recovery try billions of paths. | Reading stops at the first missing file. |
| `client_responses`, with decodable edits | A session that opened with the count `u64::MAX` overflowed the next send's number. | Such a response closes the connection. |
| Reading the code | A frame's messages were decoded into a list first: 96 bytes for each 2, or 12 GiB for the largest frame. Inputs of 600 bytes cannot show that. | They are decoded one at a time. |

Lists inside one `postcard` value still grow in memory by a constant factor, such as 32 for a read
response of absent actors. Only a holder of the cluster key can send one.

## Do the targets find anything?

So few findings could mean shallow targets. I removed five checks and ran four targets for 90 s each, from
an empty corpus. All five were found.

| Removed check | Crashing inputs |
|-|-|
| The pair index of a receipt in an update | 118 in `updates`, 6 in `peer_frames` |
| The shard of a lane message | 22 in `peer_frames` |
| The count in an `Accepted` response | 8 in `client_responses` |
| The payload of a Raft entry | 1 in `consensus_messages` |
| The shard of a table change inside a Raft entry | 1 in `consensus_messages` |
