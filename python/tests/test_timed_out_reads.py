"""A node whose shards cannot commit holds a bounded amount for the reads that wait."""

import os
import re
from contextlib import ExitStack
from pathlib import Path

import pytest

import seqmail
from seqmail import Address, Context, ReplyTo
from seqmail.testing import LocalCluster

app = seqmail.App("timed-out-reads")
ACTOR_COUNT = 64
READER_COUNT = 30


@app.actor(1)
class Module:
    def __init__(self, key: int) -> None:
        self.weights = b""

    def handle_request(self, context: Context, reply_to: ReplyTo, byte_count: int) -> None:
        self.weights = os.urandom(byte_count)
        context.reply(reply_to, os.getpid())


def read_resident_mib(process_id: int) -> int:
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(re.findall(r"VmRSS:\s+(\d+)", status)[0]) >> 10


@pytest.mark.parametrize("is_closed", [False, True])
def test_timed_out_reads_do_not_accumulate(is_closed: bool) -> None:
    with LocalCluster(app, 2) as cluster, ExitStack() as readers:
        client = cluster.connect()
        process_ids = [client.request(Address(Module, key), 1 << 20) for key in range(ACTOR_COUNT)]
        survivor = cluster.find_machine(Address(Module, 0))
        client.read_many(Module, range(ACTOR_COUNT))
        cluster.kill(1 - survivor)
        sizes = []
        for _ in range(READER_COUNT):
            reader = readers.enter_context(seqmail.Client(cluster.cluster_file, app, timeout=0.3))
            with pytest.raises(seqmail.ClientTimeoutError):
                reader.read_many(Module, range(ACTOR_COUNT))
            if is_closed:
                reader.close()
            sizes.append(read_resident_mib(process_ids[0]))
    # Each of the later readers would add the node's half of the states.
    assert sizes[-1] - sizes[READER_COUNT // 2] < 2 * ACTOR_COUNT, sizes
