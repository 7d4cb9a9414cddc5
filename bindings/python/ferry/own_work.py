"""Whether ranks may have work of their own, which nobody does for one that fails.

Survivors cannot tell whether a dead rank would have written. So a call that carries on through a death keeps silent
only if no rank has shown a sign of such work, or the program has said that it has none. A sign is anything by which
ranks can tell themselves apart, or any write that nobody would make again. journal/own-work.md has the reasoning.
"""

from __future__ import annotations

import contextlib
import os
import re
import site
import sys
import sysconfig
import threading
from typing import Sequence

from ._c import lib, open_pools
from .digests import digest
from .errors import RanksFailed, held

VOTES = 5
_IS_UNTOLD, _WAS_ASKED = 1, 2  # The bits of ferry_signs_and_news.
_ABSTAINS = -2**62
_HAS_NOTHING, _UNCOMPARED, _COMPARED = range(3)  # Of the variables and the host's name that the program asks for.
_ASKS_FOR_ITS_HOST = re.compile(rb"\b(gethostname|getfqdn|uname|platform\.node)\b")

_carries_on = _has_sign = False
_given = 0  # A digest of what the program can have learnt from outside. If ranks differ in that, it is a sign.
_surroundings = _HAS_NOTHING


def begin(carry_on: bool, has_communicator: bool) -> None:
    """For a new job. The library has checked the setting."""
    global _carries_on, _has_sign, _given, _surroundings
    is_set = os.environ.get("FERRY_CARRY_ON", "").strip() in ("on", "1")
    _carries_on, _has_sign = carry_on or is_set, has_communicator
    text = b"" if _carries_on else _text_of_the_program()
    named = sorted(os.environb.keys() & set(re.findall(rb"""["'](\w+)["']""", text)))
    host = os.uname().nodename if _ASKS_FOR_ITS_HOST.search(text) else ""
    _given = digest(ascii((sys.argv[1:], [(name, os.environb[name]) for name in named], host)))
    _surroundings = _UNCOMPARED if named or host else _HAS_NOTHING


def _text_of_the_program() -> bytes:
    """Its command, and the modules that it has imported, but for those that are installed."""
    installed = (os.path.dirname(__file__), sysconfig.get_path("stdlib"), site.getusersitepackages(),
                 *site.getsitepackages(), *filter(_has_distributions, sys.path))
    folders = tuple(os.path.join(os.path.abspath(folder), "") for folder in installed)
    texts = list(map(os.fsencode, sys.orig_argv))
    for name, module in list(sys.modules.items()):
        with contextlib.suppress(Exception):
            path = object.__getattribute__(module, "__dict__")["__file__"]  # A lazy module must stay unloaded.
            is_own = name == "__main__" or path.endswith(".py") and not os.path.abspath(path).startswith(folders)
            if is_own and os.path.isfile(path):
                with open(path, "rb") as source:
                    texts.append(source.read())
    return b"\n".join(texts)


def _has_distributions(folder: str) -> bool:
    """As `pip install --target` and a cluster's modules leave one. A project's own egg-info has no version."""
    try:
        return any(re.search(r"-\d.*\.(dist|egg)-info$|^EGG-INFO$", name) for name in os.listdir(folder))
    except (OSError, TypeError, ValueError):
        return False


def note_sign() -> None:
    global _has_sign
    _has_sign = True


def note_write() -> None:
    """What a task or one of the package's collectives writes is written again if its rank fails."""
    if (open_pools or not _has_sign) and held.warnings is None and not any(
            threading.current_thread() in pool._holders for pool in open_pools):
        note_sign()
        for pool in open_pools:
            pool._has_work_beside = True


def matters() -> bool:
    """Whether the program has not vouched that its answers are free of such work."""
    return not _carries_on


def _own_signs() -> tuple[bool, bool]:
    """Whether this rank knows of a sign, and of a death that the program has not been told of."""
    bits = lib.ferry_signs_and_news()
    has_sign = _has_sign or bits & _WAS_ASKED or "mpi4py.MPI" in sys.modules
    return bool(has_sign and not _carries_on), bool(bits & _IS_UNTOLD)


def votes() -> tuple[int, ...]:
    """For a round that takes the highest of each. Ranks may differ in all of them."""
    return *_own_signs(), _surroundings, *((_ABSTAINS, _ABSTAINS) if _carries_on else (_given, -_given))


def end_round(outcome: Sequence[int]) -> None:
    """Only a call's first round counts. A rank that has entered that has done its own work up to there."""
    global _surroundings
    has_sign, was_untold, surroundings, highest, negated_lowest = outcome
    is_untold, _surroundings = was_untold or _own_signs()[1], _COMPARED
    may_have_differed = is_untold and surroundings == _UNCOMPARED  # It has died before its first vote.
    if has_sign := has_sign or may_have_differed or highest not in (-negated_lowest, _ABSTAINS):
        note_sign()  # Whoever has shown it may die.
    if held.warnings is not None and RanksFailed not in held.warnings:
        held.warnings[RanksFailed] = has_sign and is_untold


def keep_silent() -> None:
    """For a call that tells in a way of its own, or not at all."""
    if held.warnings is not None:
        held.warnings[RanksFailed] = False


def before_telling_call() -> None:
    """The library's next collective reports what has been passed over, if that may matter."""
    if all(_own_signs()):
        lib.ferry_report_again()
