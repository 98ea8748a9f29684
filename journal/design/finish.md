> Partly superseded by [held-steps](held-steps.md).

# The finish, and the held steps of a continued run

This entry supersedes `finish-ambiguities.md`, `../bugs/steps/pause-ends-wind-down.md`, and the `../bugs/steps/` entries about the finish's
classification of votes: `../bugs/steps/*-finish*.md`, `../bugs/steps/*-drops-*.md`, `../bugs/steps/last-input-dropped.md`, `../bugs/steps/configured-clock-counts-as-finite.md`,
`../bugs/steps/reclaimed-pair-excuses-input.md`, `../bugs/steps/relay-timer-holds-clock.md` and `../bugs/steps/upgrade-leaves-last-frame.md`.

## The problem

A finished run may have queued votes, such as the last ones of a ring, and must not have unhandled input. The finish told the two apart
by tracing what had caused each vote: a client, a timer or a step. That took about 1,500 lines and a record in every sending turn, and
`finish-ambiguities.md` has pairs of programs that give it equal evidence and need opposite results. One run handled 42 of 600 frames and
exited with 0, and six correct closed loops failed.

## Options for the votes that may stay

A serial model ran random step graphs with leads of 0, 1 and 3. `checkpoint/vote_graph/tests.rs` now runs it on the real rule.

| A step's vote may stay | Correct runs failed, of 20,000 | Stuck input missed, of 5,096 |
|-|-|-|
| Always | 0 | 2,674 |
| Only for a step that its voter has not run | 12,607 | 0 |
| For a step beyond the input | 0 | 0 |
| In either of the last two cases | 0 | 0 |

The third is the choice. The fourth is more lenient and gains nothing in the model. One input length for the whole cluster failed
unconnected models, so each connected component has its own. Everything else is an error with a remedy, or is declared with `stop_steps`.

Details that the model lacks:

- **Steps that were run, not the next step.** A removed actor's next step is 2^60. The first version used it, which would have made all of
  its last votes errors, and made 2^60 a type's highest step. The end of its last voters gives the real count.
- **Counted votes never count as a step's.** Nothing stored says which turn sent one. Recording it would cost a pair lookup in voting
  turns, and old data would lack it. The error is safe, and passing the step avoids it.
- **Timers start only when a cut shows no progress,** and not as soon as a vote that may not stay is queued. Such votes are in flight in
  any running model, and a clock that ticks for them makes new ones.
- **No timeout is needed if no timer is set.** Then nothing can change, so the launch fails at once.
- **The timeout is a total.** A timeout on progress needs a measure of progress, and an endless model makes progress. Choosing such a
  measure was the source of the countdown bug.

## The step limit

The `Finishing` phase had one limit for all types, which also applied to clocks by an estimate of their vote count, and a pause had to save
it. `RunLimits` is a separate part of the table, with its own compare-and-swap, so no phase touches it.

A step can be running when the freeze arrives, and is then in no cut. The options were to count each ready step as reached, to raise
the limit whenever a later cut shows a higher step, or to roll the turn back. The first raises the limit with each repetition, and the
second lets `on_finish` read other states than the export. So `Node::finish_turns` rolls it back, as it does in a pause.

Limits by type can leave work without room: a sensor's messages behind cells at their limit, or a step whose recipient is at its own. The
driver asks each such actor whether it waits for room. For messages it lets the steps run again, and for steps it stops where it is.

## Held steps

Three equal forks of a checkpoint with 500 modules applied a new learning rate at steps 18-19, 19-20 and 17, and gave three results.

- **The restore sets the hold,** before any actor runs. A checkpoint does not store it, so each restore of a continued run sets it, and the
  hook releases it at the same call. A marker file would be wrong after `--abandon`.
- **The release waits for all messages,** and not only for the hook's own, since a dispatcher may forward the parameter. Only messages that
  wait for room may remain, such as the earlier run's frames.
- **A blocked send is an error, and no automatic release.** The point at which a queue fills depends on timing.
- **The checkpoint may lack some of the earlier input,** whose hook then needs steps. Releasing them for good would bring the race back
  without an error, and an error would refuse every fork of a run that streams its input. So those steps run to their end, and are held
  again for `on_continue`.

## Counterexamples from an independent test

- **A paused actor.** Rule 2 took every actor without voters for a removed one, so an actor that pauses and sets a timer ran 20 of 100 steps, with status 0.
  A recipient with a timer now keeps its votes required. Counting any timer of the cluster was rejected: a clock voter's timer would then defeat the remedy `set_voters({})`.
- **A long lead or a higher step rate.** With inputs of 100 and 60 frames and a lead of 50, the recipient ran 110 steps, so its 40 queued votes were "beyond the input".
  The model of rule 3 had only leads of up to 3, and did not count such votes as stuck. A vote is now required while its recipient waits, directly or through other actors,
  only for a shorter input. Failing whenever connected inputs differ was rejected, because it fails correct models with mixed rates.
  Treating a layer that votes faster than it steps as a sensor was not built: the stored history cannot tell it from explicit steps with a lead.
