> Partly superseded by [python-large-arrays](python-large-arrays.md).

# Saving a Python actor

## Problem

An actor is a plain class, and its whole state must be saved at every step. At the lab's density a step
has 66 µs for everything. A real learning module has about 1 MB in nested objects, of which a tenth
changes in a step. And a restore that differs from the original is the worst failure, because it shows
only after a crash, as a slightly different result.

## Options

| Option | Why not, or why |
|-|-|
| `pickle.dumps`, compared by the node | 16 to 18 µs for an object with two small arrays, nearly all in NumPy's `__reduce_ex__`. A view comes back as a copy, so `self.row = self.table[0]` silently stops writing to the table. One longer integer shifts every later array, and all of them are recorded again. |
| Protocol 5 with out-of-band buffers | The same time (17.7 against 17.3 µs), and views are still lost |
| Tracking writes, with an `ndarray` subclass or `mprotect` | Not built. `out=`, `np.asarray` and C extensions bypass a subclass. Pages are shared with other allocations, and a system call that writes to a protected page fails. |
| Our own pickler in Rust | Not built. It must reproduce `__reduce__`, `copyreg` and the memo, to save at most 3 µs. |
| **`pickle` for the structure, with arrays taken out by `persistent_id` and compared with a copy** | Chosen |

## Design

- **Shared memory is found by address.** Each array's extent is computed from its pointer, shape and
  strides, and overlapping extents form one segment. Following `base` would miss `as_strided`,
  `frombuffer`, tensors, and two views of a base that is not in the state.
- **Strides and the address modulo 64 are kept**, even where a compact copy would be smaller. BLAS and
  SIMD loops can choose their order of summation by layout, and a run must be bit-identical through a
  crash. The price is that a thin view of a large array saves the gaps too.
- **Each segment is a `TrackedBuffer`.** `assign` compares and marks, and the Rust state code already
  gives each buffer a stable region. So there is no second layout, and no new decoder: the rest is
  `postcard`, and NumPy checks each view against its segment. It costs one more copy of the state in the
  primary's memory. The comparison runs outside the node's lock.
- **A segment finds its previous copy** by address, then by length, then by order. By index alone, one
  array that is inserted at the front would record all the others again.
- **The actor's class is not in the pickle**, only its `__getstate__`. Pickling the object took 3.6 µs
  without arrays, and its dictionary 0.8 µs.
- **NumPy scalars and addresses** get compact persistent ids, because `pickle` takes 8.5 µs for one
  `float32`. The generator is saved as built-in values, where pickling it takes 21 µs.
- What cannot be restored with its sharing, such as an array over a `bytearray` that is also in the
  state, fails the save.

## Sets and NaN keys

Both behaved differently after a load, in `python/tests/test_reloaded_behavior.py`.

A set's order depends on the history of its hash table, and `pickle` keeps only the elements.

| Option | Why not, or why |
|-|-|
| Tell users to sort (the first version) | The run differs only after a failover, and nothing reports it |
| Refuse sets | Most are used only for membership |
| Rebuild each live set at each save, as a load would | Saves depend on timing, and a run would differ from the same code without seqmail |
| Search for an insertion order that gives the same iteration order | Removed slots, the table size and the position of `pop` also decide later orders |
| **Save the table's layout, one byte a slot, and write it back** | Chosen. It uses `PySetObject`, which is outside the stable ABI, so its size and fields are checked once, and a mismatch fails the save. |

The layout is built in a scratch set, and swapped in only if every element can be found there. That covers
hashes that are addresses, a reader with another `PYTHONHASHSEED`, and damage, without a stored checksum.

A NaN is equal only to itself, and `pickle` writes a float again for each reference. So `counts[math.nan]` became
a new key after a load, and `value is MISSING` became false. A NaN or plain `object()` that a module or class holds is now
saved by name, and any other NaN by an index. The search of the modules runs only once a state has such a value.

CPU time of one save, in a development build on a busy machine:

| State | With sets or NaNs | As lists of integers or floats |
|-|-|-|
| 25 integers | 11 µs | 2.7 µs |
| 100,000 and 1,000,000 integers | 5.6 and 56 ms | 3.8 and 36 ms |
| 100,000 references to `math.nan` | 12 ms | 3.8 ms |
| 100,000 separate NaNs | 280 ms | 3.8 ms |

The last row calls Python for each NaN. Skipping those with one reference would need the pickler's own reference counts,
which differ between versions. NaNs in an array cost nothing.

A damaged, empty or short segment used to load as uninitialized memory. An array that owns its segment must now fill it.

## Results

`python/benchmarks/save_state.py`, an optimized build without LTO, on a busy 32-core AMD EPYC VM. The
ranges cover two runs, and the caches are warm.

| State | Pickled bytes | Recorded bytes | Save, µs | `pickle.dumps` alone, µs | Load, µs |
|-|-|-|-|-|-|
| 2 small arrays | 669 | 217 | 3.3-3.4 | 17-18 | 15 |
| 300 arrays in 100 objects | 1.09 M | 112 k | 820-890 | 3,200-3,500 | 3,700-4,000 |
| 3,000 arrays in 1,000 objects | 10.9 M | 1.12 M | 14,800-16,400 | 41,000 | 47,000-62,000 |
| One array of 64 MB | 64 M | 229 | 8,500-10,000 | 52,000-58,000 | 82,000-86,000 |
| A list of 100,000 floats | 901 k | 235 | 3,600 | 1,850 | 4,400-4,500 |

The 64 MB row reads two copies at 13 to 15 GB/s.

The list was the worst case: `pickle` asks for the persistent id of every number, and a PyO3 method took
about 50 ns to decline. A bare C function that declines the built-in types took that row from 7,000 to
3,600 µs, and changed no other.

The stable ABI costs nothing that this machine can measure. In three alternated runs the small save took
2.0, 3.1 and 2.9 µs with it and 2.9, 2.7 and 1.9 µs without. So one wheel serves every version.

## Wrong guesses

- `numpy.ndarray(shape, dtype, buffer, ...)` built views of `StringDType` arrays in NumPy 2.4, and refuses
  in 2.5. Running the tests on another version found it. Those views now come from the C API.
- `ndarray.__setstate__` allocates new memory. An object array that contains a view of itself would have
  left that view dangling, so the array is created first and filled in place.
- A script is `__main__` in a node and `model` in a test, and a pickle names a class by its module. The
  node would import the script a second time, and `isinstance` would fail. The script's definitions
  therefore take the name that they have when imported.
