"""`test_globals.py` imports it in a handler."""

import random

from global_application import REGISTRY

REGISTRY["plugin"] = random.random()
CALLS: list[int] = []
