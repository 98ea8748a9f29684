"""Runs the model through faults, and compares its evidence with that of a single process."""

import argparse
import tempfile
from pathlib import Path

from model import Module, app, start_modules
from workload import Parameters, SingleProcess, hash_evidence

from seqmail import Address, Client, Received, Run
from seqmail.testing import LocalCluster

TIMEOUT_SECONDS = 180


class Reference:
    """The single process's evidence: a digest for each module and step, and the final arrays."""

    def __init__(self, parameters: Parameters) -> None:
        self.parameters = parameters
        process = SingleProcess(parameters)
        self.digests: list[list[str]] = [[] for _ in process.columns]
        # For each module, the last step in which votes changed its evidence.
        self.last_effective_steps = [-1] * parameters.module_count
        for step in range(parameters.step_count):
            process.sense_target()
            digests_before = [hash_evidence(column.get_evidence()) for column in process.columns]
            process.exchange_votes()
            for key, column in enumerate(process.columns):
                self.digests[key].append(hash_evidence(column.get_evidence()))
                if self.digests[key][-1] != digests_before[key]:
                    self.last_effective_steps[key] = step
        self.final_evidence = [column.get_evidence() for column in process.columns]


class Episode:
    """Checks each output against the reference as it arrives, across clusters."""

    def __init__(self, reference: Reference) -> None:
        self.reference = reference
        self.keys = range(reference.parameters.module_count)
        self.step_counts = [0 for _ in self.keys]
        self.empty_vote_count = 0

    def connect(self, cluster: LocalCluster) -> None:
        self.cluster, self.run = cluster, start_run(cluster, self.reference.parameters)

    def check_outputs_until(self, step_count: int) -> None:
        """Returns once every module has reported `step_count` steps, each once and in order."""
        while min(self.step_counts) < step_count:
            output = receive_output(self.cluster, self.run.client)
            key, step = output.sender.key, output.value["step"]
            require(step == self.step_counts[key], f"Module/{key} sent step {step} out of order")
            is_equal = output.value["evidence_digest"] == self.reference.digests[key][step]
            require(is_equal, f"the evidence of Module/{key} differs at step {step}")
            self.step_counts[key] += 1
            self.empty_vote_count += output.value["empty_vote_count"]
            if min(self.step_counts) == step_count:
                self.run.client.acknowledge(output.number)

    def check_mid_episode(self) -> str:
        """Requires that votes have yet to change each module's evidence. Call it after a fault."""
        step_counts = [module.completed_step_count for module in self._read_modules()]
        for key, step_count in enumerate(step_counts):
            is_mid_episode = 0 < step_count <= self.reference.last_effective_steps[key]
            require(is_mid_episode, f"Module/{key} is at step {step_count}; raise --step-count")
        return f"steps {min(step_counts)} to {max(step_counts)}"

    def check_end(self) -> None:
        self.check_outputs_until(self.reference.parameters.step_count)
        for key, module in enumerate(self._read_modules()):
            actual, expected = module.column.get_evidence(), self.reference.final_evidence[key]
            is_equal = hash_evidence(actual) == hash_evidence(expected)
            require(is_equal, f"the final evidence of Module/{key} differs")
        require(self.empty_vote_count > 0, "no module abstained; raise --step-count")
        self.run.client.audit()
        require(self.run.client.poll() is None, "an output arrived after the last step")

    def _read_modules(self) -> list[Module]:
        modules = [module for module in self.run.client.read_many(Module, self.keys) if module]
        require(len(modules) == len(self.keys), f"only {len(modules)} modules have a state")
        return modules


def check_killed_machine(reference: Reference, fault_step: int) -> str:
    episode = Episode(reference)
    with LocalCluster(app, machine_count=3, timeout=TIMEOUT_SECONDS) as cluster:
        episode.connect(cluster)
        episode.check_outputs_until(1)
        machines = [cluster.find_machine(Address(Module, key)) for key in episode.keys]
        victim = machines[reference.parameters.seed % len(machines)]
        episode.check_outputs_until(fault_step)
        require(
            cluster.find_machine(Address(Module, machines.index(victim))) == victim,
            f"machine {victim} lost its modules before the kill",
        )
        cluster.wipe(victim)
        progress = episode.check_mid_episode()
        episode.check_end()
    return f"killed the machine of {machines.count(victim)} modules; recovered at {progress}"


def check_checkpoint(reference: Reference, fault_step: int) -> str:
    episode = Episode(reference)
    with tempfile.TemporaryDirectory() as directory:
        with LocalCluster(app, machine_count=3, timeout=TIMEOUT_SECONDS) as cluster:
            episode.connect(cluster)
            episode.check_outputs_until(fault_step)
            checkpoint = episode.run.client.write_checkpoint(directory, stop=True)
            progress = episode.check_mid_episode()
        with LocalCluster(app, 5, checkpoint=checkpoint, timeout=TIMEOUT_SECONDS) as cluster:
            episode.connect(cluster)
            episode.check_end()
    return f"wrote a checkpoint on 3 machines at {progress}, and resumed on 5"


def start_run(cluster: LocalCluster, parameters: Parameters) -> Run:
    """Calls the start hook as `launch` does. After a checkpoint it sends nothing again."""
    settings = "".join(f"{name} = {value}\n" for name, value in vars(parameters).items())
    run = Run(cluster.cluster_file, app, Path(), f"[application]\n{settings}")
    run.client.set_timeout(TIMEOUT_SECONDS)
    start_modules(run)
    return run


def receive_output(cluster: LocalCluster, client: Client) -> Received:
    """Unlike `client.receive`, it raises as soon as a node has exited or an actor is suspended."""
    return cluster.wait_until(lambda: client.poll(timeout=0.5))


def parse_parameters(description: str | None) -> Parameters:
    parser = argparse.ArgumentParser(description=description)
    for name, default in vars(Parameters()).items():
        flag = f"--{name.replace('_', '-')}"
        parser.add_argument(flag, type=int, default=default, help=f"default: {default}")
    return Parameters(**vars(parser.parse_args()))


def require(condition: bool, failure: str) -> None:
    if not condition:
        raise SystemExit(f"FAILED: {failure}")


def main() -> None:
    parameters = parse_parameters(__doc__)
    reference = Reference(parameters)
    for check in (check_killed_machine, check_checkpoint):
        print(f"Identical evidence: {check(reference, parameters.step_count // 4)}", flush=True)


if __name__ == "__main__":
    main()
