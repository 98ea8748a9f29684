"""The `seqmail` command: the subcommands for the vote mesh, its benchmark and a demo."""

import sys
from typing import NoReturn

from seqmail import _native
from seqmail._process import run_command


def main() -> NoReturn:
    # -P keeps a directory named seqmail in the working directory from hiding the package.
    command = (sys.executable, ["-P", "-m", "seqmail"])
    run_command(lambda: _native.run_vote_mesh(command, ["seqmail", *sys.argv[1:]]))


if __name__ == "__main__":
    main()
