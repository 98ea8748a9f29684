# An idle generation can displace one with client writes (open)

- **Found by** models that tested the areas `survey` and `branches`.
- **Symptom.** Each half of a cluster was wrongly told that the other was lost. When they met, the idle half won in 2 of 5 runs. All five
  reported `failed`, and the displaced journals stayed on disk.
- **Cause.** A takeover raises a shard's floor, which counts as a commit, so the random generation number decides.
- **Fix.** Not tried. The documented guarantee excludes two wrong declarations. It has no test.
