"""Stacked steps with PyTorch."""

from typing import Any

import pytest
import torch

from seqmail import Address
from seqmail.testing import Simulation
from test_stack_equality import LOOPS, VIEWS, Viewer, app


@pytest.mark.parametrize("convert", [torch.as_tensor, torch.nn.Parameter])
def test_unsaved_tensor_follows_its_stacked_attribute(
    monkeypatch: pytest.MonkeyPatch, convert: Any
) -> None:
    def create_view(weights: Any) -> Any:
        tensor = convert(torch.from_numpy(weights))
        return lambda: tensor.detach().sum()

    monkeypatch.setitem(VIEWS, "reshape", create_view)
    with Simulation(app) as simulation:
        simulation.start_model(Viewer, LOOPS[:2])
        simulation.run_to_step(3)
        assert simulation.request(Address(Viewer, 0), None) == 18
