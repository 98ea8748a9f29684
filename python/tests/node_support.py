"""Gives each test its own node, because one with a changed global commits no further turn."""

import itertools
import sys
from collections.abc import Generator
from typing import Any, NamedTuple

from seqmail import Address, App, Context, ReplyTo
from seqmail.testing import LocalCluster

MACHINE_COUNT = 6


class Evaluator:
    """Replies with the value of an expression in the module of its subclass."""

    def handle_request(self, context: Context, reply_to: ReplyTo, expression: str) -> None:
        variables = vars(sys.modules[type(self).__module__])
        context.reply(reply_to, eval(expression, variables, {"self": self}))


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

    def evaluate_expression(
        self, actor_class: type[Evaluator], expression: str, min_key: int = 0
    ) -> Any:
        address = Address(actor_class, self.find_key(actor_class, min_key))
        return self.cluster.connect().request(address, expression)

    def wait_for_error(
        self, actor_class: type[Evaluator], expression: str, min_key: int = 0
    ) -> str:
        address = Address(actor_class, self.find_key(actor_class, min_key))
        client = self.cluster.connect()
        client.start_request(address, expression)
        return self.cluster.wait_until(
            lambda: client.get_failures().get(address), allow_failures=True
        )


def iterate_unused_nodes(app: App) -> Generator[Node, None, None]:
    while True:
        with LocalCluster(app, MACHINE_COUNT) as cluster:
            yield from (Node(cluster, machine) for machine in range(MACHINE_COUNT))
