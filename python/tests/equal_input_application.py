"""Sends input whose value is equal in each driver, and whose bytes are not."""

import functools
import os
import signal
import sys
from pathlib import Path
from typing import Any

import numpy as np
import scipy.spatial

import seqmail
from seqmail import Address, Context, ReplyTo, Run

app = seqmail.App("equal-input")
RECORD = np.dtype([("id", "i1"), ("weights", np.longdouble, (2,))], align=True)


class Label:
    """Its hash is its address."""

    def __init__(self, name: object) -> None:
        self.name, self.root = name, self
        self.neighbors: set[Label] = set()


class LabeledTree(scipy.spatial.KDTree):  # type: ignore[misc]
    def __getstate__(self) -> Any:
        return super().__getstate__(), vars(self)

    def __setstate__(self, state: Any) -> None:
        super().__setstate__(state[0])
        self.__dict__.update(state[1])


@app.actor(group=1)
class Sink:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: Any) -> None:
        pass

    def handle_request(self, context: Context, reply_to: ReplyTo, message: Any) -> None:
        context.reply(reply_to, None)


@app.actor(group=2, message=seqmail.Array(RECORD, (None,)))
class RecordSink(Sink):
    pass


def build_records(padding: int) -> Any:
    records = np.full(3 * RECORD.itemsize, padding, np.uint8).view(RECORD)
    records["id"], records["weights"] = 1, 0.5
    return records


def list_messages(driver_number: int) -> list[Any]:
    """The values are equal for every `driver_number`, and their pickles are not."""
    # Only the driver needs these slow imports.
    import networkx as nx
    import pandas as pd
    import scipy.stats

    row, records = [1.5], build_records(driver_number)
    labels = {Label(name) for name in sorted(range(50), reverse=driver_number > 0)}
    return [
        [row, row if driver_number else row.copy()],
        [labels, 1 << 70, "\udc80", bytearray(2), range(2), len],
        [records, records[0], records.view(np.recarray), np.ma.masked_array([1], [True])],
        scipy.spatial.KDTree(np.arange(600.0).reshape(200, 3)),
        scipy.stats.norm(0, 1),
        [pd.DataFrame({"name": ["a", "b"], "count": [1, 2]}), nx.path_graph(5), Address(Sink, 1)],
    ]


def build_cyclic_set(driver_number: int) -> set[Label]:
    """Its iteration starts at the label `driver_number`."""
    first, second = labels = {Label(None), Label(None)}
    first.name, second.name = driver_number, 1 - driver_number
    first.root, second.root = second, first
    return labels


def build_graph_set(graph: Any, driver_number: int, names: dict[int, int]) -> set[Label]:
    """Its iteration starts at the node `100 * driver_number`, modulo the number of nodes."""
    labels = {Label(None) for _ in graph}
    by_node = {(i + 100 * driver_number) % len(graph): label for i, label in enumerate(labels)}
    for node, label in by_node.items():
        label.name, label.neighbors = names.get(node), {by_node[other] for other in graph[node]}
    return labels


@app.on_start
def supply_input(run: Run) -> None:
    import networkx as nx

    driver_number = int(Path("started").exists())
    for message in list_messages(driver_number):
        run.send(Address(Sink, 0), message)
    run.send(Address(RecordSink, 0), build_records(driver_number))
    run.send(Address(RecordSink, 0), [(index, (0.5, 1.5)) for index in range(50)])
    if Path("cyclic").exists():
        run.send(Address(Sink, 0), build_cyclic_set(driver_number))
        grid = nx.convert_node_labels_to_integers(nx.grid_2d_graph(9, 9))
        if Path("rewired").exists():
            grid.remove_edge(40, 41)
        run.send(Address(Sink, 0), build_graph_set(grid, driver_number, {i: i for i in grid}))
        ring = nx.cycle_graph(200, nx.DiGraph)
        run.send(Address(Sink, 0), build_graph_set(ring, driver_number, {0: 0}))
        run.send(
            Address(Sink, 0), build_graph_set(nx.cycle_graph(9, nx.DiGraph), driver_number, {})
        )
    if Path("regular").exists():
        run.send(Address(Sink, 0), build_graph_set(nx.frucht_graph(), driver_number, {}))
    if Path("deep").exists():
        sys.setrecursionlimit(1_000_000)
        # These versions limit the calls through C, and so `pickle`, whatever the stack's size.
        depth = 1200 if (3, 12) <= sys.version_info < (3, 14) else 8000
        chain = functools.reduce(lambda tail, _: Label([tail]), range(depth), Label(0))
        run.send(Address(Sink, 0), chain)
    tree = LabeledTree(np.arange(600.0).reshape(200, 3))
    tree.label = Path("relabeled").exists()
    run.send(Address(Sink, 2), tree)
    run.wait_until(lambda: True)
    records = build_records(driver_number)
    records["weights"][2, 1] += Path("changed").exists()
    run.request(Address(Sink, 1), {Label(records)})
    if not driver_number:
        Path("started").touch()
        os.kill(os.getppid(), signal.SIGTERM)
        signal.pause()


@app.finish_when
def is_finished(run: Run) -> bool:
    return True


if __name__ == "__main__":
    app.main()
