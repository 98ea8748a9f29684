"""Makes PyTorch's random operators draw from the stream of the thread's actor.

They read the default generator in C++, which no proxy can replace. So each operator that takes a
generator gets a kernel that passes one. Other operators are not affected.
"""

import functools
import secrets
from collections.abc import Callable
from typing import Any

from seqmail._streams import install_stream_proxies, replaced_generators

# Every call passes this dispatch key, and only factory functions use it.
_DISPATCH_KEY = "BackendSelect"


@functools.cache
def install_torch_streams(torch: Any, *other_libraries: str) -> Any:
    """Also proxies `other_libraries`, so that all share one search for references.

    Returns the registration, which lasts as long as the cache keeps it.
    """
    install_stream_proxies("torch", *other_libraries)
    # A new hook would otherwise take the id, and so the entry, of one that was loaded.
    torch.utils.hooks.RemovableHandle.next_id += secrets.randbits(62)
    library = torch.library.Library("aten", "IMPL")
    has_kernel = torch._C._dispatch_has_kernel_for_dispatch_key
    operator_names = set(torch._C._dispatch_get_all_op_names())
    for schema in torch._C._jit_get_all_schemas():
        name = f"{schema.name}.{schema.overload_name}".removesuffix(".")
        if not (name.startswith("aten::") and name in operator_names and has_kernel(name, "CPU")):
            continue
        for index, parameter in enumerate(schema.arguments):
            if parameter.name == "generator" and not has_kernel(name, _DISPATCH_KEY):
                packet = getattr(torch.ops.aten, schema.name.removeprefix("aten::"))
                operator = getattr(packet, schema.overload_name or "default")
                kernel = _create_kernel(torch, operator, index)
                library.impl(operator, kernel, _DISPATCH_KEY, with_keyset=True)
    return library


def _create_kernel(torch: Any, operator: Any, generator_index: int) -> Callable[..., Any]:
    cpu_key, proxy = torch.DispatchKey.CPU, torch.default_generator
    # A default argument, such as that of `random_split`, may still be the original.
    default_ids = proxy._cdata, replaced_generators["torch"]._cdata
    later_keys = torch._C._dispatch_keyset_full_after(getattr(torch.DispatchKey, _DISPATCH_KEY))

    def call_operator(keys: Any, *arguments: Any, **options: Any) -> Any:
        if len(arguments) > generator_index:
            options["generator"], arguments = arguments[-1], arguments[:-1]
        # The proxy arrives as another Python object for the same generator.
        generator = options.get("generator")
        if keys.has(cpu_key) if generator is None else generator._cdata in default_ids:
            options["generator"] = proxy.get_generator()
        return operator.redispatch(keys & later_keys, *arguments, **options)

    return call_operator
