"""Signalling and disturbing processes."""

import ctypes
import os
import resource
import select
import signal
import socket
import struct
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

_libc = ctypes.CDLL(None, use_errno=True)
_SYS_PIDFD_GETFD = 438  # The same on every architecture.
_PTRACE_DETACH, _PTRACE_SEIZE, _PTRACE_INTERRUPT, _WAIT_FOR_THREADS = 17, 0x4206, 0x4207, 0x40000000


@contextmanager
def thread_stopped(thread: int):
    """Stops one thread as a debugger would, and lets the rest of its process run."""
    if any(_libc.ptrace(request, thread, None, None) != 0 for request in (_PTRACE_SEIZE, _PTRACE_INTERRUPT)):
        raise OSError(ctypes.get_errno(), "ptrace")
    os.waitpid(thread, _WAIT_FOR_THREADS)
    try:
        yield
    finally:
        if _libc.ptrace(_PTRACE_DETACH, thread, None, None) != 0:
            with suppress(ChildProcessError):  # It has died, and its process cannot end until it is collected.
                os.waitpid(thread, _WAIT_FOR_THREADS)


def _mean_packet_bytes(fd: int) -> float:
    with socket.socket(fileno=os.dup(fd)) as s:
        info = s.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 144)
    acked, received, packets_out, packets_in = struct.unpack_from("QQII", info, 120)
    return (acked + received) / max(1, packets_out + packets_in)


class Connection(NamedTuple):
    """Each end is an address and a port."""

    local: tuple
    peer: tuple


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

    def stopped(self) -> bool:
        with suppress(OSError):
            return Path(f"/proc/{self.pid}/stat").read_text().rpartition(") ")[2][0] == "T"
        return False

    def threads_named(self, word: str) -> list[int]:
        names = Path(f"/proc/{self.pid}/task").glob("*/comm")
        return sorted(int(name.parent.name) for name in names if word in name.read_text())

    def children_named(self, name: str) -> list["Process"]:
        children = []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with suppress(OSError):
                head, _, rest = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")
                if head.endswith(f"({name}") and int(rest.split()[1]) == self.pid:
                    children.append(Process(int(pid)))
        return children

    @contextmanager
    def without_descriptors(self):
        """It keeps those that it has, and can open no other."""
        limits = resource.prlimit(self.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(self.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        yield
        with suppress(ProcessLookupError):
            if self.alive():
                resource.prlimit(self.pid, resource.RLIMIT_NOFILE, limits)

    def connections(self) -> list[Connection]:
        return [connection for connection, _ in self._borrow_connections()]

    def reset_connections(self, wanted) -> int:
        """Aborts the TCP connections for which wanted(connection) is true. Needs no root."""
        nowhere = struct.pack("H14x", socket.AF_UNSPEC)
        return sum(_libc.connect(fd, nowhere, len(nowhere)) == 0 for c, fd in self._borrow_connections() if wanted(c))

    def reset_data_connections(self) -> int:
        """Aborts those whose packets were large on average, and so spares those that carry pings."""
        large = {connection for connection, fd in self._borrow_connections() if _mean_packet_bytes(fd) > 500}
        return self.reset_connections(large.__contains__)

    def _borrow_connections(self):
        """Yields each TCP connection, with a descriptor that lasts until the next."""
        with suppress(OSError):
            for name in os.listdir(f"/proc/{self.pid}/fd") if self.alive() else ():
                with suppress(OSError):
                    if os.readlink(f"/proc/{self.pid}/fd/{name}").startswith("socket:"):
                        with self._borrow(int(name)) as s:
                            if s.family in (socket.AF_INET, socket.AF_INET6) and s.type == socket.SOCK_STREAM:
                                yield Connection(s.getsockname(), s.getpeername()), s.fileno()  # Raises if unconnected.

    def _borrow(self, number: int) -> socket.socket:
        fd = _libc.syscall(_SYS_PIDFD_GETFD, self._fd, number, 0)
        if fd < 0:
            raise OSError(ctypes.get_errno(), "pidfd_getfd")
        try:
            return socket.socket(fileno=fd)
        except OSError:
            os.close(fd)
            raise
