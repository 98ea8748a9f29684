> Superseded by [edge-lists](edge-lists.md).

# Reading edge lists

## Problem

A misread edge list gives a run that passes its audit and is wrong. The formats that users' tools write
overlap: `0,5,6` is an index, a source and a target to pandas, and a source, a target and a weight to others.

## Options

| Option | Outcome |
|-|-|
| Require a delimiter and columns | Safe, and a chore for every clean file |
| Skip lines that do not parse | Loses edges silently |
| Detect from a sample, and fail on any doubt (chosen) | Some unambiguous files are refused too, such as a ring with integer weights and no header |

`csv-core` splits each line. The `csv` reader was not used on the whole stream, because titles, comments and
whitespace-separated files need a decision per line, and errors need exact line numbers.

## Cases that shaped the rules

- `#N/A,5`, from a failed spreadsheet formula, looks like a comment.
- `1.23457e+06`, from `%g`, is an integer that has lost a digit. `1e+05`, from R, is exact.
- A damaged first row looks like a title, so a line above the data that has a number in a key column is an error.
- A stray quote would swallow the following edges as one field, so a continuation line cannot start with a digit.
- Found on review, each a silent misreading at first: `a,b,start,end` chose the times as the keys; an empty first
  source shifted the columns; and one bad target made an index column pass for the source.
- Of 20 files written by pandas and NumPy, one was misread at first: a shuffled frame with its index and no
  header. The test for an index was "ascends", and is now "never repeats".

## The first row `0,1`

pandas writes it for unnamed columns with `index=False`, and it is also the most common first edge. The two
files can be equal byte for byte, so only the rest of the graph is evidence.

| Rule | Outcome |
|-|-|
| Always an edge (the first version) | Adds an edge to a graph from pandas, without any sign |
| Always an error, unless the second row repeats it (chosen) | Refuses nearly every sorted file without a header, with a message that gives two remedies |
| An edge if the rows are sorted | The header sorts first too |
| An edge if key 0 or the edge `1,0` occurs again | True of most graphs from pandas whose keys start at 0 |
| An edge if it recurs, or makes the degrees balanced or regular (the second version) | Wrong if the file from pandas lacks exactly that edge of such a graph, is empty, or is two files concatenated |

The second version needed two corrections: the header made trees regular, and closed a path from 0 to 1 into
a cycle. It still misread a ring with the edge `0,1` removed, which is an ordinary lesion experiment. Any rule
that accepts a file misreads the pandas file with the same bytes, so no threshold can be right.

## The direction

At first, a header with unknown names was read by position, so `post_root_id,pre_root_id` gave the reversed graph.

| Rule | Outcome |
|-|-|
| More known names | The next unknown header is reversed too |
| A direction word anywhere in a name | Reverses a file under the comment `Converted to CSV, from MATLAB`, and takes `source_layer,target_layer` for the keys |
| Known names, or two names that differ only in a direction word and have no other integer column beside them; position only for names that merely count; otherwise an error (chosen) | Refuses `child,parent`, and a comment of two words above two columns |

Consecutive letters do not always merely count: `r,s` may be the receiver and the sender, and `i,j` is the target
and the source of a weight matrix. So those names are a short list.

## Graphs as researchers have them

Real connectomes were refused: their ids are text or have 64 bits, and they come as Parquet, Matrix Market or compressed files.

| Option | Outcome |
|-|-|
| The suffix names the library, and the Rust reader takes every text file | Chosen. With text ids, any title or header is also a valid edge, so those need a named header or an option. |
| Read every text file with pandas, and delete the Rust reader | Rust programs use it, the released manual promises its titles and encodings, and pandas is optional |
| Try Rust, and pandas after any error | One damaged field, `2,x`, would turn the file into a graph of text ids |
| The suffix names the library. Rust reads integer ids. pandas reads a file whose first edge is text, and only under a header. | The first version. The second reader had none of the first one's rules (`../bugs/topologies/named-columns-skip-checks.md`). |

The checks that remain in the Rust reader each refuse a file that would otherwise give a wrong graph, so no library replaces them. The refusal of a
first row `0 1` is gone: NetworkX writes that for most graphs, and pandas only with `sep=" "`, unnamed columns and no index.

A key is the rank of its id, not the order of appearance, so a shuffled file gives the same run. Columns are converted one by one, because
`numpy.asarray` of a table with weights rounds 64-bit ids. Repeated edges add their weights, as in SciPy: connectomes have one row for each brain region.

## Cost

Ten times the edges took 15 to 19 times the CPU time (`docs/topologies.md`). Building the rows is linear, but
with 3 million keys in scattered order its counters no longer fit the cache, which is the likely cause. That was
left alone: partitioning the same graph takes over three times as long as loading it from CSV.
