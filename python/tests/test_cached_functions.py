"""A `functools` cache gives the same results in every process, or its use is an error."""

import contextlib
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import seqmail
from cached_function_application import Module, app
from node_support import Node, iterate_unused_nodes
from seqmail.testing import LocalCluster


@pytest.fixture(scope="module")
def unused_nodes() -> Iterator[Iterator[Node]]:
    with contextlib.closing(iterate_unused_nodes(app)) as nodes:
        yield nodes


def test_random_results_are_the_same_on_every_node() -> None:
    expressions = [
        *("CODEBOOKS[0](1)", "CODEBOOKS[1](1)", "get_code(Config)"),
        *("SAMPLERS[0](1)", "SAMPLERS[1](1)", "get_second_code(1)", "get_code(0.0)"),
        *("get_sample(1)", "get_dispatched_code(1)", "get_code(np.longdouble(0.5))"),
        "get_code(functools.reduce(lambda tree, _: double_tree(tree), range(60), Tree(0)))",
        *("permutation(20)", "get_code(1)", "get_code(Config())", "get_code(ENCODER)"),
        *("ENCODER.weight", "sum_draws(400)", "get_late_code()", "get_code((2, 3))"),
    ]
    with LocalCluster(app, 2) as cluster:
        first, second = Node(cluster, 0), Node(cluster, 1)
        # They share their entries with two of the expressions.
        second.evaluate_expression(Module, "get_code((np.int64(2), 3)), get_code(-0.0)")
        expected = first.evaluate_expression(Module, ", ".join(expressions))
        assert second.evaluate_expression(Module, ", ".join(expressions[::-1])) == expected[::-1]
        assert len(set(map(repr, expected))) == len(expected)


@pytest.mark.parametrize(
    ("expression", "name"),
    [
        ("get_prior(np.int64(3))", "get_prior"),
        ("get_prior(Config())", "get_prior"),
        ("list(map(get_prior, range(50)))[-1]", "get_prior"),
        ("list(map(get_kernel, range(50)))[-1]", "get_kernel"),
        ("get_prior('second')", "get_prior"),
        ("get_kernel('second')", "get_kernel"),
        ("self.get_trace()['trace']", "Module.get_trace"),
    ],
)
def test_changed_result_is_named(unused_nodes: Iterator[Node], expression: str, name: str) -> None:
    node = next(unused_nodes)
    node.evaluate_expression(Module, expression)
    assert f"{name}{{...}}" in node.wait_for_error(Module, f"{expression}.fill(2)")


def test_late_draw_of_a_cached_method_is_refused(unused_nodes: Iterator[Node]) -> None:
    error = next(unused_nodes).wait_for_error(Module, "list(map(self.get_noise, range(30)))")
    assert "Module.get_noise draws random numbers" in error


@pytest.mark.parametrize("name", ["default_rng", "RandomState"])
def test_cached_method_of_another_object_needs_a_seed(
    unused_nodes: Iterator[Node], name: str
) -> None:
    node = next(unused_nodes)
    expression = f"self.get_draw(functools.partial(np.random.{name}), {{}})"
    assert node.evaluate_expression(Module, expression.format(0)) > 0
    error = node.wait_for_error(Module, expression.format(None))
    assert "Module.get_draw draws random numbers" in error


def test_unseeded_generator_of_a_cached_method_depends_only_on_its_actor() -> None:
    expression = "self.get_value('np.random.default_rng().random()')"
    addresses = [seqmail.Address(Module, key) for key in range(4)]
    with LocalCluster(app, 2) as cluster:
        client = cluster.connect()
        expected = {address: client.request(address, expression) for address in addresses}
        assert len(set(expected.values())) == len(addresses)
        cluster.restart_all()
        for address in reversed(addresses):
            assert client.request(address, expression) == expected[address]


