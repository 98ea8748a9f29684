"""Monty's learning modules, one in each actor. `python model.py --help` lists the subcommands."""

import dataclasses

import numpy as np
from numpy.typing import NDArray
from workload import Column, Parameters, Vote, hash_evidence, list_edges

import seqmail
from seqmail import Address, Batch, Context, Run, Timer

app = seqmail.App("monty", version="1")


@dataclasses.dataclass
class Start:
    parameters: Parameters
    voters: NDArray[np.int64]
    recipients: NDArray[np.int64]


@app.actor(group=1, placement="graph")
class Module:
    """Its state is the whole learning module, as it is. Monty's `state_dict` omits hypotheses."""

    def __init__(self, key: int) -> None:
        self.completed_step_count = 0

    def handle(self, context: Context, sender: Address, start: Start) -> None:
        self.start = start
        self.column = Column(context.key, start.parameters.seed)
        # A paced timer waits for room, so the first vote is never refused.
        context.set_timer(0, 0, paced=True)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        context.set_voters({Module: self.start.voters})
        self.sense_and_vote(context)

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.column.apply_votes(self.own_vote, votes.values)
        self.completed_step_count += 1
        output = {
            "step": context.step,
            "most_likely_object": self.column.learning_module.current_mlh["graph_id"],
            "empty_vote_count": len(votes.empty_senders),
            "evidence_digest": hash_evidence(self.column.get_evidence()),
        }
        context.emit(Run.CLIENT_NAME, output)
        if self.completed_step_count < self.start.parameters.step_count:
            self.sense_and_vote(context)

    def sense_and_vote(self, context: Context) -> None:
        self.column.sense_target()
        self.own_vote: Vote = self.column.learning_module.send_out_vote()
        if self.own_vote is None:
            context.send_empty_vote(Module, self.start.recipients)
        else:
            context.send_vote(Module, self.start.recipients, self.own_vote)

    def render_state(self) -> dict[str, object]:
        evidence = self.column.get_evidence() if self.completed_step_count else {}
        return {"completed_step_count": self.completed_step_count, **evidence}


@app.on_start
def start_modules(run: Run) -> None:
    parameters = run.parse_parameters(Parameters)
    topology = seqmail.Topology(list_edges(parameters.module_count))
    run.client.place_graph(Module, topology)
    for key in topology.keys:
        start = Start(parameters, topology.get_in_neighbors(key), topology.get_out_neighbors(key))
        run.send(Address(Module, key), start)


@app.finish_when
def is_finished(run: Run) -> bool:
    parameters = run.parse_parameters(Parameters)
    # A generator stops at the first unfinished module, which matters at 1 MB for each read.
    modules = (run.client.read(Address(Module, key)) for key in range(parameters.module_count))
    return all(
        module and module.completed_step_count == parameters.step_count for module in modules
    )


if __name__ == "__main__":
    app.main()
