# Traffic without locality on many machines: direct links, or relays

## Problem

On a random graph each node writes to every other on each tick: 2,000 frames a second on 200 machines, and 10,000
on 1,000. Two-core machines kept up with 4,000 writes a second, and fell behind at 10,000.

## Options

- **Shared machine-to-machine connections.** With `k` nodes a machine they divide its links by `k` squared. But
  1,000 machines still have 999 each, and with one node a machine nothing changes. Not built.
- **Two hops on a grid.** A node writes to its row and forwards to its column: about `2 sqrt(N)` frames a tick.
  Nearly every byte crosses the network twice. Built.

## The prototype

Commit `5c473d2`, about 330 lines of the core, in the history and not in the tree. The baseline is
`9a4106f`. `5efaf4c` adds a fix to the simulator.

- A *circuit* is a connection whose frames travel inside the frames of two other links. The handshake, heartbeats,
  resets, lanes and windows run over it unchanged.
- Each direction goes along its sender's row first. One relay for both directions would make a node write to its
  row and its column on both hops, which doubles the frames.
- A relay has no state for a circuit, and may drop its frames. The ends number them, and a gap closes the circuit.
- A relay waits until each recent source has contributed, 16 ms at most. Forwarding at once would save no frame.
- Replicas of a shard, and controller members, keep direct links, so that a relay's failure cannot make a healthy
  node look dead. If the relay is down, the other corner is used. After three failed dials, a link goes direct.

Not built: a multicast payload crosses the first hop once per destination and not once per relay; a relay sees the
frames in clear; and a link that went direct stays so until it is idle.

Seeds 0..300 pass with the machine count changed to 24-36 (12,479 faults). The usual 2 to 8 machines are nearly all
partners, and would hardly use a relay. The `scale` example passes on 200 machines, and a machine's loss takes
0.80 s in both designs. The scripted scenarios and the real-process fault harness were not run.

## In the simulator

The `scale` example's load is too light to open many links, so the prototype has a `mesh` example. One actor on each
node multicasts to one on every node, on each tick. The network delay is 0.5-2 ms. Counts are per node and tick. The
simulator has no CPU time and no bandwidth limit per host.

| Nodes | Frames, direct | Relayed | KB, direct | Relayed | Last message handled after, direct | Relayed |
|-:|-:|-:|-:|-:|-:|-:|
| 200 | 202 | 64 | 37 | 72 | 20-21 ms | 17-27 ms |
| 500 | 502 | 91 | 92 | 190 | 125 ms | 21-27 ms |
| 1,000 | 2,004 | 122 | 196 | 389 | 250 ms | 28-31 ms |

The direct links' latency follows the node's own limit of 8,000 data frames a second. A late tick delays the next, so
on 1,000 nodes a tick lasts 250 ms, in which each link has two frames. The first relay had the same 125 ms on 500
nodes, because that limit still counted each circuit's frame as a write.

Both designs first failed the durability check on 1,000 nodes. The checker kept one bit per machine in a `u64`, so a
primary and a backup 64 apart counted as one machine. They pass with an exact count.

## Real processes

`random` on a 32-vCPU AMD EPYC virtual machine: loopback with TLS, tmpfs, 4 s windows, the two commits alternately.
Every run was verified, and none refused a vote. The host was contended, most of all in the first round, so the ratios
of single rounds are rough. *Link* is the votes for one peer in one tick. 1,500 actors a machine make 188 on 200
machines, 75 on 500 and 38 on 1,000. Frames are per node and second, and with the bytes they are medians.

```sh
benchmarks/compare.py --binary target/release/seqmail --duration 4 \
    "--profile random --warmup 3 --nodes 128 --actors 19200 --data-dir /dev/shm"    # at either commit
```

| Nodes, actors | Link | Links | CPU ns per vote | Ratio | Network B/vote | Frames | p99, ms |
|-|-:|-|-:|-:|-:|-:|-:|
| 64, 32,000 | 195 | Direct | 2,778 / 2,223 / 2,228 | | 226 | 1,514 | 287 / 82 / 72 |
| | | Relayed | 2,741 / 2,598 / 2,191 | 0.99 / 1.17 / 0.98 | 312 | 1,092 | 252 / 103 / 72 |
| 64, 12,800 | 78 | Direct | 4,174 / 3,487 / 3,019 | | 227 | 1,596 | 73 / 54 / 37 |
| | | Relayed | 3,707 / 3,554 / 3,098 | 0.89 / 1.02 / 1.03 | 313 | 991 | 67 / 57 / 48 |
| 128, 19,200 | 29 | Direct | 5,412 / 6,182 / 6,417 | | 256 | 3,680 | 1,966 / 215 / 195 |
| | | Relayed | 5,857 / 5,623 / 4,422 | 1.08 / 0.91 / 0.69 | 392 | 1,449 | 737 / 254 / 75 |
| 64, 3,200 | 20 | Direct | 12,488 / 9,138 / 8,298 | | 242 | 2,212 | 62 / 31 / 25 |
| | | Relayed | 10,413 / 9,271 / 7,482 | 0.83 / 1.01 / 0.90 | 336 | 1,488 | 49 / 40 / 32 |
| 128, 3,200 | 5 | Direct | 19,349 / 21,566 / 21,446 | | 277 | 3,013 | 52 / 97 / 58 |
| | | Relayed | 18,659 / 18,148 / 14,575 | 0.96 / 0.84 / 0.68 | 436 | 1,531 | 190 / 58 / 44 |
| 200, 8,000, 5 Hz | 5 | Direct | 26,697 / 22,636 / 26,386 | | 302 | 2,857 | 438 / 991 / 162 |
| | | Relayed | 22,134 / 20,235 / 17,542 | 0.83 / 0.89 / 0.66 | 480 | 1,263 | 381 / 105 / 83 |

The 128 nodes with 19,200 actors, and the 200, nearly saturate the machine. The second direct run on 200 nodes had 18
evictions of running nodes. With a kill on 64 nodes, the longest stall was 130-241 ms direct and 158-239 ms relayed.

The gain is smaller than the simulator's counts suggest. Real direct links carried 2.4 to 3.5 frames a tick and not
one. Relayed nodes still wrote 100 to 250 frames a tick, to replicas, controller members and relays. And the core
still builds and decodes one frame for each pair of nodes: only the socket writes and TLS records are saved.

## Decision

Keep direct links. **The relay saves CPU below a crossover between 30 and 80 votes per link and tick,** about 6 to
16 KB. At 1,500 actors a machine, that is between 500 and 1,300 machines, by extrapolation. But it sends 38-59% more
bytes on 64 to 200 nodes, and twice as many in the limit: 180 MB/s a machine at the 480 bytes a vote of 200 nodes,
where two cores carried 130. So at full load the relay gains nothing on 200 machines, and on 1,000 small ones it
exchanges too many frames for too many bytes. It also makes a node's failure delay pairs that it is no part of.

Graph placement remains the way to 1,000 machines. Reconsider the relay for a light load without locality on many
hundreds of machines, or where bandwidth is plentiful and latency matters.
