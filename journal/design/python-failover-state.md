# Python state that a failover changed

## Problem

43 small models each ran 12 steps twice, once with every node restarted after step 6. In 15 the result differed, with
no error. Two of 15 unusual states saved and then did not load. The budget for a remedy was 5% of a step.

| Case | Before: undisturbed, after the restart | Now |
|-|-|-|
| A global counter | 12, 6 | Error at step 0 |
| A global setting assigned in `__init__` | 0.7, 0.1 | Error at step 0 |
| A list in a class attribute | 12, 6 | Error at step 0 |
| A global `default_rng` | 0.517, 0.433 | Error at step 0 |
| `random.random()` | 0.433, 0.449 | Same |
| `np.random.rand()` | 0.685, 0.092 | Same |
| `SGDClassifier()` without a seed | -22.2, 14.3 | Same |
| Dropout | 40.9, 73.3 | Same |
| A gradient hook | 87.27, 0.263 | Same (87.27) |
| An optimizer hook | 0.0233, 0.0188 | Same |
| `self.phase == TRAIN` | `True`, `False` | Same |
| `self.__dict__ = self` | 0.282, 0.531 | Same |
| A cached method that draws from the actor's generator | -0.132, 0.105 | Error at step 0 |
| A dictionary keyed by `id` | 55.4, 35.7 | Error at step 0 |
| `pop` from a set of objects without `__hash__` | 38, 49 | Error at step 0 |
| A generator object, a `lambda` factory, a `memmap` | Error at step 0 | The same errors, with a remedy |
| The other 25: own generators, `context.random`, views, sets, collections, dataclasses, SciPy, pandas, NetworkX, seeded estimators, Adam | Same | Same |
| A cycle through hashed set elements | Saves, does not load | Loads |
| An array of strings of length 0 | Saves, does not load | Loads |
| A linked list deeper than the recursion limit | Error at the save | The same error, with a remedy |
| The other 12 unusual states | Load | Load |

The set's order differs between any two processes, in plain Python too, so there is no right order to restore. The first version
accepted it, because many such sets serve only for membership. It is refused now, since a `dict` is an easy remedy and the difference was silent.
Not built: a `__hash__` injected into the user's classes, which would miss tensors and need a stored number in each instance, and a
subclass that refuses only iteration, which a `sum` or a loop of independent updates would trigger too.

A second check, by a model that had not written the code, ran 29 new models with and without a killed node and a restart of all. Reading
the code and that run's logs showed 11 more unwatched globals: an enum member's value and attribute, `threading.local`, a sparse matrix, a parameter's `grad`, a SciPy
distribution's own generator, a quasi-random sampler, `SeedSequence.spawn`, an array of objects, a name such as `_state_`, and a cached function's
mutable result. Each is an error now. In the end 10 models give the same result, and 19 stop at step 0.

## Global random streams

| Option | Why not, or why |
|-|-|
| An error | Dropout and default estimators are ordinary code |
| Swap the global state around each turn | Slow turns overlap on threads, and PyTorch releases the interpreter's lock in each operator. A lock around turns would let one slow actor stop the rest. |
| A custom bit generator under NumPy's global `RandomState` | The cached normal variate lives in the `RandomState`, so actors would take each other's |
| `TorchDispatchMode` | Not built. It runs Python for every operator. |
| **Proxies that forward to the thread's actor, and a kernel for the 28 PyTorch operators that take a generator** | Chosen. An actor that never draws creates and saves nothing. |

`gc.get_referrers` finds the references that `from random import gauss` and SciPy's distributions hold. With the scan of the
globals that takes 25 to 50 ms at a node's start, and 0.6 s with PyTorch, scikit-learn and Numba imported.

The script's own seed must matter, or two replicates would silently be one. An unseeded state must not, or no run would repeat.
NumPy and PyTorch show whether they were seeded. `random` does not, so `random.seed` is wrapped.

## Changed globals

| Option | Why not, or why |
|-|-|
| Save them | A global belongs to all actors of a node, so no actor's copy is right |
| Make them read-only | A `dict` cannot be. Cython refuses read-only arrays that it only reads. NumPy's error names no variable. |
| Pickle them after each turn | Many cannot be pickled, and libraries' internals change |
| **Compare references with `gc.get_referents`, and memory by CRC, under a token bucket** | Chosen. A check takes 3 to 5 µs for a small script, and 50 µs for one with a dozen library objects. |

That check could be late, so a changing turn could commit, and a run could finish unchecked. Three changes narrow that:

- The first 600 references are compared after every turn, through `tp_traverse`. In a profile that is 0.5% of a small step. Python code runs only
  after a difference, under a budget of 1/100, because a declared cache can differ after each turn.
- Other small globals get 1/500 of the elapsed time. Medium and large globals, and loading a save again, get 1/1000 each. With one
  queue for both sizes, a 40 MB array delayed the check of a 3 by 3 sparse matrix until after the restart.
- A checkpoint asks every node for a complete check after its cut. The price is that a handler which holds the interpreter's lock delays it.

A repeated turn would
pass, since the global has its new value by then, so the node remembers the actor's error.

