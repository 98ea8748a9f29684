# A periodic checkpoint's result files are ahead of its cut

**Found by** a model that tested the rollback of result files. **Open.**

**Symptom.** With freely running steps and 64 MB of states, the files had rows of 9 to 11 later steps. After `--abandon`, a fork copied them without a warning.

**Cause.** The files are stored after the checkpoint is written, while the hook continues.

**To try.** Hold the hook at its next call from before the cut until the files are stored, and publish the checkpoint only then.
