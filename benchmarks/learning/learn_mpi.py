"""The model of `learning_model.py` on mpi4py, without fault tolerance.

    OMP_NUM_THREADS=1 mpiexec -n 4 python learn_mpi.py --modules 6000 --weight-bytes 4000
    OMP_NUM_THREADS=1 mpiexec -n 4 python learn_mpi.py --loop    # one Python call for each module

MPI polls while it waits, so measure CPU cost without a rate limit. Needs numpy and mpi4py.
"""

import argparse
import collections
import hashlib
import json
import resource
import time

import numpy as np
from mpi4py import MPI

from learning_model import (
    FAN_IN,
    REDUCTION_DELAY,
    REWIRING_PERIOD,
    SENSOR_COUNT,
    VOTE_LENGTH,
    compute_rate,
    create_weights,
    generate_frames,
    list_voters,
    update_block,
    update_each_module,
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser()
    parser.add_argument(
        "--modules", type=int, default=2000, help="a multiple of the number of ranks"
    )
    parser.add_argument("--weight-bytes", type=int, default=4000)
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--rate", type=float, default=float("inf"), help="steps a second")
    parser.add_argument("--learning-rate", type=float, default=0.2)
    parser.add_argument("--loop", action="store_true", help="update one module at a time")
    arguments = parser.parse_args()
    if arguments.modules <= FAN_IN:
        parser.error(f"--modules must exceed {FAN_IN}")
    return arguments


def run_benchmark() -> None:
    arguments, world = parse_arguments(), MPI.COMM_WORLD
    keys = np.split(np.arange(arguments.modules), world.size)[world.rank]
    weights = np.empty((len(keys), *create_weights(0, arguments.weight_bytes).shape), np.float32)
    for index, key in enumerate(keys):
        weights[index] = create_weights(key, arguments.weight_bytes)
    votes = np.zeros((len(keys), VOTE_LENGTH), np.float32)
    all_votes = np.empty((arguments.modules, VOTE_LENGTH), np.float32)
    frame = np.empty((SENSOR_COUNT, VOTE_LENGTH), np.float32)
    frames = generate_frames(arguments.steps)
    errors: collections.deque[int | None] = collections.deque([None] * REDUCTION_DELAY)
    update = update_each_module if arguments.loop else update_block
    first_step, origin = arguments.steps // 4, time.perf_counter()
    for step in range(arguments.steps):
        time.sleep(max(0, origin + step / arguments.rate - time.perf_counter()))
        if step == first_step:
            start, start_cpu = time.perf_counter(), time.process_time()
        if step % REWIRING_PERIOD == 0:
            voters = list_voters(keys, arguments.modules, step)
        if world.rank == 0:
            frame[:] = next(frames)
        world.Bcast(frame)
        world.Allgather(votes, all_votes)
        rate = compute_rate(arguments.learning_rate, errors.popleft(), arguments.modules)
        votes, error = update(weights, all_votes, voters, frame[keys % SENSOR_COUNT], rate)
        errors.append(world.allreduce(error))
    seconds, cpu = time.perf_counter() - start, world.allreduce(time.process_time() - start_cpu)
    resident_kib = world.allreduce(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss)
    if world.rank:
        world.Send(weights, 0)
        return
    digest = hashlib.sha256(weights.data)
    for rank in range(1, world.size):
        world.Recv(weights, rank)
        digest.update(weights.data)
    step_count = arguments.steps - first_step
    figures = {
        "system": "mpi-loop" if arguments.loop else "mpi-block",
        "modules": arguments.modules,
        "weight_bytes": arguments.weight_bytes,
        "steps_per_second": round(step_count / seconds, 2),
        "cores_used": round(cpu / seconds, 2),
        "cpu_us_per_module_step": round(cpu / step_count / arguments.modules * 1e6, 1),
        "votes_per_cpu_second": round(step_count * arguments.modules * FAN_IN / cpu),
        "peak_memory_mib": round(resident_kib / 1024),
        "digest": digest.hexdigest()[:16],
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    run_benchmark()
