"""Pickles input so that equal messages have equal bytes in every driver."""

import io
import pickle
import sys
from typing import Any

from seqmail._reducers import reduce_special_object


def dump_input(message: Any) -> bytes:
    if "torch" not in sys.modules:
        return pickle.dumps(message, 5)
    file = io.BytesIO()
    _TensorPickler(file, 5).dump(message)
    return file.getvalue()


class _TensorPickler(pickle.Pickler):
    """PyTorch's own pickles contain the address of a tensor's memory."""

    def reducer_override(self, value: Any) -> Any:
        if not isinstance(value, sys.modules["torch"].Tensor):
            return NotImplemented
        is_leaf = value.grad_fn is None
        return reduce_special_object(value if is_leaf else value.detach().requires_grad_())
