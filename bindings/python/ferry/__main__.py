"""`python3 -m ferry`, and the `ferry` command that pip installs: both run the program that came with this package."""

import os
import pathlib
import sys

from ._library import COMMAND


def main() -> None:
    os.execv(pathlib.Path(__file__).parent / COMMAND, ["ferry", *sys.argv[1:]])


if __name__ == "__main__":
    main()
