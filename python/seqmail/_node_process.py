"""The program of a `LocalCluster`'s nodes, which imports the application from its module.

Its arguments are a JSON description of where the application is, and a subcommand.
"""

import importlib
import importlib.machinery
import importlib.util
import json
import sys

from seqmail._app import App
from seqmail._errors import SeqmailError
from seqmail._main_module import get_import_name

_is_node_process = False


def build_command(app: App) -> list[str]:
    """Returns the command that runs the subcommands of `app` in another process."""
    if _is_node_process:
        raise SeqmailError(
            "a node has imported a module that starts a LocalCluster; start it only under "
            "`if __name__ == '__main__':` or in a test"
        )
    for module in filter(None, map(sys.modules.get, app._creator_names)):
        variables = [name for name, value in vars(module).items() if value is app]
        if variables and (module_name := get_import_name(module)):
            # A script need not be importable: its file name may have no suffix, or be shadowed.
            script_path = module.__file__ if module.__name__ == "__main__" else None
            location = [list(map(str, sys.path)), module_name, script_path, variables[0]]
            return [sys.executable, "-P", "-m", __name__, json.dumps(location)]
    raise SeqmailError(
        "the nodes cannot import this App; assign it to a global variable in a .py file, or pass "
        "the `command` of a script that calls its main()"
    )


def run_node_process() -> None:
    global _is_node_process
    _is_node_process = True
    sys.path[:], module_name, script_path, variable = json.loads(sys.argv.pop(1))
    if script_path is not None:
        loader = importlib.machinery.SourceFileLoader(module_name, script_path)
        spec = importlib.util.spec_from_loader(module_name, loader)
        assert spec is not None
        module = sys.modules[module_name] = importlib.util.module_from_spec(spec)
        loader.exec_module(module)
    getattr(importlib.import_module(module_name), variable).main()


if __name__ == "__main__":
    # The flag must be set in the module that others import, which this one is not.
    from seqmail import _node_process

    _node_process.run_node_process()
