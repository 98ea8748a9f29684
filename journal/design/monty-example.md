# Running Monty's learning modules

**Problem.** The Python package had run only classes that were written for it. A real learning module is a
1 MB object graph of NumPy arrays, tensors, k-d trees and SciPy rotations. `python/examples/monty` runs it
with the default state, and its README has the figures.

**Votes.** Monty's `_combine_votes` transforms every module's votes in one place. Each actor calls it on a
star with itself as the center, so the example copies none of Monty's code, and the reference keeps Monty's own
`_vote`. The comparison covers every step. Adding 1e-9 to one value on load failed it at the step of the kill.

## Faults that it found

Seventy kinds of state each ran three steps, with and without a load in between.

| Fault | Cause | Fix |
|-|-|-|
| After a load, a write to a pandas table changed its columns, slices and lazy copies. Plain `pickle` was right. | Keeping shared memory is wrong under copy-on-write, whose references are not saved | A table with such a reference is saved as a copy |
| Accumulated gradients were lost, and a tensor with a graph became a leaf | PyTorch's own pickling | `grad` is saved, and a graph is refused |
| Tensors with `requires_grad`, attributes, bfloat16 or a conjugate bit lost shared memory | They fell back to that pickling | They are saved as arrays too |
| A record array's row became a copy | `np.record` is a subclass of `np.void` | `isinstance` |
| Exporting a SciPy rotation ran for 9 minutes and 15 GB, until it was killed | It refers to a module, whose globals were walked | A module is shown by name |
| Three nodes died with SIGSEGV, in about 20 clusters | See below | The pickler is untracked |

**The crash.** A run stalled, because two of its nodes had died within 0.2 s. The check now waits with
`wait_until`, which notices a node's exit. The faulting code read the type of a freed object, as the
garbage collector does. From Python 3.12 the collector visits a pickler's memo, and `clear_memo` releases the
entries before it erases them. Freeing a temporary tensor releases the interpreter's lock, so another worker
can collect at that moment. A finalizer that calls `gc.collect()` reproduced the crash at once. The package's
tests had run on 3.11. Creating a pickler for each save would also avoid it, but costs more than a small save.
There was no crash in the 21 clusters that ran after the fix.