def test_cached_method_may_leave_a_generator_unused(unused_nodes: Iterator[Node]) -> None:
    node = next(unused_nodes)
    for call in (
        "import_solvers().eigsh(np.diag([1.0, 2, 3, 4]), 1, v0=np.ones(4))[0][0]",
        "import_solvers().svds(np.diag([1.0, 2, 3, 4]), 1, v0=np.ones(4))[1][0]",
        "np.random.PCG64(0).jumped().random_raw()",
        "np.random.PCG64() and 1",
    ):
        assert node.evaluate_expression(Module, f"self.get_value({call!r}, object())") > 0


def test_discrete_draw_for_other_objects_is_refused(unused_nodes: Iterator[Node]) -> None:
    call = "self.get_value('np.random.default_rng().random() < 0.02', object())"
    error = next(unused_nodes).wait_for_error(
        Module, f"(lambda self: [{call} for _ in range(3000)])(self)"
    )
    assert "Module.get_value draws random numbers" in error


def test_cached_method_without_a_result_may_leave_a_generator_unused(
    unused_nodes: Iterator[Node],
) -> None:
    call = "np.random.PCG64() and None"
    node = next(unused_nodes)
    client, address = node.cluster.connect(), seqmail.Address(Module, node.find_key(Module))
    client.start_request(address, f"self.get_value({call!r}, object())")
    node.cluster.wait_until(
        lambda: client.read(address) or address in client.get_failures(), allow_failures=True
    )
    assert address not in client.get_failures()


@pytest.mark.parametrize("solver", ["eigsh", "eigs"])
@pytest.mark.parametrize("start_vector", ["np.ones(4)", "None"])
def test_cached_method_with_a_solver_runs_once(
    unused_nodes: Iterator[Node], solver: str, start_vector: str
) -> None:
    solve = f"import_solvers().{solver}(np.diag([1.0, 2, 3, 4]), 1, v0={start_vector})[0][0]"
    call = f"self.weights.fill(self.weights[0] + 1) or (lambda radius={solve}: radius)"
    expression = f"self.get_value({call!r}, object())(), self.weights[0]"
    assert next(unused_nodes).evaluate_expression(Module, expression) == pytest.approx((4, 2))


@pytest.mark.parametrize(
    "effect",
    [
        "np.random.PCG64() and self.weights.fill(self.weights[0] + 1)",
        "np.random.PCG64() and setattr(self, 'count', getattr(self, 'count', 0) + 1)",
        "setattr(self, 'weights', np.random.default_rng().random(3))",
    ],
)
def test_side_effect_of_a_second_run_is_refused(unused_nodes: Iterator[Node], effect: str) -> None:
    call = f"{effect} or True"
    error = next(unused_nodes).wait_for_error(Module, f"self.get_value({call!r}, object())")
    assert "Module.get_value draws random numbers" in error


@pytest.mark.parametrize("reseed", ["PCG64(0).jumped()", "RandomState().seed(3)"])
def test_cached_method_that_reseeds_may_store_an_array(
    unused_nodes: Iterator[Node], reseed: str
) -> None:
    node = next(unused_nodes)
    client, address = node.cluster.connect(), seqmail.Address(Module, node.find_key(Module))
    call = f"(np.random.{reseed}, setattr(self, 'weights', np.ones(3)))[1]"
    client.start_request(address, f"self.get_value({call!r}, object())")
    node.cluster.wait_until(
        lambda: client.read(address) or address in client.get_failures(), allow_failures=True
    )
    assert address not in client.get_failures()


@pytest.mark.parametrize("method", ["self.get_value.cache_clear", "clear_values"])
def test_cache_clear_gives_only_its_actor_new_numbers(method: str) -> None:
    draw = "self.get_value('np.random.default_rng().random()')"
    with LocalCluster(app, 2) as cluster:
        client, node = cluster.connect(), Node(cluster, 0)
        actor, neighbor = (seqmail.Address(Module, node.find_key(Module, key)) for key in (0, 1000))
        client.request(actor, f"setattr(self, 'clear', {method})")
        neighbor_sample = client.request(neighbor, draw)
        samples = [client.request(actor, f"self.clear() or {draw}") for _ in range(3)]
        assert client.request(neighbor, draw) == neighbor_sample
        cluster.restart_all()
        assert client.request(actor, draw) == samples[-1]
        samples.append(client.request(actor, f"self.clear() or {draw}"))
        assert len(set(samples)) == len(samples)


