"""The files that a program reads, which a newcomer must find as the job did."""

from __future__ import annotations

import ctypes
import os
from typing import Iterable, Union

from . import _c
from .errors import check

Path = Union[str, bytes, "os.PathLike[str]"]


def declare_inputs(*paths: Path | Iterable[Path]) -> None:
    """Names files and folders that the program reads. Without arguments, it says that there are none. A job that can
    have newcomers needs this on every rank, or FERRY_INPUTS, before its first admit().

    It is not collective, and reads all of them. So call it before init(), and before reading them yourself."""
    names: list[bytes] = []
    for given in paths:
        names.extend(map(_c.path, [given] if isinstance(given, (str, bytes, os.PathLike)) else given))
    check(_c.lib.ferry_declare_inputs((ctypes.c_char_p * len(names))(*names), len(names)))
