> Partly superseded by [bugs/steps/step-rate-failover](../bugs/steps/step-rate-failover.md).

# Step rate

## Problem

A model at 10 Hz needed a clock actor with an edge to every module.

| Option | Outcome |
|-|-|
| A durable timer for each actor | Not built. It adds a turn and a record to each step. |
| A durable origin, so that late steps are made up | Not built. Actors that start at different times get different origins, which splits their cohorts for good, and a resumed run would race. |
| Step `n` in the periods that equal `n` modulo a constant | Not built. It makes up short stalls without state, but a run starts with a burst. |
| At most one step in each period of the wall clock | Chosen. Only the period is stored, and all nodes start a step together. |

A stall loses its steps, and a failover can add one. `bench --profile lock-step --step-rate 10 --duration 5` ran 10.0 steps/s.
