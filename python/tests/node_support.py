"""Gives each test its own node, because one with a changed global commits no further turn."""

import itertools
from collections.abc import Generator
from typing import NamedTuple

from seqmail import Address, App
from seqmail.testing import LocalCluster

MACHINE_COUNT = 6


class Node(NamedTuple):
    cluster: LocalCluster
    machine: int

    def find_key(self, actor_class: type, min_key: int = 0) -> int:
        """Returns the key of an actor that runs on this node."""
        return next(
            key
            for key in itertools.count(min_key)
            if self.cluster.find_machine(Address(actor_class, key)) == self.machine
        )


def iterate_unused_nodes(app: App) -> Generator[Node, None, None]:
    while True:
        with LocalCluster(app, MACHINE_COUNT) as cluster:
            yield from (Node(cluster, machine) for machine in range(MACHINE_COUNT))
