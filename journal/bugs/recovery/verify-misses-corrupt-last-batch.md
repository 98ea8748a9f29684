# `journal verify` called a journal with a corrupt last batch intact

**Found by** the developers (`../../design/journal-format.md`, "Limits"), and confirmed in 4 of 4 runs by a tester, which was a model.

**Symptom.** After a kill, a flipped bit in the last synced batch passed for a torn write. No client saw a loss, because the
other replica and the witness show that the disk is behind.

**Cause.** The high-water mark was written only after every 32nd batch, to save about 0.4% of a node's CPU time.

**Fix.** The mark is written after every batch, before the node learns that the batch is durable. After the end of a process, it
therefore covers every batch that has had an effect. The summary no longer says plainly "intact" if a last write is invalid.

**What remains.** After a power loss the mark can be 2 s old. An fsync of the mark before each commit would close that gap with a second
fsync on every write, for a report alone: recovery never relies on one disk being current.

**Test.** `the_mark_of_a_running_node_reveals_one_zeroed_batch`, which allowed 49 before.
