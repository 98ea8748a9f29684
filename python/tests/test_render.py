"""What `inspect` and `export` show of other libraries' objects."""

import json
import math
import types

import pandas as pd

from seqmail._render import render_value


class Rotation:
    """Refers to its backend module, as SciPy's class does."""

    def __init__(self, backend: types.ModuleType) -> None:
        self.angle, self.backend = 0.5, backend


def test_module_is_rendered_without_its_globals() -> None:
    assert json.loads(render_value(Rotation(math))) == {"angle": 0.5, "backend": str(math)}


def test_data_frame_is_rendered_with_its_values() -> None:
    table = pd.DataFrame({"mass": [1.5, 2.5], "count": [3, 4]}, index=["a", "b"])
    expected = {"index": ["a", "b"], "columns": ["mass", "count"], "data": [[1.5, 3], [2.5, 4]]}
    assert json.loads(render_value(table)) == expected
