"""A new driver compares input as bytes. It needs PyTorch, so pytest runs it only by name."""

import pickle

import torch

from seqmail._input import dump_input


def build_message() -> list[torch.Tensor]:
    weights = torch.nn.Parameter(torch.arange(6.0).reshape(2, 3))
    return [weights, weights * 2, weights.detach().T, torch.ones(3, dtype=torch.bfloat16)]


def test_equal_tensors_have_equal_bytes() -> None:
    first, second = build_message(), build_message()
    assert dump_input(first) == dump_input(second)
    for loaded, expected in zip(pickle.loads(dump_input(first)), first, strict=True):
        assert (type(loaded), loaded.requires_grad) == (type(expected), expected.requires_grad)
        assert torch.equal(loaded, expected)
