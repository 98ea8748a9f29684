> Partly superseded by [finish](finish.md) and [vote-kinds](vote-kinds.md).

# Step numbers

## Problem

A step took the oldest vote of each voter, and a vote had no number. Any change in a pair's rate shifted all
its later votes, silently. With neighbors `[1, 2, 2]`, step 99 got the votes of steps 99 and 49. After a voter
was pruned for 40 steps and restored, it got 99 and 59. Both runs passed their audit.

## Where the number is

| Option | Outcome |
|-|-|
| The pair's sequence number | Free, but it cannot show a skipped or repeated vote, and an edge that is added late starts at 0. Kept only for voters that have no steps. |
| A durable offset for each pair, with a control message when it changes | Not built. It adds state to every pair at both ends, and a second kind of message to pair order. |
| A varint in the payload | Chosen. A multicast has it once, in place of the byte that marked an empty vote. The two encodings of version 1 are its code 0. A frame of votes for one step can later state it once. |

The recipient compares each arrival with `next_step + rank in its pair`. Only a mismatch, or a step that leaves
out a pair with votes, scans the mailbox. Checking only when a step is ready would be cheaper, but it deadlocks:
stale votes count against their pair's allowance, so flow control holds the vote that the step waits for.

## Which step a vote is for

Existing models never pass a step, and have two conventions. Neighbors vote before step 0, and then in step `n`
for step `n + 1`. A layer votes in step `n` for the next layer's step `n`. One actor can do both.

| Option | Outcome |
|-|-|
| Always `n + 1` | Deadlocks every layered model. |
| A new round whenever a recipient repeats | Wrong for a vote to each neighbor in turn when a new neighbor comes first, and blind to a vote that is skipped for all. |
| A lead for each recipient type, fixed by the votes before or in the first step | Chosen. It needs no declaration, and a delay of `d` steps is a lead of `d`. |

A vote outside a step cannot use the sender's step number, since steps may overtake a timer. It is counted.

## What a mismatch does

A counted vote that seems stale has two readings: its recipient pruned the voter, or the voter paused and both
ends agree. Discarding is wrong in the second case and taking is wrong in the first, so it is an error. A numbered
vote for a step that did not name its voter is discarded. A skipped vote could have been delivered as an empty one,
but that would hide an edge whose two ends disagree.

A repeated vote fails the sender's turn if both are in one turn, where a fixed handler can resume the run. Otherwise
the recipient finds it, from the last step that named the voter.

## Data of version 1

It has no step number. Pair counts give one only if they all agree: see `../bugs/steps/old-step-actor-takes-stale-votes.md`.

## Cost

`bench --profile lock-step --nodes 3 --actors 3000`, alternating, at a load average above 50: 2.32, 2.42 and 2.44 million votes
per CPU-second before, and 2.26, 2.10 and 2.13 after. A fourth pair, under `perf`, gave 1.88 and 1.96. The profile puts the
change at about 2.5% of the samples: 1.2 for the comparison at arrival, 0.6 for sorting the recipients, and 0.6 for decoding the
step numbers on replicas.

## Early votes

A step read and shifted the whole mailbox, so 100,000 steps of input that was voted ahead took 12 CPU seconds. A search from both
ends, with an occasional sort by rank, takes 0.27. A queue for each pair would be simpler, but parking, returns and held duplicates
all rely on one ordered mailbox. The scan for stale votes still reads all of it, in each step that rewires.

## The end of a run

A finish condition that held early gave exit status 0, in one test with 1,564 of 1,656 messages queued.

| Option | Outcome |
|-|-|
| Fail if anything is queued | Fails correct programs whose last messages are in flight. |
| Wait until nothing is queued | Never ends for a model that ticks or steps until it is stopped, which the finish condition allows. |
| Hold timers and steps, and wait | Leaves step actors at different steps, with votes several steps ahead. |
| The same, but let steps and voters run to a limit that the queued votes set | Chosen. The limit only rises to a step for which a vote exists, so it converges. `../bugs/steps/last-input-dropped.md` says which votes count. |
