"""Gives each actor its own stream of `random`, `numpy.random` and PyTorch, saved with its state.

Turns overlap, so they cannot take turns with one generator. Each library's global generator is
replaced with a proxy instead, which forwards to the generator of the thread's actor.

Saved states name `get_global_generator`, so it keeps its name and signature.
"""

import copy
import functools
import hashlib
import importlib
import os
import pickle
import random
import sys
from collections.abc import Callable
from types import MethodType
from typing import Any, Self

import numpy as np

from seqmail._entropy import install_entropy_hooks
from seqmail._native import StreamMethod, clear_streams, get_streams
from seqmail._numpy_stream import NumpyStream
from seqmail._references import Replacement, list_bound_methods, replace_field, replace_references
from seqmail._twister import has_short_key

# Each library's module and variable for its global generator
_GLOBAL_NAMES = {
    "random": ("random", "_inst"),
    "numpy": ("numpy.random.mtrand", "_rand"),
    "torch": ("torch", "default_generator"),
}
_proxy_libraries: dict[type, str] = {}
# What the script has seeded each library with, if it has
_seed_digests: dict[str, bytes] = {}
# Only a reference that was not replaced can still draw from one of these.
replaced_generators: dict[str, Any] = {}


class Streams(dict[str, Any]):
    """The generator of each library that one actor has drawn from, and its library settings."""

    __slots__ = (
        *("actor", "entropy_counts", "last_entropy", "owner", "revision", "seed", "settings"),
        *("discarded_request_count", "solver_request_count"),
    )

    def __init__(self, seed: int, owner: tuple[Any, ...]) -> None:
        self.seed, self.owner = seed, owner
        # The group and the key of the actor whose code runs, if its numbers may depend on them
        self.actor: Any = owner if owner and type(owner[0]) is int else None
        # It changes whenever a state moves to other memory, or one of the next two changes.
        self.revision = 0
        self.entropy_counts: dict[bytes, int] = {}
        self.settings: dict[str, dict[Any, Any]] = {}
        # The call site, the result and the stack digest of NumPy's last request, which is not saved
        self.last_entropy: tuple[Any, int, bytes] | None = None
        # The requests for a solver's start vector, which objects may share. It is not saved.
        self.solver_request_count = 0
        # The requests whose generator has got a seed before its first number. It is not saved.
        self.discarded_request_count = 0

    def count_used_requests(self) -> int:
        """Counts the requests for entropy on which a number may depend, in streams of one call."""
        return sum(self.entropy_counts.values()) - self.discarded_request_count

    def draw_entropy(self, bit_count: int, library: str, stack_digest: bytes) -> int:
        """Returns the seed for a generator of `library` that has been given none."""
        count = self.entropy_counts.get(stack_digest, 0)
        sources = repr((self.seed, self.owner, stack_digest, count, _seed_digests.get(library)))
        self.revision += 1
        self.entropy_counts[stack_digest] = count + 1
        digest = hashlib.shake_128(sources.encode()).digest(bit_count // 8 + 1)
        return int.from_bytes(digest) % (1 << bit_count)

    def build_unused_copy(self) -> "Streams":
        streams = Streams(self.seed, self.owner)
        streams.actor = self.actor
        return streams

    def __missing__(self, library: str) -> Any:
        sources = repr((self.seed, self.owner, library, _seed_digests.get(library)))
        self.revision += 1
        return self.setdefault(library, _create_generator(library, sources.encode()))


class _ProxyMethod(StreamMethod):
    """Replaces a function such as `random.random`. It equals the original, by which a compiler such
    as Numba may have registered its own implementation.
    """

    def __new__(cls, original: Any, proxy: Any, target: list[Any]) -> Self:
        return super().__new__(cls, _proxy_libraries[type(proxy)], original.__name__, target)

    def __init__(self, original: Any, proxy: Any, target: list[Any]) -> None:
        self._replacement, self.__self__ = Replacement(original, self), proxy
        self._method = getattr(proxy, original.__name__)
        functools.update_wrapper(self, self._method, updated=())
        self.__module__ = original.__module__

    def __eq__(self, other: object) -> bool:
        return other is self or bool(other == self._replacement.old)

    def __hash__(self) -> int:
        return hash(self._replacement.old)

    def __reduce__(self) -> Any:
        return self._method.__reduce__()


class _ProxyFunction:
    """Becomes the `__func__` of an original method, which a holder such as a ufunc keeps."""

    def __init__(self, function: Any, method: _ProxyMethod) -> None:
        self._function, self._method = function, method

    def __call__(self, _: Any, /, *arguments: Any, **options: Any) -> Any:
        return self._method(*arguments, **options)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._function, name)

    def __eq__(self, other: object) -> bool:
        return getattr(other, "_function", other) is self._function

    def __hash__(self) -> int:
        return hash(self._function)


def get_global_generator(library: str) -> Any:
    module_name, variable = _GLOBAL_NAMES[library]
    return getattr(importlib.import_module(module_name), variable)


def reduce_global_generator(value: Any) -> Any:
    """An estimator or a distribution that holds a global generator must hold it after a load."""
    for library, (module_name, variable) in _GLOBAL_NAMES.items():
        if value is getattr(sys.modules.get(module_name), variable, None):
            return get_global_generator, (library,)
    return NotImplemented


