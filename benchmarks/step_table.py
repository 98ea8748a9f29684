#!/usr/bin/env python3
"""Shows where the time of a strict step goes, from logs of SEQMAIL_LOG=info,step_trace=trace."""

import argparse
import csv
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path
from statistics import mean, median

# The ends of a round's phases, in their order. The first is the wait for the round's input.
PHASES = ["input", "turns", "disk", "backup", "witness", "sending"]
# A record that is sealed later than this after the turns does not belong to them.
MAX_SEAL_DELAY_MS = 20
# Outputs with a shorter gap are one transmission.
MAX_OUTPUT_GAP_MS = 2

Row = dict[str, float]


def read_events(log: Path, clock_offset: float) -> dict[str, list[Row]]:
    """Returns the events of each kind, with their `time` in milliseconds of the common clock."""
    events: dict[str, list[Row]] = defaultdict(list)
    start_time = float("inf")
    for line in log.read_text().splitlines():
        prefix, separator, message = line.partition(" TRACE step_trace: ")
        if not separator:
            continue
        kind, *pairs = message.split()
        fields = dict(pair.split("=") for pair in pairs)
        if fields.pop("activity", "") == "Turns":
            continue
        event = {key: int(value) / (1 if key == "step" else 1000) for key, value in fields.items()}
        event["time"] = event.pop("end" if kind == "output" else "now")
        start_time = min(
            start_time, datetime.fromisoformat(prefix).timestamp() * 1e3 - event["time"]
        )
        events[kind].append(event)
    for event in (event for values in events.values() for event in values):
        event["time"] += start_time - clock_offset * 1e3
    return events


def reduce_step(starts: list[float], events: dict[str, list[Row]]) -> Row | None:
    """Returns when each phase ended, for the step whose rounds began at `starts`."""
    turns = next((it["time"] for it in events["activity"] if it["time"] > starts[-1]), None)
    if turns is None:
        return None
    commits = [
        it for it in events["commit"] if starts[0] <= it["seal"] <= turns + MAX_SEAL_DELAY_MS
    ]
    if not commits:
        return None
    disk = max(turns, *(it["seal"] + it["disk"] for it in commits))
    backup = max(disk, *(it["seal"] + it["backup"] for it in commits))
    sending = witness = max(backup, *(it["time"] for it in commits))
    for output in (it for it in events["output"] if it["time"] > witness):
        if output["time"] - output["micros"] > sending + MAX_OUTPUT_GAP_MS:
            break
        sending = output["time"]
    ends = dict(zip(PHASES, [starts[0], turns, disk, backup, witness, sending], strict=True))
    return {"rounds": len(starts), "records": len(commits), **ends}


def print_node_steps(log: Path, clock_offset: float) -> None:
    events = read_events(log, clock_offset)
    for commit in events["commit"]:
        commit["seal"] = commit["time"] - max(commit["disk"], commit["backup"]) - commit["witness"]
    starts = defaultdict(list)
    for event in events["round"]:
        starts[event["step"]].append(event["time"])
    print("step,rounds,records", *PHASES, sep=",")
    for step, times in sorted(starts.items()):
        if row := reduce_step(times, events):
            print(int(step), *(round(value, 1) for value in row.values()), sep=",")


def measure_phases(row: Row, start: float, end: float) -> list[float]:
    """Returns the time of each phase between `start` and `end`, and then the remainder."""
    ends = [start, *(min(row[phase], end) for phase in PHASES), end]
    return [ends[index + 1] - ends[index] for index in range(len(PHASES) + 1)]


def print_table(files: list[Path], skipped_share: float) -> None:
    steps: dict[float, dict[Path, Row]] = defaultdict(dict)
    for file in files:
        for fields in csv.DictReader(file.read_text().splitlines()):
            steps[float(fields["step"])][file] = {key: float(it) for key, it in fields.items()}
    numbers = sorted(steps)[int(len(steps) * skipped_share) : -2]
    starts = {number: min(row["input"] for row in steps[number].values()) for number in steps}
    quantiles: dict[str, list[list[float]]] = defaultdict(list)
    shares, last_shares = [], []
    causes: Counter[str] = Counter()
    last_nodes: Counter[Path] = Counter()
    for number in numbers:
        rows, start = steps[number], starts[number]
        for phase in PHASES:
            ends = sorted(row[phase] - start for row in rows.values())
            quantiles[phase].append([median(ends), ends[len(ends) * 9 // 10], ends[-1]])
        tail_start = start + quantiles["sending"][-1][1]
        shares += [measure_phases(row, start, tail_start) for row in rows.values()]
        durations = {it: measure_phases(row, start, row["sending"]) for it, row in rows.items()}
        last = max(rows, key=lambda file: rows[file]["sending"])
        typical = [median(column) for column in zip(*durations.values(), strict=True)]
        excess = [durations[last][index] - typical[index] for index in range(len(PHASES))]
        causes[PHASES[excess.index(max(excess))]] += 1
        last_nodes[last] += 1
        last_shares.append(durations[last])
    length = (starts[numbers[-1]] - starts[numbers[0]]) / (numbers[-1] - numbers[0])
    print(f"{len(numbers)} steps of {length:.0f} ms. Means in ms, from a step's first turn.\n")
    print("| Phase | Half done | 90% | Last | Time up to the 90% | Time of the last | Its cause |")
    print("|-|-:|-:|-:|-:|-:|-:|")
    for index, phase in enumerate(PHASES):
        cells = [mean(column) for column in zip(*quantiles[phase], strict=True)]
        cells += [mean(row[index] for row in rows) for rows in (shares, last_shares)]
        cause = f"{causes[phase] / len(numbers):.0%}"
        print("|", " | ".join([phase, *(f"{cell:.0f}" for cell in cells), cause]), "|")
    print(f"| done | | | | {mean(row[-1] for row in shares):.0f} | | |\n")
    print(f"{len(last_nodes)} nodes were last, most often:")
    for file, count in last_nodes.most_common(8):
        print(f"{count:5} {file}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    reduce = commands.add_parser("reduce", help="print one node's steps as CSV")
    reduce.add_argument("log", type=Path)
    reduce.add_argument("--clock-offset", type=float, default=0, help="seconds that it is ahead")
    table = commands.add_parser("table", help="print the table for all nodes' CSV files")
    table.add_argument("files", type=Path, nargs="+")
    table.add_argument("--skip", type=float, default=0.3, help="the share of steps that warm up")
    arguments = parser.parse_args()
    if arguments.command == "reduce":
        print_node_steps(arguments.log, arguments.clock_offset)
    else:
        print_table(arguments.files, arguments.skip)


if __name__ == "__main__":
    main()
