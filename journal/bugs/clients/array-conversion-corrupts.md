# `Array` formats changed values that did not fit

Found by a model that tested the `clients` area. A record arrived with `[44, 255, 2]` for `[300, -1, 2]`, 2 for 2.9, cut
text, broadcast scalars and swapped fields. Floats overflowed to infinity, a masked element arrived as data, and the
year 3000 became 1830.

**Cause.** Tuples and lists for a structured dtype went through `np.asarray(value, dtype)`, an unsafe cast, and the
checks then compared the result with itself. Float targets had no check. A comparison of two times overflows as their
cast does.

**Fix.** `_array_conversion.py` converts a record field by field, by name where the source has names, with the checks of
a plain array. A list becomes one array only if the common dtype cannot change an item. A finite number must stay
finite, and text and times must survive the cast back. A field still accepts exact values of other kinds, such as 2.0
for an integer, because programs of the last release send them.

**Cost.** On a loaded machine, converting 50 `float64` to `float32` took 7.5 µs in place of 2.9, a record of two fields 22 in
place of 3.4, and 100 such tuples 134 in place of 19. An array that already has the declared dtype is not converted.

**Test.** `python/tests/test_array_conversion.py`.

A tester of the area `science`, also a model, then found that a `deque` of masked arrays was still unmasked, and that `StringDType` was
now refused. Both are converted like lists.
