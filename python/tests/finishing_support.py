"""Launches a test module as a program."""

import os
import subprocess
import sys
from pathlib import Path

import pandas as pd


def run_launch(
    program: str, directory: Path, mode: str, config: str = "", *arguments: str
) -> tuple[int, str]:
    (directory / "config.toml").write_text('limits.journal_segment_bytes = "1MiB"\n' + config)
    result = subprocess.run(
        [sys.executable, program, "launch", "--run-dir=run", "--config=config.toml", *arguments],
        cwd=directory,
        env={**os.environ, "FINISHING_MODE": mode},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=300,
    )
    return result.returncode, result.stdout


def read_counts(directory: Path, type_name: str) -> list[int]:
    states = pd.read_parquet(directory / f"run/results/export/states/{type_name}.parquet")
    return list(states["count"])
