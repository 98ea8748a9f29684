"""`test_globals.py` imports it in a handler."""

import random

from test_globals import REGISTRY

REGISTRY["plugin"] = random.random()
CALLS: list[int] = []
