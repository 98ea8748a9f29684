"""The program of a `LocalCluster`'s nodes, which imports the application from its module.

Its arguments are a JSON description of where the application is, and a subcommand.
"""

import importlib
import importlib.machinery
import importlib.util
import json
import sys
from pathlib import Path
from typing import Any

from seqmail._app import App
from seqmail._cache_keys import script_names
from seqmail._errors import SeqmailError
from seqmail._main_module import get_import_name
from seqmail._process import fix_hash_seed

_is_node_process = False


def build_command(app: App) -> list[str]:
    """Returns the command that runs the subcommands of `app` in another process."""
    if _is_node_process:
        raise SeqmailError(
            "a node has imported a module that starts a LocalCluster; start it only under "
            "`if __name__ == '__main__':` or in a test"
        )
    for holder in filter(None, map(sys.modules.get, app._creator_names)):
        variables = [name for name, value in vars(holder).items() if value is app]
        if variables and (holder_name := get_import_name(holder)):
            classes = [actor_type.actor_class for actor_type in app._types]
            modules = [holder, *(sys.modules[actor_class.__module__] for actor_class in classes)]
            # A script need not be importable: its file name may have no suffix, or be shadowed.
            script_paths = {
                name: module.__file__ if module.__name__ == "__main__" else None
                for module in modules
                if (name := get_import_name(module))
            }
            location = [list(map(str, sys.path)), script_paths, holder_name, variables[0]]
            return [sys.executable, "-P", "-m", __name__, json.dumps(location)]
    raise SeqmailError(
        "the nodes cannot import this App; assign it to a global variable in a .py file, or pass "
        "the `command` of a script that calls its main()"
    )


def run_node_process() -> None:
    global _is_node_process
    _is_node_process = True
    sys.path[:], script_paths, holder_name, variable = json.loads(sys.argv.pop(1))
    # Before the application's imports, which a new process would repeat.
    fix_hash_seed(sys.argv[1:])
    for name, script_path in script_paths.items():
        if script_path is None or name in sys.modules:
            importlib.import_module(name)
        else:
            _import_script(name, script_path)
    holder: Any = sys.modules[holder_name]
    if f"{variable}.main()".encode() in Path(holder.__file__).read_bytes():
        script_names.add(holder_name)
    getattr(holder, variable).main()


def _import_script(name: str, path: str) -> None:
    loader = importlib.machinery.SourceFileLoader(name, path)
    spec = importlib.util.spec_from_loader(name, loader)
    assert spec is not None
    sys.modules[name] = importlib.util.module_from_spec(spec)
    loader.exec_module(sys.modules[name])


if __name__ == "__main__":
    # The flag must be set in the module that others import, which this one is not.
    from seqmail import _node_process

    _node_process.run_node_process()
