"""A node that has stopped ends its process, whatever its threads do."""

import subprocess
import sys
from pathlib import Path

SCRIPT = """
import os, threading
import seqmail

def abort_at_finalization():
    threading.main_thread().join()
    os.abort()

threading.Thread(target=abort_at_finalization).start()
seqmail.App("model").main()
"""


def test_failed_node_exits_without_finalizing_the_interpreter(tmp_path: Path) -> None:
    (tmp_path / "model.py").write_text(SCRIPT)
    command = [sys.executable, "model.py", "node", "--cluster", "missing.toml", "--machine", "m0"]
    command += ["--address", "127.0.0.1:1", "--data-dir", "data"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert (result.returncode, "missing.toml" in result.stderr) == (1, True)
