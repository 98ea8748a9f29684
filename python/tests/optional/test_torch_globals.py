"""A handler that changes a global tensor is stopped before its turn commits."""

import warnings

import pytest
import torch

import seqmail
from seqmail import Address, Context, ReplyTo
from seqmail.testing import LocalCluster

app = seqmail.App("torch globals")
LAYER, TABLE = torch.nn.Linear(300, 300), torch.zeros(100_000)
NO_GRAD = torch.no_grad()


class Connectome:
    def __init__(self) -> None:
        with warnings.catch_warnings(action="ignore"):
            dense = torch.eye(4)
            self.matrices = dense.to_sparse(), dense.to_sparse_csr(), dense.to_sparse_bsc((2, 2))


CONNECTOME = Connectome()


@app.actor(1)
class Interpreter:
    def __init__(self, key: int) -> None:
        pass

    def handle_request(self, context: Context, reply_to: ReplyTo, statement: str) -> None:
        exec(statement)
        context.reply(reply_to, True)


def test_global_instance_with_sparse_tensors_keeps_its_identity() -> None:
    with LocalCluster(app, 2) as cluster:
        client, address = cluster.connect(), Address(Interpreter, 0)
        assert client.request(address, "self.connectome = CONNECTOME")
        cluster.restart_all()
        assert client.request(address, "assert self.connectome is CONNECTOME")


@pytest.mark.parametrize(
    ("statement", "name"),
    [
        ("TABLE.data[50_000] = 1", "TABLE"),
        ("TABLE.resize_(200_000)", "TABLE"),
        ("LAYER(torch.ones(300)).sum().backward()", "LAYER._parameters"),
    ],
)
def test_changed_tensor_is_named(statement: str, name: str) -> None:
    with LocalCluster(app, 2) as cluster:
        client, address = cluster.connect(), Address(Interpreter, 0)
        assert client.request(address, "LAYER(TABLE[:300])")
        assert client.request(address, "with NO_GRAD: LAYER(TABLE[:300])")
        client.start_request(address, statement)
        error = cluster.wait_until(lambda: client.get_failures().get(address), allow_failures=True)
        assert f"the global test_torch_globals.{name}" in error
