"""Makes a Python process that a starting script has started record its files for that script.

`_startup_children` puts this directory on `PYTHONPATH`, so any version of Python may run this file.
"""

import importlib
import os
import sys

_DIRECTORY = os.path.dirname(__file__)  # noqa: PTH120


def _record_startup_files():  # type: ignore[no-untyped-def]  # noqa: ANN202
    import json
    import runpy
    from pathlib import Path

    process_id, log_path, directories = json.loads(os.environ["SEQMAIL_STARTUP_FILES"])
    # The script may have replaced its own process, or ended.
    if (
        process_id == os.getpid()
        or Path(log_path).resolve().name.split()[0] != "memfd:startup-files"
    ):
        return
    saved_code = runpy.run_path(str(Path(_DIRECTORY).with_name("_saved_code.py")))
    saved_code["load_package_module"]("_startup_files").record_child_files(log_path, *directories)


sys.path[:] = [entry for entry in sys.path if entry != _DIRECTORY]
# Python 2 clears the globals of a module without a reference.
_own_module = sys.modules.pop(__name__)
try:
    # The environment's own `sitecustomize`, which this file hides
    importlib.import_module(__name__)
except ImportError as error:
    if getattr(error, "name", __name__) != __name__:
        raise
finally:
    # The import needs an entry, and one with a file could count as the script's code.
    sys.modules.setdefault(__name__, type(sys)(__name__))
    # A launch has its own code.
    if (
        sys.version_info >= (3, 11)
        and "SEQMAIL_STARTUP_FILES" in os.environ
        and sys.argv[1:2] != ["launch"]
    ):
        _record_startup_files()  # type: ignore[no-untyped-call]
