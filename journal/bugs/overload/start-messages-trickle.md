# The benchmark's start took 45 s under overload

- **Found by** a model that ran 180,000 actors on 150 nodes and 8 cores.
- **Cause.** The benchmark kept only 4,096 starts in flight, so with commits of a second each node got 27 a second. Each few sent their votes to every peer, which kept the commits that slow.
- **Fix.** It leaves the limit to the client's queue, as `start_model` does. `ticks-starve-steps.md` has the changes in the nodes.
- **Open.** An application that starts its actors one at a time still gets a record and frames for each few, at the pacer's rate.
