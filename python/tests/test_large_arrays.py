"""A save finds every change of a large array, of which it compares only the written pages."""

import ctypes
import mmap
import os
import random
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import seqmail
from seqmail import Address, Context
from seqmail.testing import StateRecorder

app = seqmail.App("large arrays")
BYTE_COUNT = 1 << 20


@app.actor(1)
class Holder:
    def __init__(self, key: int) -> None:
        self.array: Any = np.ones(BYTE_COUNT, np.uint8)

    def handle(self, context: Context, sender: Address, message: None) -> None:
        pass


def start_tracking(holder: Holder) -> StateRecorder[Holder]:
    recorder = StateRecorder(app, holder)
    for _ in range(4):
        recorder.save()
    return recorder


def assert_saved(recorder: StateRecorder[Holder], holder: Holder) -> None:
    recorder.save()
    assert np.array_equal(recorder.reload().array, holder.array)


def read_into_array(holder: Holder) -> None:
    with Path("/dev/zero").open("rb", buffering=0) as stream:
        assert stream.readinto(holder.array[500_000:510_000]) == 10_000


def write_on_thread(holder: Holder) -> None:
    thread = threading.Thread(target=holder.array[300_000:300_001].fill, args=(7,))
    thread.start()
    thread.join()


def discard_page(holder: Holder) -> None:
    address = (holder.array.ctypes.data + 500_000) // mmap.PAGESIZE * mmap.PAGESIZE
    arguments = ctypes.c_void_p(address), mmap.PAGESIZE, mmap.MADV_DONTNEED
    assert ctypes.CDLL(None).madvise(*arguments) == 0


def replace_array(holder: Holder) -> None:
    """The allocator is likely to return the same address."""
    del holder.array
    holder.array = np.zeros(BYTE_COUNT, np.uint8)


@pytest.mark.parametrize(
    "change",
    [
        lambda holder: holder.array.put([0, 500_000, BYTE_COUNT - 1], 7),
        lambda holder: holder.array[:: 8 * mmap.PAGESIZE].fill(7),
        lambda holder: holder.array.fill(7),
        lambda holder: holder.array.resize(2 * BYTE_COUNT, refcheck=False),
        read_into_array,
        write_on_thread,
        discard_page,
        replace_array,
    ],
)
def test_change_is_saved(change: Callable[[Holder], None]) -> None:
    recorder = start_tracking(holder := Holder(0))
    change(holder)
    assert_saved(recorder, holder)


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_write_of_another_process_to_shared_memory_is_saved() -> None:
    holder = Holder(0)
    holder.array = np.frombuffer(mmap.mmap(-1, BYTE_COUNT), np.uint8)
    recorder = start_tracking(holder)
    if (process_id := os.fork()) == 0:
        holder.array[500_000] = 7
        os._exit(0)
    os.waitpid(process_id, 0)
    assert holder.array[500_000] == 7
    assert_saved(recorder, holder)


@pytest.mark.parametrize("seed", range(20))
def test_actors_that_share_and_reuse_memory_save_every_change(seed: int) -> None:
    generator, holders = random.Random(seed), [Holder(key) for key in range(3)]
    recorders = list(map(start_tracking, holders))
    for _ in range(200):
        index = generator.randrange(len(holders))
        holder, choice = holders[index], generator.random()
        if choice < 0.03:
            holder.array = generator.choice(holders).array[generator.randrange(9000) :]
        elif choice < 0.06:
            replace_array(holder)
        elif choice < 0.5:
            holder.array[generator.randrange(len(holder.array))] ^= 1
        else:
            recorders[index].save()
    for recorder, holder in zip(recorders, holders, strict=True):
        assert_saved(recorder, holder)


def measure_resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE


def test_rewritten_array_has_no_copy_for_comparison() -> None:
    array_bytes, recorders = 8 * BYTE_COUNT, []
    initial_bytes = measure_resident_bytes()
    for key in range(32):
        recorders.append(StateRecorder(app, Holder(key)))
        recorders[-1].actor.array = np.ones(array_bytes, np.uint8)
        for _ in range(3):
            recorders[-1].actor.array += 1
            recorders[-1].save()
    # The array, and the recorder's saved state.
    assert (measure_resident_bytes() - initial_bytes) / (len(recorders) * array_bytes) < 2.7


@pytest.mark.parametrize("changes", ["AAA..", "A.A.A.", "AA.AA..", ".AAA-.", "AA+AA"])
def test_only_the_save_after_two_rewrites_records_unchanged_bytes(changes: str) -> None:
    holder = Holder(0)
    recorder = start_tracking(holder)
    for index, change in enumerate(changes):
        if change == "A":
            holder.array += 1
        elif change == ".":
            holder.array[5000] += 1
        else:
            holder.array = np.resize(holder.array, BYTE_COUNT + (100 if change == "+" else -100))
        is_whole = change == "A" or changes[:index].endswith("AA")
        assert (recorder.save() > BYTE_COUNT / 2) == is_whole, index
    assert np.array_equal(recorder.reload().array, holder.array)
