"""What a failover restores of tensors. It needs PyTorch, so pytest runs it only by name."""

import json
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
import torch

from seqmail import StateError
from seqmail._array_conversion import convert_array
from seqmail._render import render_value
from test_state import record, round_trip


def create_labelled_tensor() -> Any:
    tensor = torch.zeros(4)
    tensor.label = "weights"
    return tensor


TENSORS: dict[str, Callable[[], Any]] = {
    "plain": lambda: torch.zeros(4),
    "bfloat16": lambda: torch.zeros(4, dtype=torch.bfloat16),
    "conjugate": lambda: torch.full((4,), 1j).conj(),
    "negative": lambda: torch.full((4,), 1j).conj().imag,
    "labelled": create_labelled_tensor,
    "requires_grad": lambda: torch.zeros(4, requires_grad=True),
    "parameter": lambda: torch.nn.Parameter(torch.zeros(4)),
}


@pytest.mark.parametrize("name", TENSORS)
def test_tensor_shares_memory_with_its_view(name: str) -> None:
    expected = TENSORS[name]()
    actual, view = round_trip((expected, expected.detach()[1:]))
    view += 1
    expected.detach()[1:] += 1
    assert torch.equal(actual, expected)
    for describe in (type, vars, lambda tensor: (tensor.dtype, tensor.requires_grad)):
        assert describe(actual) == describe(expected)


@pytest.mark.parametrize("name", ["requires_grad", "parameter"])
def test_gradient_accumulates_across_a_load(name: str) -> None:
    tensor = TENSORS[name]()
    tensor.sum().backward()
    tensor = round_trip(tensor)
    tensor.sum().backward()
    assert tensor.grad.tolist() == [2, 2, 2, 2]


def test_optimizer_applies_the_saved_gradient() -> None:
    layer = torch.nn.Linear(2, 2)
    optimizer = torch.optim.Adam(layer.parameters())
    layer(torch.ones(2)).sum().backward()
    loaded_layer, loaded_optimizer = round_trip((layer, optimizer))
    optimizer.step()
    loaded_optimizer.step()
    assert torch.equal(loaded_layer.weight, layer.weight)


def test_sparse_tensor_keeps_its_values() -> None:
    assert torch.equal(round_trip(torch.eye(3).to_sparse()).to_dense(), torch.eye(3))


def test_tensor_with_an_autograd_graph_is_refused() -> None:
    with pytest.raises(StateError, match=r"shape \(4,\) has the grad_fn MulBackward0"):
        record(torch.zeros(4, requires_grad=True) * 2)


def test_sparse_tensor_is_rendered_as_its_entries() -> None:
    rendered = json.loads(render_value(torch.tensor([0.0, 7.0]).to_sparse()))
    assert rendered == {"shape": [2], "indices": [[1]], "values": [7.0]}


def clip_gradient(gradient: Any) -> Any:
    return gradient.clamp(-0.5, 0.5)


def double_gradient(tensor: Any) -> None:
    tensor.grad *= 2


@pytest.mark.parametrize("name", ["requires_grad", "parameter"])
def test_tensor_keeps_its_hooks_and_their_handles(name: str) -> None:
    tensor = TENSORS[name]()
    tensor.register_post_accumulate_grad_hook(double_gradient)
    tensor, handle = round_trip((tensor, tensor.register_hook(clip_gradient)))
    (3 * tensor).sum().backward()
    assert tensor.grad.tolist() == [1] * 4
    handle.remove()
    (3 * tensor).sum().backward()
    assert tensor.grad.tolist() == [8] * 4


def test_hook_that_cannot_be_saved_is_refused() -> None:
    layer = torch.nn.Linear(2, 2)
    layer.bias.register_hook(lambda gradient: gradient)
    with pytest.raises(StateError, match=r"a hook of self.value.*'bias'.* top level of a module"):
        record(layer)


def zero_weights(optimizer: Any, *_: Any) -> None:
    optimizer.param_groups[0]["params"][0].data.zero_()


def test_optimizer_keeps_its_hooks_and_attributes() -> None:
    weights = torch.ones(2, requires_grad=True)
    optimizer = torch.optim.SGD([weights], 0.1)
    optimizer.register_step_post_hook(zero_weights)
    optimizer.warm_up_count = 7
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1)
    weights, scheduler = round_trip((weights, scheduler))
    scheduler.optimizer.step()
    assert (weights.tolist(), scheduler.optimizer.warm_up_count) == ([0, 0], 7)


def test_record_takes_scalar_tensors() -> None:
    values = torch.ones(3, requires_grad=True).sum(), torch.tensor(0.5, dtype=torch.bfloat16)
    assert convert_array(values, np.dtype("f4, f4"), ()).tolist() == (3, 0.5)