def test_cache_clear_that_a_late_import_registers_gives_new_numbers(
    unused_nodes: Iterator[Node], tmp_path: Path
) -> None:
    (tmp_path / "sampler.py").write_text(
        "import functools, sys, numpy\n"
        "@functools.cache\n"
        "def draw_sample(actor): return numpy.random.default_rng().random()\n"
        "[main] = {m for m in sys.modules.values() if 'CLEAR_REGISTRY' in dir(m)}\n"
        "main.CLEAR_REGISTRY.append(draw_sample.cache_clear)\n"
    )
    node = next(unused_nodes)
    node.evaluate_expression(Module, f"sys.path.append({str(tmp_path)!r})")
    draw = "(__import__('sampler').draw_sample(self), CLEAR_REGISTRY[0]())[0]"
    assert len({node.evaluate_expression(Module, draw) for _ in range(3)}) == 3


def test_random_property_of_a_global_without_a_path_is_refused(
    unused_nodes: Iterator[Node],
) -> None:
    error = next(unused_nodes).wait_for_error(Module, "min(UNORDERED_ENCODERS).weight")
    assert "Encoder.weight draws random numbers" in error


def test_numbers_of_a_nested_property_do_not_depend_on_settings(
    unused_nodes: Iterator[Node],
) -> None:
    read = "ENCODER.decoder.decoder.weight, get_code(ENCODER.decoder)"
    first, second = (
        next(unused_nodes).evaluate_expression(Module, expression)
        for expression in (read, f"np.errstate(divide='ignore')(lambda: ({read}))()")
    )
    assert first == second


def test_argument_may_have_a_cycle_and_change(unused_nodes: Iterator[Node]) -> None:
    node = next(unused_nodes)
    for expression in (
        "setattr(self, 'tree', Tree(1))",
        "double_tree(self.tree).key, object.__setattr__(self.tree, 'value', 1)",
        "object.__setattr__(self.tree, 'children', (self.tree,))",
    ):
        node.evaluate_expression(Module, expression)
    assert node.evaluate_expression(Module, "get_prior(self.tree).sum()") == 3


def test_result_may_refer_to_its_actor(unused_nodes: Iterator[Node]) -> None:
    node = next(unused_nodes)
    results = [
        *("self.handle_request", "lambda: self.weights", "self.weights.sum"),
        *("functools.partial(np.dot, self.weights)", "MappingProxyType(vars(self))"),
        "__import__('pandas').DataFrame(self.weights, copy=False)",
    ]
    node.evaluate_expression(Module, f"len(list(map(self.get_value, {results})))")
    assert node.evaluate_expression(Module, "self.weights.fill(2) or self.weights.sum()") == 6


def test_functions_with_one_name_get_different_numbers(unused_nodes: Iterator[Node]) -> None:
    expression = "{CODEBOOKS[0](1), CODEBOOKS[1](1), get_code(math.sin), get_code(cmath.sin)}"
    assert len(next(unused_nodes).evaluate_expression(Module, expression)) == 4


def test_cached_method_may_return_a_deep_chain(unused_nodes: Iterator[Node]) -> None:
    expression = "len(self.get_chain(list)), len(self.get_chain(tuple))"
    assert next(unused_nodes).evaluate_expression(Module, expression) == (1, 1)


def test_result_that_is_part_of_the_state_may_change(unused_nodes: Iterator[Node]) -> None:
    expression = "self.get_views(), self.get_weights(), self.weights.fill(2)"
    assert next(unused_nodes).evaluate_expression(Module, expression)[1].tolist() == [2, 2, 2]


def test_evicted_results_are_freed(unused_nodes: Iterator[Node]) -> None:
    node = next(unused_nodes)
    node.evaluate_expression(
        Module, "REFERENCES.extend(weakref.ref(get_kernel(key)) for key in range(200))"
    )
    expression = "__import__('gc').collect(), sum(get() is not None for get in REFERENCES)"
    assert node.evaluate_expression(Module, expression)[1] <= 20


