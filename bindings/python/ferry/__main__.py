"""`python3 -m ferry`, and the commands that pip installs: they run the programs that came with this package."""

import os
import pathlib
import sys

from ._library import COMMAND


def main() -> None:
    os.execv(pathlib.Path(__file__).parent / COMMAND, ["ferry", *sys.argv[1:]])


def halcyon() -> None:
    os.execv((pathlib.Path(__file__).parent / COMMAND).with_name("halcyon"), ["halcyon", *sys.argv[1:]])


if __name__ == "__main__":
    main()
