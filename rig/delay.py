"""Delay for a kernel without netem: lines that give back each frame after a while. delay.c carries them."""

import argparse
import os
import shutil
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from .processes import scratch, spawn, wait_until

LARGEST_MTU = 65521  # Of a tap device.


@dataclass(frozen=True)
class Delay:
    """Half of each is added in either direction."""

    round_trip_ms: float = 0
    jitter_ms: float = 0  # The most that chance adds to a round trip.

    def __bool__(self) -> bool:
        return bool(self.round_trip_ms or self.jitter_ms)

    def why_not(self) -> str | None:
        if self and not (shutil.which("cc") and os.access("/dev/net/tun", os.R_OK | os.W_OK)):
            return "delay needs cc and /dev/net/tun"
        return None


def milliseconds(text: str) -> float:
    if not 0 <= float(text) <= 10_000:
        raise ValueError
    return float(text)


def add_options(parser: argparse._ActionsContainer) -> None:
    for name, text in ("delay", "added to each round trip"), ("jitter", "and at random up to so much more, in order"):
        parser.add_argument(f"--{name}-ms", type=milliseconds, default=0, metavar="MS", help=f"{text} (0)")


def start_lines(enter: Sequence[str], count: int, delay: Delay, log: Path) -> subprocess.Popen[bytes]:
    """Returns once line0, line1 and so on exist in the namespace that those words enter. They end with the process.

    The program is compiled here, since the rig also runs builds and prefixes that do not have it.
    """
    with scratch("/tmp") as folder:
        program, source = folder / "rig-delay", Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-O2", "-pthread", source, "-o", program], check=True, capture_output=True, text=True)
        lines = spawn([*enter, program, count, round(delay.round_trip_ms * 500), round(delay.jitter_ms * 500)], log)
        show_last = [*enter, "ip", "link", "show", f"line{count - 1}"]

        def are_made() -> bool:
            return subprocess.run(show_last, capture_output=True).returncode == 0

        if not wait_until(lambda: lines.poll() is not None or are_made(), 60, 0.01) or lines.poll() is not None:
            raise RuntimeError(f"cannot delay the links: {log.read_text()}")
    return lines
