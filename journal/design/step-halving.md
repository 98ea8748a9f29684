# Halving a step on 200 machines

Continues [step-time](step-time.md), with its method.

## Questions for separate machines

One host has neither the stolen time, the slow wake-ups nor the tunnels, so it cannot answer these.

| Machines | Question |
|-:|-|
| 48 | Did the changes for overload cost `lock-step` anything against `0bea083a`? Which threads are busy in a step? Where do the seconds after a power loss or a partition go? |
| 48 | Which variants of parallel turns, parallel sockets and the planner shorten a step? A machine sends 83% of the bytes that it sends among 200, so this size ranks them cheaply. |
| 200 | Does that ranking hold with four times the frames and a longer tail? What are the ratios to `0bea083a` and the reference? Do 1,000 nodes run, and how long does a recovery take? |
