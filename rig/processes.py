"""Processes and folders that end with the process that made them, however that ends."""

import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path

# The second attempt is for files that dying processes were still making during the first.
_SWEEPER = 'read -r _; rm -rf -- "$0" || { sleep 1; rm -rf -- "$0"; }'


def spawn(command: Sequence[object], log: Path, env: Mapping[str, str] | None = None) -> subprocess.Popen[bytes]:
    """The process is killed when the calling thread ends."""
    with log.open("ab") as output:
        words = ["setpriv", "--pdeathsig", "KILL", *map(str, command)]
        return subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=output, stderr=output, env=env)


def wait_until(condition: Callable[[], object], seconds: float, every: float = 0.05) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(every)
    return True


@contextmanager
def scratch(parent: str) -> Iterator[Path]:
    """A private folder. Another process removes it when its pipe closes, so SIGKILL leaves nothing either."""
    folder = tempfile.mkdtemp(prefix="ferry-rig-", dir=parent)
    with subprocess.Popen(["sh", "-c", _SWEEPER, folder], stdin=subprocess.PIPE, start_new_session=True):
        yield Path(folder)
