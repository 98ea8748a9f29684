# Edge lists: refuse what has two readings

Supersedes `journal/design/edge-lists-by-sampling.md` and the `journal/bugs/topologies/` entries on headers, comments, row names, text ids and weights of edge lists.

## Problem

The reader chose the header, the row index, the comments and the type of ids from the statistics of the first 1,000 rows: the smallest key,
repeats in a column, the majority type. Each rule fixed one reported file and misread another, and the module doubled from 1,052 to 2,171 lines.
Several pairs of different graphs have identical bytes, so no rule on the data can be right.

## Choice

The header and the first edge fix the layout. Every later row must fit it. A file with two ordinary readings is an error that names the option.
Later rows can only refuse a file, or exclude a reading by proof: `0.5` shows that its column has no ids, and that the point is the decimal mark.

## Options and wrong guesses

| Option | Result |
|-|-|
| Any comment above `0 1` makes it an edge | Rejected. A line of metadata above `to_csv` output is common, and would load the header as an edge. Only a comment that is a header settles it. |
| Only the last comment can be a header | Dropped. `# source,target,weight` above a line of metadata silently lost its weights. An earlier comment counts if it names the ids or the weight. |
| The last comment that fits the columns is the header | Dropped. `# exported by lab` fits three columns, and hid the weights of the header above it. Names of ids rank first, and then that of a weight. Two comments that select different columns are refused, as is later prose with the opposite direction. |
| Compare the first source word and the first target word of each comment above the first edge | Dropped. It missed `Data source: lab; columns: target source`, one line for each column, plurals, and later comments. Now any word for the second column before one for the first, in any run of comments, is refused unless `columns` is set. Only a header that names both overrides the comments above it. |
| Three integer columns are source, target and weight | Rejected. `to_csv(header=False)` has the same bytes, with any index, and so has the adjacency list of a graph with out-degree 2. Refusing only a first column that counts from 0 misses a filtered or shuffled index. In Python, `weight=2` settles it, which reading those weights needs anyway. |
| Skip titles above any table, and accept a header with another delimiter | Built first, and dropped. Telling a title from a header with unknown names was guessing again: the layout code had 510 lines, against 330 without it, and the generator found silent misreads in it. Titles are now skipped only above a header that names the source and the target. |
| Take the first line that names the ids and fits the next row | Wrong alone: in two appended files, it skipped the first as titles. A title must not be a valid row, have two adjacent numbers, or equal the header. |
| A field with the name of an index or a weight marks `0,1,NAME` as a header | Dropped. `0,1,?` above `5,6,0.5` lost its first edge. Only `,0,1` above a numeric index remains. |
| One option for all of them | Rejected. The ambiguities are independent, and an error can then name exactly the missing fact. |

The generator in `python/tests/test_graph_round_trips.py` writes files with pandas, `csv`, NumPy and NetworkX. After each error it sets only the options
that the error names, and requires the right graph in the end. On the first version, 12 of 4,500 files loaded wrongly and 162 ended in an error without a remedy.
`SEQMAIL_GRAPH_SEEDS` sets the number of seeds.

## After an independent test

| Misread | Options | Choice |
|-|-|-|
| `columns=(0, 1)` selected the row index | Count as `iloc` does; always refuse indexes beside a row index; refuse where both counts fit | The last. `iloc` would silently shift released programs, and Rust has only indexes. `has_index` confirms the count. |
| The names `1,0` or `0,2` were taken as ordered | Keep ascending numbers; only the listed ordinals | Only `0,1` and `1,2`. A partition or a misplaced `weight` leaves the others. |
| `# pre -> post` was a header of three columns | Reject it as a header; refuse the file | Refuse. Without a header, `# source weight target` would lose its order. |
| The first edge `source sink 3` was a header | | A row with attributes is no header, and one with a number needs numeric ids below it. |
| `source,delay,partner` with the delays `1.0` | | The third column may hold ids if it has the notation of either other one. |
| `NA` became a node | Accept it in quotes; refuse it | Refuse it until `has_text_ids`. Only some writers quote, and others quote everything. |
| Arrow casts a directory to its first file's schema | | Unify the schemas. |

On new seeds the generator then found two older misreads in about 38,000 files: an index hidden by an empty field between spaces, and a decimal comma
taken for the delimiter after quoted ids between spaces. Both are now refused, and the next 54,000 files loaded correctly.

## What remains

`docs/limits.md` lists the rare readings that are not considered.
