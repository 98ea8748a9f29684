> Partly superseded by [pings](pings.md).

# The failure timeout

A silent machine's actors must resume within 1.5 s. With a timeout of 1 s, `max_stall_ms` was 1,737 ms
twice and 1,868 ms once on eight two-core machines at lab density.

The first guess was a slow takeover. The logs refuted it: the new primaries started 1.01-1.03 s after the
machine stopped. The rest is one tick, and the time to work off the backlog. An eighth of the shards
has lost its primary and an eighth its backup, so over 40% of the votes of that second wait, and a
pair's first vote can be at the end of its lane.

A shorter timeout shortens the backlog too. With 800 ms the same run gave 1,540 ms, and eight local nodes
gave 1,346 and 1,381 ms. It is not shorter still because a controller election after a silent leader takes
up to 606 ms and must fit inside it, and because overloaded machines are already evicted wrongly
(`lab-scale.md`). Single runs.
