"""An `EventSourced` value with PyTorch, which ignores NumPy's read-only flag."""

import sys
from typing import Any

import numpy as np
import pytest
import torch
from numpy.typing import NDArray

from seqmail import EventSourced, StateError
from test_event_sourced import SHAPE, assert_same_after_reload, create_recorder, record_event

pytestmark = pytest.mark.filterwarnings("ignore:The given NumPy array is not writable")


def add_product(value: NDArray[Any], left: Any, right: Any) -> None:
    torch.from_numpy(value).addmm_(torch.as_tensor(left), torch.as_tensor(right), alpha=0.1)


def add_noise(value: NDArray[Any]) -> None:
    torch.from_numpy(value).add_(torch.randn(value.shape))


class DoublingMode(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    def __torch_function__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        result = function(*args, **kwargs or {})
        return 2 * result if function.__name__ == "matmul" else result


def multiply_by(value: NDArray[Any], factor: float) -> None:
    value *= factor


def draw_event() -> tuple[Any, Any]:
    return torch.randn(SHAPE[0], 2), torch.randn(2, SHAPE[1]).numpy()


def test_a_function_may_use_tensors() -> None:
    recorder = create_recorder(add_product, *draw_event())
    for _ in range(20):
        record_event(recorder, *draw_event())
        assert_same_after_reload(recorder)


def test_a_function_that_draws_gets_its_bytes_recorded() -> None:
    recorder = create_recorder(add_noise)
    for _ in range(5):
        recorder.actor.weights.apply()
        recorder.save()
        assert_same_after_reload(recorder)


@pytest.mark.parametrize("is_load_flushing", [False, True])
def test_flushing_denormals_reaches_neither_an_event_nor_its_replay(is_load_flushing: bool) -> None:
    recorder = create_recorder(multiply_by, 1.0)
    recorder.actor.weights = EventSourced(np.full(SHAPE, 1e-39, np.float32), multiply_by)
    try:
        torch.set_flush_denormal(not is_load_flushing)
        record_event(recorder, 0.99)
        assert (sys.float_info.min / 2 == 0) != is_load_flushing
        torch.set_flush_denormal(is_load_flushing)
        assert_same_after_reload(recorder)
    finally:
        torch.set_flush_denormal(False)
    assert recorder.actor.weights.value.all()


def add_matrix_product(value: NDArray[Any], left: Any, right: Any) -> None:
    torch.from_numpy(value).add_(torch.as_tensor(left) @ torch.as_tensor(right))


def test_autocast_does_not_reach_an_event() -> None:
    recorder = create_recorder(add_matrix_product, *draw_event())
    with torch.autocast("cpu"):
        record_event(recorder, *draw_event())
        assert (torch.ones(2, 2) @ torch.ones(2, 2)).dtype == torch.bfloat16
    assert_same_after_reload(recorder)


def test_an_event_in_a_mode_that_cannot_be_suspended_gets_its_bytes_recorded() -> None:
    event = draw_event()
    recorder = create_recorder(add_matrix_product, *event)
    for _ in range(5):
        with DoublingMode():
            recorder.actor.weights.apply(*event)
        recorder.save()
        assert_same_after_reload(recorder)


def test_an_optimizer_on_a_view_fails_the_save() -> None:
    recorder = create_recorder(add_product, *draw_event())
    expected = recorder.actor.weights.value.copy()
    parameter = torch.nn.Parameter(torch.from_numpy(recorder.actor.weights.value))
    parameter.sum().backward()
    torch.optim.SGD([parameter], lr=0.1).step()
    with pytest.raises(StateError, match="changed outside an event"):
        recorder.save()
    assert np.array_equal(recorder.reload().weights.value, expected)


def test_a_tensor_of_the_value_in_the_state_fails_the_save() -> None:
    recorder = create_recorder(add_product, *draw_event())
    recorder.actor.other = torch.nn.Parameter(torch.from_numpy(recorder.actor.weights.value)[2:])
    with pytest.raises(StateError, match="shares memory with an EventSourced value"):
        recorder.save()
