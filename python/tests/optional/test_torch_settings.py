"""PyTorch's modes, default generator and patched classes do not depend on a turn's neighbors."""

import copy
import os
from typing import Any

import pytest
import torch

import seqmail
from node_support import Evaluator, Node
from seqmail.testing import LocalCluster

app = seqmail.App("torch settings")

if "TORCH_SETTINGS_SEED" in os.environ:
    torch.manual_seed(int(os.environ["TORCH_SETTINGS_SEED"]))
    torch.set_grad_enabled(False)


class Hebbian(torch.optim.Optimizer):  # type: ignore[misc]
    def step(self) -> int:
        return 1


class Stimuli(torch.utils.data.Dataset):  # type: ignore[misc]
    position = 0


STIMULI, PRIOR = Stimuli(), torch.distributions.Categorical(torch.ones(3))
LOADER = torch.utils.data.DataLoader(torch.utils.data.TensorDataset(torch.ones(4)), shuffle=True)
SPARSE = torch.eye(3).to_sparse()


@app.actor(1)
class Module(Evaluator):
    def __init__(self, key: int) -> None:
        self.weights = torch.zeros(9)
        self.view = self.weights[5:]


def split_indexes() -> Any:
    torch.manual_seed(5)
    return torch.utils.data.random_split(range(20), [15, 5])[1].indices


def test_ordinary_calls_work_as_in_a_script() -> None:
    with LocalCluster(app, 2) as cluster:
        node = Node(cluster, 0)
        assert node.evaluate_expression(Module, "split_indexes()") == split_indexes()
        assert node.evaluate_expression(Module, "Hebbian([torch.ones(1)], {}).step()") == 1
        node.evaluate_expression(Module, "len([PRIOR.logits, PRIOR.sample(), *LOADER, SPARSE * 2])")
        error = node.wait_for_error(Module, "setattr(STIMULI, 'position', 1)")
        assert "STIMULI.position was changed" in error
        error = Node(cluster, 1).wait_for_error(Module, "SPARSE.values().numpy().fill(2)")
        assert "SPARSE was changed" in error


def sum_after_copy(actor: Module) -> float:
    weights, view = copy.deepcopy((actor.weights, actor.view))
    view += 1
    return float(weights.sum())


def test_modes_and_large_seeds_follow_the_script_and_the_actor(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setenv("TORCH_SETTINGS_SEED", str(2**40))
    with LocalCluster(app, 2) as cluster:
        client, addresses = cluster.connect(), [seqmail.Address(Module, key) for key in range(8)]
        number = client.request(addresses[0], "torch.rand(1).item()")
        client.request(addresses[0], "bool(torch.set_grad_enabled(True))")
        cluster.restart_all()
        modes = [client.request(address, "torch.is_grad_enabled()") for address in addresses]
        assert modes == [True] + [False] * 7
        assert client.request(addresses[0], "sum_after_copy(self)") == 4
    monkeypatch.setenv("TORCH_SETTINGS_SEED", str(2**40 + 1))
    with LocalCluster(app, 2) as cluster:
        assert cluster.connect().request(addresses[0], "torch.rand(1).item()") != number


@pytest.mark.parametrize(
    "change", ["torch.set_default_dtype(torch.float64)", "torch.use_deterministic_algorithms(True)"]
)
def test_change_of_a_process_setting_is_refused(change: str) -> None:
    repeat = "torch.set_default_dtype(torch.float32), torch.use_deterministic_algorithms(False)"
    read = "torch.ones(1).dtype, torch.are_deterministic_algorithms_enabled()"
    with LocalCluster(app, 2) as cluster:
        node = Node(cluster, 0)
        node.evaluate_expression(Module, repeat)
        assert "is a setting of the whole process" in node.wait_for_error(Module, change)
        assert node.evaluate_expression(Module, read, 1000) == (torch.float32, False)
