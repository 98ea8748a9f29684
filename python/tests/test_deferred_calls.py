"""A handler or a hook whose call does not run its code is an error."""

import subprocess
import sys
from pathlib import Path

import pytest

import seqmail

MODEL = """
import seqmail

app = seqmail.App("deferred")

def wrap_function(function):
    return lambda *arguments: function(*arguments)

@app.actor(1)
class Counter:
    def __init__(self, key):
        pass

    @wrap_function
    def handle(self, context, sender, message): pass

@app.on_start
@wrap_function
def on_start(run):
    run.send(seqmail.Address(Counter, 0), 1)
    run.wait_until(condition)

def condition(): return True

@app.finish_when
@wrap_function
def finish_when(run): return True

@app.on_finish
@wrap_function
def on_finish(run): pass

app.main()
"""


@pytest.mark.parametrize("name", ["on_start", "on_continue", "finish_when", "on_finish"])
def test_async_hook_is_rejected_at_registration(name: str) -> None:
    async def run_hook(run: seqmail.Run) -> None:
        pass

    with pytest.raises(TypeError, match=f"{name} must run when it is called"):
        getattr(seqmail.App("deferred"), name)(run_hook)


@pytest.mark.parametrize(
    ("old_text", "new_text"),
    [
        ("def handle", "async def handle"),
        ("def condition", "async def condition"),
        ("def finish_when", "async def finish_when"),
        ("on_finish(run): pass", "on_finish(run): yield"),
    ],
)
def test_deferred_call_fails_the_launch(tmp_path: Path, old_text: str, new_text: str) -> None:
    (tmp_path / "model.py").write_text(MODEL.replace(old_text, new_text))
    (tmp_path / "config.toml").write_text('limits = {journal_segment_bytes = "1MiB"}')
    command = [sys.executable, "model.py", "launch", "--run-dir=run", "--config=config.toml"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    assert result.returncode != 0
    assert "must run when it is called" in result.stdout + result.stderr
