# Explicit rules for Python's process state

It supersedes `../bugs/python-state/global-database-unchecked.md`, `../bugs/python-state/memory-database-changes-unreported.md`, `../bugs/python-state/process-settings-not-saved.md`,
`../bugs/python-state/sparse-order-not-saved.md`, `../bugs/python-state/lazy-function-load-lacks-settings.md`, `../bugs/python-state/load-applies-later-settings.md`,
`../bugs/python-state/nested-property-after-setting.md`, `../bugs/python-state/stored-result-property-changes.md` and `../bugs/python-state/large-result-draws-from-actor.md`.

## Problem

Each earlier fix taught the watch one more library: SQLite's row counts, queues without a background thread, recorded calls of `os.environ`'s setters,
recorded sorts of sparse matrices, and keys for the first 1,000 objects of a cached result. Each left a silent neighbor: an attached database, an
overlapping turn, a sort through `A.T`, the 1,001st object. Saving such state for each actor cannot work, because turns overlap in one process.

## Choices

| Question | Options | Choice |
|-|-|-|
| An object that cannot be compared | Ignore it; compare each library's; refuse it | Refuse it until `declare_external`. The error prints the whole call. |
| What a declaration exempts | Only the opaque parts under the name; the whole variable | The whole variable, by `declare_cache`'s mechanism. A connection that is opened lazily or reopened rebinds its variable, and would otherwise need both calls. |
| A setting of the process | Save it for the actor; change, compare and restore; refuse before the change | Refuse before. A restore leaves a window for another turn. Repeating the script's value is allowed. |
| Settings of a cached *function* | The script's, as for a property; the first caller's | The first caller's, as a limit. With the script's, `with localcontext(prec=50): compute_pi()` would silently differ from plain Python even for one actor. |
| Which instances carry the marker | Those that the watch covers; a walk of each new result | A walk without a limit. The watch omits evicted results and parts with several holders. The objects that the turn's arguments have already reached end the walk, so a result that refers to a large state does not cost that state at each miss. |
| A format 3 reference to a closure that was computed with an actor's settings | Recompute it; fail the load; a placeholder | A placeholder that is saved as the same reference and raises when called. Recomputing changes results silently, and a failed load hides the rest of the state from an export. |

`_process_settings.py` went from 263 lines to 99, plus 44 that read format 3. `_databases.py` and `_thread_objects.py` are gone. The package as a
whole shrank by only about 25 lines: the declarations, the loaders and the exact marker took what the special cases had freed.

## Wrong guesses

"Opaque" had been harmless, so it had false positives. Scanning about 150 kinds of objects from NumPy, pandas, SciPy, scikit-learn, PyTorch and
the standard library, and every test module, found these:

- A pandas index of strings, a `groupby` and every Arrow array. Their pickling creates new buffers, which the comparison identified by address.
  Types whose parts change their address between two passes are now compared by content.
- Every abstract class, through `_abc_impl`.
- A CSV writer, a closed file from a `with` statement, and NumPy's `NpzFile`, which is a read-only mapping.

A subclass of `sqlite3.Connection` was a false negative, because only its attributes were compared.

A `defaultdict`'s new key with the default value was accepted, since every process gets that value. They do not get the same set of keys,
so `len` and `in` differed after a restart. The exception is deleted. A generator's position says nothing about its locals, so all are followed.
A `decimal.Context` stays unchecked: each inexact operation sets its flags, and excluding those would be a special case for a library.

## Messages

The sender creates a copy of each class's first instance, without its state, and compares the types. A full load would run the user's `__setstate__` in the sender.
Finding nested classes needs a `reducer_override`. In three runs on a busy 32-core VM, that took a small dataclass from 4.4-4.7 to 6.9-7.1 µs.
Messages of up to 128 built-in objects and plain arrays skip it. Parsing the pickle's opcodes instead would need one more decoder, and was not built.

## Units

A value is refused if it declares `unit` or `units`, or is an array subclass with attributes. `getattr` alone would refuse a data frame with a column
`unit`, and pandas' times have a `unit` that is their resolution. With the real libraries, a Pint quantity could not be exported, and loaded into another
registry, whose quantities do not mix with the script's. Astropy's `MaskedColumn` lost its unit in an export, and `float()` of a `quantities` value,
which a timer takes, drops the unit.
