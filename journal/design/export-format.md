# The format of exports

## Problem

Researchers read results with one pandas call and its default arguments. Keys have 64 bits, a result can
hinge on the last bit of a float, and labels are users' text.

## Options

With pandas 3.1.2 and its defaults:

| | CSV | JSON lines | Parquet |
|-|-|-|-|
| Changed, of 100,000 normal floats | 0 | 87% | Stored as bits |
| The text `"007"` | 7 | 7 | Stays |
| 2^53 + 1 in a column with a missing value | Rounded | Rounded | Rounded, unless the file has pandas' metadata |
| Arrays | Text | Lists | NumPy arrays |

CSV also turned the quoted text `"NA"` into NaN. The guess was that it would round floats too, and it did
not. Parquet was chosen, with that metadata. It costs users `pyarrow`. The `parquet` crate is used without
Arrow, which needs about 30 lines for the levels of nested lists.

## NaN

States are rendered as JSON values, which at first wrote NaN as the text `"NaN"`. A field that is infinite in
every actor could then not be told from a text field. Renderers now write `{"$float": "NaN"}`, and `inspect`
reduces that to the text.

## Rows on disk

The columns' types and the order of the rows are known only after the last record. Rendering twice would
double the cost of Python's states, so rows go to a temporary file, with an index in memory.

| Encoding of that file | CPU time for 300 states of 125,000 floats |
|-|-:|
| CBOR (`ciborium`, already a dependency) | 5.3 s, about 60% of it in the codec |
| MessagePack (`rmp-serde`) | 3.1 s |

The rest is the dynamic value that each float passes through. Typed arrays in the rendering would remove it.

## Dtypes and shapes

A `float32` array was exported as lists of `float64`, and an empty one lost its axes. Python's renderer now writes
`{"$dtype", "$shape", "$data"}`, and a column keeps the dtype if every row declares the same. Nested Parquet lists stay the
storage, so that any reader opens them. Arrow's fixed-shape tensor type would exclude arrays whose length varies by actor.
pandas reads a matrix as an array of rows, so the shapes are in the file's metadata, for `seqmail.read_table`.