## Cost of the first version

CPU seconds of a whole launch on three nodes. The three builds ran at the same time, three times, on a shared 32-core VM with a load
average near 35 and no instruction counter. "Parent" is the commit before this work, which has other changes since the release.

| Model | Release | Parent | With this work |
|-|-|-|-|
| 4,000 Hebbian columns, 200 steps, `context.random` | 59.0, 54.9, 55.5 | 61.1, 57.3, 57.8 | 62.3, 58.2, 60.4 |
| The same with `np.random` | 45.2, 44.4, 44.5 | 47.3, 46.9, 47.0 | 70.3, 68.3, 69.5 |
| 100 networks with dropout and SGD, 300 steps | 70.3, 74.8, 61.8 | 60.2, 81.9, 56.7 | 70.2, 95.7, 84.0 |

That table has 1/300 for all three buckets. With the final shares, seven runs of the first row were 2.3 to 7.2% above the parent (median 4.2%), and
two copies of one build differed by up to 1.6%. In the three of them that included the release, the parent was 3.1 to 5.1% above it, and this work 8.1 to 11.1%.
`lab_density.py` with 3 nodes of 500 actors, whose cores the three builds shared, was 4.8 to 7.4% above the parent. The smaller shares
gained nothing measurable: a profile spreads the cost over the clock, the set of classes, and more cache misses. Under Valgrind the smallest save of
`save_state.py` takes 21,285 instructions, and 20,696 in the release.

The other rows miss the budget,
because they now save a generator that they used to lose. With `np.random` that is 28 µs a step, of which about 8 are in Python, and
most of the rest come from 2.5 KB more to compare, copy and replicate. A small generator that becomes a Mersenne Twister at the first
`seed` or `get_state` would save part of it. It was not built at first: a library that calls `get_state` once in a process, as a compiler may, would then change the numbers.

## Reducing the cost

CPU time of a whole launch relative to the release, which ran at the same time. The load average was 50 to 190 on 32 cores, with no
instruction counter. Each figure is one run, and equal work varied by about 7%. Each row includes those above it.

| Change | `context.random` | `np.random` | Dropout |
|-|-|-|-|
| The first version | +15% | +51% | |
| Generators copied from memory in native code, and a native proxy method | +8%, -3% | +35%, +51% | +12% |
| A PCG64 for `np.random` until it is seeded | +3%, -3%, +1%, +2% | +29%, +34%, +44%, +21%, +26%, +25%, +26% | +15%, +11%, +13%, +13% |
| Prefetching the generators and the snapshot before a turn | -11%, -6%, -6%, -5% | +31%, +17%, +14%, +17%, +13% | |
| The same code at a lower load | -10%, -14%, -12% | +19%, +21%, +18% | +15%, +25%, +12% |

- The wrong guess was that bytes or instructions dominate. With 4,000 actors each object is cold at its next turn, and a cache miss took
  about 0.35 µs in the profile. Copying the Mersenne Twister natively therefore gained little, and the prefetch gained 6 to 10%.
- `get_state` of the PCG64 returns a Mersenne Twister's state whose first words encode it, and changes nothing. `set_state` recognizes
  it. A seeded stream stays a Mersenne Twister, because users compare its numbers with those of a plain script.
- The release does well on `np.random` because all actors share one hot generator, which it loses. A model without any draw is 7.6% above
  the release with the prefetch, mostly in the runtime's vote numbering and I/O thread, so this case cannot reach 5% in the Python layer alone. Not built: one generator
  for each thread, with each actor's 56 bytes swapped in. The misses that it would remove are about 3% of the profile.
- The dropout network's cost is not its 5 KB. In a run of 100 steps, two fifths of the difference were outside the node's threads, mostly starting
  the processes (0.6 s for each node, to replace references), and about as much was in the workers, which run the Python kernel that passes the generator. Removing that needs a C++ extension
  for each version of PyTorch.

## Failures and wrong guesses

- With 1/200 for each bucket, and a search for `id` keys in every first save, the first version was 5 to 7% above the release. The search now runs only if
  the pickle has an integer of an address's length.
- `get_state` of a Mersenne Twister took 33 µs in NumPy and 17 µs in `random`. Reading the memory takes 2.2 and 1.1 µs.
- No check ran while any thread was importing. PyTorch's first optimizer imports for seconds, and a changed global passed for six steps.
  Only the import of a user's module suspends the checks now.
- After a restart, one turn imported `torch` while another unpickled `torch.nn.Linear`. Python does not wait for a package that
  is still initializing, so that load failed. The unpickler now imports the top-level package first.
- Numba registers its implementations under the function objects, so `np.random.rand` no longer compiled. The replacements now equal the originals.
- `torch.compile` adds globals to the user's module, which was a false alarm.
- Saving a global instance by name alone gave an actor other weights after a load, if the script had drawn them without a seed. The value is saved too.
- Comparing two whole runs in `check-reloads` was rejected, because message order depends on timing. So was a second call in the same
  process, which would share the first one's library settings. Comparing the pickled form of extension objects gave false alarms for `KDTree` and `itertools.cycle`.