def is_stream_proxy(value: Any) -> bool:
    return type(value) in _proxy_libraries


def read_generator_state(generator: Any) -> Any:
    """Returns a value that changes with each draw."""
    if isinstance(generator, random.Random):
        # NetworkX's subclass draws from a NumPy generator.
        if isinstance(inner := getattr(generator, "_rng", None), np.random.Generator):
            return read_generator_state(inner)
        return hash(generator.getstate())
    if isinstance(generator, np.random.RandomState):
        return pickle.dumps(generator.get_state(legacy=False))
    if isinstance(generator, np.random.Generator | np.random.BitGenerator):
        bit_generator: Any = getattr(generator, "bit_generator", generator)
        spawn_count = getattr(bit_generator.seed_seq, "n_children_spawned", 0)
        return pickle.dumps((bit_generator.state, spawn_count))
    return generator.get_state().numpy().tobytes()


def install_stream_proxies(*libraries: str) -> None:
    """Call it after the script's own seeding, and before `gc.freeze`."""
    originals = [get_global_generator(library) for library in libraries]
    # These lists are not among the references that are replaced.
    targets: list[list[Any]] = [[] for _ in libraries]
    proxies = list(map(_create_proxy, libraries, map(type, originals), targets))
    replacements = list(map(Replacement, originals, proxies))
    for library, original in zip(libraries, originals, strict=True):
        if _is_seeded(library, original):
            state = original.getstate() if library == "random" else read_generator_state(original)
            _seed_digests[library] = hashlib.sha256(repr(state).encode()).digest()
    for method in list_bound_methods(originals):
        index = originals.index(method.__self__)
        new_method = _ProxyMethod(method, proxies[index], targets[index])
        replacements.append(Replacement(method, new_method))
    if "numpy" in libraries:
        # This function would give a PCG64 the seed.
        index = libraries.index("numpy")
        seed_method = _ProxyMethod(np.random.seed, proxies[index], targets[index])
        replacements.append(Replacement(np.random.seed, seed_method))
        install_entropy_hooks()
    replace_references(replacements, excluded=originals)
    for old, new in replacements:
        if type(old) is MethodType:
            replace_field(old, old.__func__, _ProxyFunction(old.__func__, new))
    for library, target, original in zip(libraries, targets, originals, strict=True):
        # PyTorch's operators that have no kernel of ours read the original.
        target.append(original if library == "torch" else copy.deepcopy(original))
        replaced_generators[library] = original


def _create_proxy(library: str, base: Any, target: list[Any]) -> Any:
    def get_generator() -> Any:
        streams = get_streams()
        return target[0] if streams is None else streams[library]

    def forward_method(name: str) -> Callable[..., Any]:
        call = StreamMethod(library, name, target)
        return functools.wraps(getattr(base, name))(
            lambda _, *arguments, **options: call(*arguments, **options)
        )

    names = [name for name in dir(base) if name[0] != "_" and callable(getattr(base, name))]
    members = {
        **{name: forward_method(name) for name in names},
        "__init__": lambda _: None,
        # A copy, and a message, get an independent generator, as they do without the proxy.
        "__reduce__": lambda _: get_generator().__reduce__(),
        "_bit_generator": property(lambda _: get_generator()._bit_generator),
        "get_generator": staticmethod(get_generator),
    }
    proxy_type = type(base)(base.__name__, (base,), members)
    _proxy_libraries[proxy_type] = library
    proxy = proxy_type()
    if library == "numpy":
        base.__init__(proxy)
    return proxy


def _create_generator(library: str, sources: bytes) -> Any:
    digest = hashlib.sha256(sources).digest()
    if library == "random":
        return random.Random(digest)
    if library == "numpy":
        return NumpyStream(int.from_bytes(digest))
    return importlib.import_module("torch").Generator().manual_seed(int.from_bytes(digest[:7]))


def _is_seeded(library: str, generator: Any) -> bool:
    """The state of an unseeded generator differs in each process, so no stream depends on it."""
    if library == "random":
        return _is_random_seeded or has_short_key(_state_at_import)
    if library == "numpy":
        bit_generator = generator._bit_generator
        return bit_generator.seed_seq is None or type(bit_generator) is not np.random.MT19937
    # PyTorch's own seed has at least 53 random bits. `manual_seed` also leaves one for the GPUs.
    cuda, seed = sys.modules["torch"].cuda, generator.initial_seed()
    if seed < 2**32 or cuda._lazy_seed_tracker.manual_seed_all_cb:
        return True
    return bool(cuda.is_initialized() and cuda.initial_seed() == seed)


@functools.wraps(random.seed)
def _seed_random(a: Any = None, version: int = 2) -> None:
    """The state shows a seed only until the script has drawn many numbers."""
    global _is_random_seeded
    _is_random_seeded = True
    get_global_generator("random").seed(a, version)


def _reset_after_fork() -> None:
    """The workers of a process pool would otherwise repeat their actor's numbers."""
    clear_streams()
    get_global_generator("random").seed()


_is_random_seeded, _state_at_import = False, random.getstate()
random.seed = _seed_random
os.register_at_fork(after_in_child=_reset_after_fork)