def test_evicted_results_are_freed_within_a_turn(unused_nodes: Iterator[Node]) -> None:
    references = "[weakref.ref(get_kernel(key)) for key in range(200)]"
    expression = f"sum(get() is not None for get in {references})"
    assert next(unused_nodes).evaluate_expression(Module, expression) <= 30


def test_mutable_dataclass_is_not_a_constant(unused_nodes: Iterator[Node]) -> None:
    error = next(unused_nodes).wait_for_error(Module, "get_code(Neuron())")
    assert "get_code draws random numbers" in error


def test_equal_integer_and_float_get_the_same_numbers(unused_nodes: Iterator[Node]) -> None:
    first, second = (
        next(unused_nodes).evaluate_expression(Module, f"get_code(({key},))") for key in (1, 1.0)
    )
    assert first == second


def test_equal_numbers_of_any_type_get_the_same_numbers(unused_nodes: Iterator[Node]) -> None:
    first, second = (
        next(unused_nodes).evaluate_expression(Module, f"[get_code((key,)) for key in [{keys}]]")
        for keys in (
            "1, 2, 3, 0.5, 0.25, 0.75, math.inf, Fraction(1, 10), 0.1, 1j",
            "True, 2 + 0j, Decimal(3), Fraction(1, 2), Decimal('0.25'), np.longdouble(0.75), "
            "Decimal('inf'), Decimal('0.1'), Fraction(0.1), complex(-0.0, 1)",
        )
    )
    assert first == second
    assert len(set(first)) == len(first)


def test_overlapping_turns_share_one_value_of_a_property(unused_nodes: Iterator[Node]) -> None:
    node = next(unused_nodes)
    client = node.cluster.connect("images")
    addresses = [seqmail.Address(Module, node.find_key(Module, key)) for key in (0, 1000, 2000)]
    requests = [client.start_request(address, "id(ENCODER.images)") for address in addresses]
    assert len({request.wait() for request in requests}) == 1


def test_numbers_do_not_depend_on_the_order_of_imports(
    unused_nodes: Iterator[Node], tmp_path: Path
) -> None:
    (tmp_path / "world.py").write_text(
        f"import {Module.__module__} as model; WORLD = model.Encoder()"
    )
    (tmp_path / "agent.py").write_text("from world import WORLD")
    expression = f"sys.path.append({str(tmp_path)!r}) or __import__({{!r}}).WORLD.weight"
    first, second = (
        next(unused_nodes).evaluate_expression(Module, expression.format(name))
        for name in ("agent", "world")
    )
    assert first == second


def test_cached_recursion_has_the_depth_of_plain_python(unused_nodes: Iterator[Node]) -> None:
    # Later versions limit the calls through C, whatever the stack's size.
    depth = 15_000 if sys.version_info < (3, 12) else 400
    expression = f"sys.setrecursionlimit(10**6) or sum_draws({depth})"
    assert next(unused_nodes).evaluate_expression(Module, expression) > depth / 4


def test_lazy_parts_of_a_global_keep_their_identity() -> None:
    parts = "[ENCODER.activation, ENCODER.decoder]"
    with LocalCluster(app, 2) as cluster:
        client, address = cluster.connect(), seqmail.Address(Module, 0)
        client.request(address, f"setattr(self, 'parts', {parts})")
        cluster.restart_all()
        assert client.request(address, f"self.parts == {parts}")


@pytest.mark.parametrize(
    "expression",
    [
        "get_encoders(1)[0].weight",
        "get_encoders(1)[0].decoder.weight",
        "get_encoders(1)[0].sign",
        "list(map(build_evicted_encoder, range(100)))[50].weight",
        "self.get_value('[Adapter(self), *[Adapter(self.weights)] * 2]')[1].weight",
    ],
)
def test_random_property_of_a_cached_result_is_refused(
    unused_nodes: Iterator[Node], expression: str
) -> None:
    node = next(unused_nodes)
    seeded_weight = node.evaluate_expression(Module, "get_encoders(1)[0].seeded_weight")
    assert seeded_weight == np.random.default_rng(5).random()
    assert "Draw them where the instance is created" in node.wait_for_error(Module, expression)


