"""Starting, signalling and disturbing processes."""

import ctypes
import os
import select
import signal
import socket
import struct
import subprocess
import time
from contextlib import suppress
from pathlib import Path

_libc = ctypes.CDLL(None, use_errno=True)
_SYS_PIDFD_GETFD = 438  # The same on every architecture.


def spawn(command: list, log: Path, **options) -> subprocess.Popen:
    """The process is killed when this one ends, however it does."""
    with log.open("ab") as output:
        command = ["setpriv", "--pdeathsig", "KILL", *map(str, command)]
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, **options)


def wait_until(condition, seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


class Process:
    """Held by a pidfd, so a signal never reaches a stranger that inherited the number."""

    def __init__(self, pid: int):
        self.pid, self._fd = pid, None
        with suppress(OSError):
            self._fd = os.pidfd_open(pid)

    def __del__(self):
        if self._fd is not None:
            os.close(self._fd)

    def signal(self, number: int) -> bool:
        with suppress(ProcessLookupError):
            if self._fd is not None:
                signal.pidfd_send_signal(self._fd, number)
                return True
        return False

    def alive(self) -> bool:
        if self._fd is None:
            return False
        exited = select.poll()
        exited.register(self._fd, select.POLLIN)
        return not exited.poll(0)

    def reset_connections(self, wanted) -> int:
        """Aborts the TCP connections for which wanted() is true, by borrowing their descriptors. Needs no root."""
        count = 0
        with suppress(OSError):
            for name in os.listdir(f"/proc/{self.pid}/fd") if self.alive() else ():
                with suppress(OSError):
                    if os.readlink(f"/proc/{self.pid}/fd/{name}").startswith("socket:") and wanted():
                        count += self._reset(int(name))
        return count

    def _reset(self, number: int) -> bool:
        fd = _libc.syscall(_SYS_PIDFD_GETFD, self._fd, number, 0)
        if fd < 0:
            return False
        try:
            borrowed = socket.socket(fileno=fd)
        except OSError:
            os.close(fd)
            raise
        with borrowed:
            if borrowed.family not in (socket.AF_INET, socket.AF_INET6) or borrowed.type != socket.SOCK_STREAM:
                return False
            borrowed.getpeername()  # Raises unless it is connected.
            nowhere = struct.pack("H14x", socket.AF_UNSPEC)
            return _libc.connect(fd, nowhere, len(nowhere)) == 0
