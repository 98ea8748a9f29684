# Streamed input

## Problem

A sensor that relays a client's frames as votes handles them at once, so the client never waited. Its votes were refused
once the model was a second behind, and three failures suspended it: 600 steps passed and 20,000 failed.

| Option | Outcome |
|-|-|
| Pace the messages of every voter | Not built. A released program that handles its refusals could deadlock, since handling a message would need room. |
| An option of the type | Not built. A short test passes without it, which was the problem. |
| Pace an actor once a message's turn has failed after a refused vote | Chosen. It only affects actors that would have been suspended. |

The mark is not stored. After a failover it costs one more turn that is rolled back.