@pytest.mark.parametrize(
    "call",
    [
        "self.get_value('Adapter(self)')",
        "self.get_value('Adapter(self.parts)')",
        "self.get_value('self.parts[0]')",
        "self.get_value('[Adapter(self)] * 2')[0].parts",
    ],
)
def test_cached_method_leaves_the_state_its_actors_stream(
    unused_nodes: Iterator[Node], call: str
) -> None:
    node = next(unused_nodes)
    node.evaluate_expression(Module, "setattr(self, 'parts', [Encoder()])")
    expression = f"bool({call}), np.random.seed(5), self.parts[0].weight"
    assert node.evaluate_expression(Module, expression)[2] == np.random.RandomState(5).rand()


def test_stored_result_may_be_a_deep_chain(unused_nodes: Iterator[Node]) -> None:
    node = next(unused_nodes)
    client, address = node.cluster.connect(), seqmail.Address(Module, node.find_key(Module))
    client.start_request(address, "setattr(self, 'tip', build_adapter_chain(400))")
    node.cluster.wait_until(
        lambda: client.read(address) or address in client.get_failures(), allow_failures=True
    )
    assert address not in client.get_failures()


def test_random_property_of_a_stored_result_is_refused_after_restarts() -> None:
    calls = [
        *("get_encoders(0)", "get_encoders(1)", "[get_encoders(2)[0].decoder]"),
        *("build_population(1500)", "build_unordered_population()", "build_ring(9, self)"),
    ]
    addresses = [seqmail.Address(Module, key) for key in range(len(calls))]
    with LocalCluster(app, 2) as cluster:
        client = cluster.connect()
        for address, call in zip(addresses, calls, strict=True):
            client.request(address, f"setattr(self, 'parts', list({call}))")
        cluster.restart_all()
        # The second load reads the state that a loaded actor has saved.
        for address in addresses:
            client.request(address, "self.parts.insert(0, None)")
        cluster.restart_all()
        for address in addresses:
            client.start_request(address, "self.parts[-1].weight")
        cluster.wait_until(lambda: len(client.get_failures()) == len(calls), allow_failures=True)
        for error in client.get_failures().values():
            assert "Encoder.weight draws random numbers" in error


MODEL = """
import functools, random, sys
import seqmail
from seqmail.testing import LocalCluster

app = seqmail.App("model")

get_offset = functools.cache(lambda key: random.random())

@functools.cache
def get_code(key):
    return random.random() + get_offset(Cell)

@app.actor(1)
class Cell:
    def __init__(self, key):
        pass

    def handle_request(self, context, reply_to, key):
        context.reply(reply_to, get_code(key))

@app.on_finish
def print_codes(run):
    print("codes", get_code(1), run.client.request(seqmail.Address(Cell, 0), 1))

app.finish_when(lambda run: True)

if __name__ == "__main__" and sys.argv[1:]:
    app.main()
elif __name__ == "__main__":
    with LocalCluster(app, 2) as cluster:
        print("codes", cluster.connect().request(seqmail.Address(Cell, 0), 1))
"""


CODEBOOK = "import functools, random; get_code = functools.cache(lambda key: random.random())"


@pytest.mark.parametrize("is_lazy", [False, True])
def test_hook_and_local_cluster_get_the_numbers_of_a_launch(tmp_path: Path, is_lazy: bool) -> None:
    caches = MODEL[MODEL.index("get_offset =") : MODEL.index("@app.actor")]
    lazy_import = "get_code = lambda key: __import__('codebook').get_code(key)\n"
    (tmp_path / "model.py").write_text(MODEL.replace(caches, lazy_import) if is_lazy else MODEL)
    (tmp_path / "codebook.py").write_text(CODEBOOK)
    codes = []
    for arguments in [], ["launch", "--run-dir", "run"]:
        command = [sys.executable, "model.py", *arguments]
        output = subprocess.check_output(command, cwd=tmp_path, text=True)
        codes += output.partition("codes")[2].splitlines()[0].split()
    assert codes == [codes[0]] * 3
