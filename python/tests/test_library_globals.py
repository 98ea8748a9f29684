"""A library may update its global object when a handler only uses it."""

import contextlib
from collections.abc import Iterator

import pytest

import seqmail
from library_global_application import HOLDERS, Module, app
from node_support import Node, iterate_unused_nodes
from seqmail._library_objects import LibraryObject
from seqmail.testing import LocalCluster


class ModeContext:
    """It keeps the previous mode as `torch.no_grad` does."""

    def __init__(self, increment: int) -> None:
        self.previous, self.count, self.increment = False, 0, increment

    def __enter__(self) -> None:
        self.previous = True
        self.count += self.increment


@pytest.fixture(scope="module")
def unused_nodes() -> Iterator[Iterator[Node]]:
    with contextlib.closing(iterate_unused_nodes(app)) as nodes:
        yield nodes


@pytest.mark.parametrize("is_read_first", [False, True])
def test_global_instance_keeps_its_identity_when_caches_fill(is_read_first: bool) -> None:
    reads = [f"HOLDERS[{suffix!r}].value{suffix} is None" for suffix in HOLDERS]
    expressions = ["self.values.extend(HOLDERS.values())", *reads]
    list_copies = (
        "[key for key, value in zip(HOLDERS, self.values, strict=True) "
        "if value is not HOLDERS[key]]"
    )
    with LocalCluster(app, 2) as cluster:
        client, address = cluster.connect(), seqmail.Address(Module, 0)
        for expression in reversed(expressions) if is_read_first else expressions:
            client.request(address, expression)
        cluster.restart_all()
        assert client.request(address, list_copies) == []


@pytest.mark.parametrize("name", ["BOUNDS", "CONSTRAINT"])
def test_only_a_handler_changes_an_optimizer_argument(
    unused_nodes: Iterator[Node], name: str
) -> None:
    node = next(unused_nodes)
    for options in "", "method='trust-constr', hess=HESSIAN, options={'maxiter': 3}":
        arguments = f"optimize.rosen, [0.5, 0.5], bounds=BOUNDS, constraints=CONSTRAINT, {options}"
        assert node.evaluate_expression(Module, f"optimize.minimize({arguments}).fun") > 0
    error = node.wait_for_error(Module, f"setattr({name}, 'ub', np.array([2]))")
    assert f"{name} was changed" in error


@pytest.mark.parametrize("change", ["CURVE.coef.fill(3)", "TABLE.attrs.update(rate=2)"])
def test_change_behind_a_property_is_named(unused_nodes: Iterator[Node], change: str) -> None:
    name = change.partition(".")[0]
    assert f"the global {Module.__module__}.{name}" in next(unused_nodes).wait_for_error(
        Module, change
    )


def test_numba_may_compile_in_a_handler(unused_nodes: Iterator[Node]) -> None:
    node = next(unused_nodes)
    node.evaluate_expression(Module, "COMPILED_FUNCTION.signatures.append('float64')")
    assert node.evaluate_expression(Module, "COMPILED_FUNCTION.signatures") == ["float64"]


@pytest.mark.parametrize("increment", [0, 1])
def test_context_manager_changes_only_if_it_accumulates(increment: int) -> None:
    context = ModeContext(increment)
    watch = LibraryObject(context, lambda _: False)
    assert watch.start_comparing()
    digest = watch.read_digest()
    context.__enter__()
    assert (watch.read_digest() != digest) == bool(increment)
