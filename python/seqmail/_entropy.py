"""Seeds a generator that a handler creates without a seed from the actor's stream.

Each call stack has its own sequence of seeds, because a cache may skip a call on some nodes.
"""

import contextvars
import ctypes
import functools
import gc
import hashlib
import itertools
import operator
import pickle
import random
import secrets
import sys
from types import CodeType, FrameType, SimpleNamespace
from typing import Any

import numpy as np

from seqmail._native import get_streams, retract_draw
from seqmail._user_code import is_user_module

_FORWARDING_MODULES = "random", "seqmail._streams"
# These call the user's code with its own streams.
_SCOPE_MODULES = "seqmail._cached_functions", "seqmail._call_records"
_original_seed = random.Random.seed
# The generator whose `jumped` is running, and the arguments
_jump_source = contextvars.ContextVar[Any]("seqmail.jump_source", default=None)


def install_entropy_hooks() -> None:
    vars(np.random.bit_generator)["randbits"] = _draw_numpy_entropy
    hooked_operator = SimpleNamespace(**vars(operator) | {"index": _convert_legacy_seed})
    vars(sys.modules["numpy.random._mt19937"])["operator"] = hooked_operator
    hooked_numpy = SimpleNamespace(**vars(np) | {"asarray": _convert_philox_counter})
    vars(sys.modules["numpy.random._common"])["np"] = hooked_numpy
    random.Random.seed = _seed_generator  # type: ignore[method-assign]
    for name in "MT19937", "PCG64", "PCG64DXSM", "Philox":
        _wrap_native_method(getattr(np.random, name), "jumped", _jump_generator)
    _wrap_native_method(np.random.RandomState, "seed", _seed_legacy_generator)
    _wrap_native_method(np.random.RandomState, "get_state", _get_legacy_state)


def _wrap_native_method(native_class: type, name: str, wrapper: Any) -> None:
    """`wrapper` gets the original method before its arguments."""
    members = gc.get_referents(vars(native_class))[0]
    method = members[name]
    members[name] = functools.wraps(method)(
        lambda *arguments, **options: wrapper(method, *arguments, **options)
    )
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(native_class))


def _jump_generator(method: Any, generator: Any, *arguments: Any, **options: Any) -> Any:
    """`jumped` creates a generator without a seed, whose entropy only `spawn` uses."""
    token = _jump_source.set((generator.state, arguments, options))
    try:
        return method(generator, *arguments, **options)
    finally:
        _jump_source.reset(token)


def _seed_legacy_generator(method: Any, generator: Any, seed: Any = None) -> None:
    """The entropy of `RandomState()` is no draw if `seed` replaces it before its first number."""
    if seed is not None and (streams := _find_new_generator_streams(generator)) is not None:
        bit_generator = generator._bit_generator
        initial_state = np.random.MT19937(bit_generator.seed_seq).state
        if pickle.dumps(bit_generator.state) == pickle.dumps(initial_state):
            # An earlier turn may have saved the request's count, so that stays.
            streams.discarded_request_count += 1
    method(generator, seed)


def _get_legacy_state(method: Any, generator: Any, *arguments: Any, **options: Any) -> Any:
    if (streams := _find_new_generator_streams(generator)) is not None:
        streams.last_entropy = None
    return method(generator, *arguments, **options)


def _find_new_generator_streams(generator: Any) -> Any:
    """Returns the running actor's streams, if their last entropy has seeded `generator`."""
    streams = get_streams(should_create=False)
    if streams is None or not streams.last_entropy:
        return None
    entropy = getattr(generator._bit_generator.seed_seq, "entropy", None)
    return streams if entropy is streams.last_entropy[1] else None


def _draw_numpy_entropy(bit_count: int) -> int:
    """For `default_rng()` without a seed, which SciPy's solvers and samplers call."""
    caller = sys._getframe().f_back
    module_name = str(caller and caller.f_globals.get("__name__"))
    if (source := _jump_source.get()) is not None:
        return int.from_bytes(hashlib.shake_128(pickle.dumps(source)).digest(bit_count // 8))
    # A copy or a load overwrites the state at once.
    if module_name == "numpy.random._pickle" or (streams := get_streams()) is None:
        return secrets.randbits(bit_count)
    stack_digest = _compute_stack_digest(caller)
    entropy: int = streams.draw_entropy(bit_count, "numpy", stack_digest)
    streams.last_entropy = _get_call_site(caller), entropy, stack_digest
    streams.solver_request_count += module_name.startswith("scipy.sparse.linalg.")
    return entropy


def _convert_legacy_seed(seed: Any) -> int:
    """`RandomState(seed)` draws entropy, and calls this before it discards that for `seed`."""
    streams = get_streams(should_create=False)
    if streams is not None and (last := streams.last_entropy):
        streams.last_entropy = None
        # That of an earlier `seed(None)` from the same call site has no `SeedSequence` left.
        if last[0] == _get_call_site(sys._getframe().f_back) and sys.getrefcount(last[1]) > 2:
            _retract_entropy(streams, last[2])
    return operator.index(seed)


def _convert_philox_counter(*arguments: Any, **options: Any) -> Any:
    """`Philox(key=key)` draws entropy, and calls this after it has discarded that for `key`."""
    streams = get_streams(should_create=False)
    last = None if streams is None else streams.last_entropy
    # No `SeedSequence` refers to it.
    if last and last[0] == _get_call_site(sys._getframe().f_back) and sys.getrefcount(last[1]) == 2:
        _retract_entropy(streams, last[2])
    return np.asarray(*arguments, **options)


def _retract_entropy(streams: Any, stack_digest: bytes) -> None:
    streams.last_entropy = None
    streams.entropy_counts[stack_digest] -= 1
    retract_draw()


def _compute_stack_digest(frame: FrameType | None) -> bytes:
    """It has each call in the user's code once, so that a recursion has few digests."""
    locations = set()
    while frame and (module_name := frame.f_globals.get("__name__")) not in _SCOPE_MODULES:
        if is_user_module(module_name):
            locations.add(_describe_location(frame.f_code, frame.f_code.co_qualname, frame.f_lasti))
        frame = frame.f_back
    return hashlib.sha256(repr(sorted(locations)).encode()).digest()[:8]


@functools.lru_cache(1024)
def _describe_location(code: CodeType, name: str, offset: int) -> str:
    """An edit outside the function does not change it."""
    line, _, *columns = next(itertools.islice(code.co_positions(), offset // 2, None))
    return repr((name, line and line - code.co_firstlineno, columns))


def _get_call_site(frame: FrameType | None) -> Any:
    return frame and (id(frame), frame.f_code, frame.f_lasti)


@functools.wraps(_original_seed)
def _seed_generator(self: random.Random, a: Any = None, version: int = 2) -> None:
    """A library's generator, such as that for `tempfile`'s names, keeps the system's entropy."""
    if a is None:
        caller = sys._getframe().f_back
        while caller and caller.f_globals.get("__name__") in _FORWARDING_MODULES:
            caller = caller.f_back
        is_user_call = caller and is_user_module(caller.f_globals.get("__name__"))
        if is_user_call and (streams := get_streams()) is not None:
            a = streams.draw_entropy(256, "random", _compute_stack_digest(caller))
    _original_seed(self, a, version)
