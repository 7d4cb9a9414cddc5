"""One life of a machine, from its boot until its launcher ends or its power goes.

It has its own processes, /proc, /dev/shm, host name and boot id, so ferry takes it for a machine of its own. When its
first process ends, the kernel ends all the others.
"""

import os
import re
import signal
import subprocess
import uuid
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from .network import Namespace
from .processes import spawn, wait_until

_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
# The shell stays as process 1, to which signals mean something else, and which must collect orphans.
_BOOT = f"""
mount -t tmpfs shm /dev/shm && mount --bind "$0.boot" {_BOOT_ID} || exit
echo "$1" >/proc/sys/kernel/hostname && shift || exit
sh -c 'echo $$ >"$0.pid" && exec "$@"' "$0" "$@"
exit
"""


class Machine:
    def __init__(
        self,
        name: str,
        network: Namespace,
        command: Sequence[object],
        files: Path,
        env: Mapping[str, str],
        hosts_boot_id: bool,
    ) -> None:
        """Its log and its other files have names that begin with `files`."""
        self.network, self.log, self._env = network, Path(f"{files}.log"), env
        Path(f"{files}.boot").write_text(_BOOT_ID.read_text() if hosts_boot_id else f"{uuid.uuid4()}\n")
        self._pid_file = Path(f"{files}.pid")
        self._pid_file.touch()
        apart = ["unshare", "--pid", "--kill-child", "--mount-proc", "--uts"]
        self._outside = spawn([*network.enter, *apart, "sh", "-c", _BOOT, files, name, *command], self.log, env)
        self._proc: int | None = None  # Its /proc. Signals go through that, and so never reach a stranger.

    def await_boot(self) -> None:
        if not wait_until(lambda: self._pid_file.read_text() or self.status() is not None, 60, 0.005):
            raise RuntimeError(f"a machine did not boot: {self.log.read_text()}")
        if self.status() is None:  # So it has not been collected, and the number is still its own.
            with suppress(FileNotFoundError, ProcessLookupError):
                self._proc = os.open(f"/proc/{self._outside.pid}/root/proc", os.O_DIRECTORY)
                assert os.fstat(self._proc).st_dev != os.stat("/proc").st_dev

    def status(self) -> int | None:
        """The launcher's exit status, once nothing runs here."""
        return self._outside.poll()

    def inside(self, *command: object) -> list[str]:
        """The words that run a command here. Such a visitor is not among its processes."""
        spaces = f"/proc/{self._outside.pid}/ns"
        enter = [f"--pid={spaces}/pid_for_children", f"--mount={spaces}/mnt", f"--net={spaces}/net"]
        return ["nsenter", *enter, f"--uts={spaces}/uts", *map(str, command)]

    def ask(self, *command: object) -> str:
        """What the command prints here, or nothing if the machine is off."""
        if self.status() is not None:
            return ""
        words = self.inside("timeout", 60, *command)
        return subprocess.run(words, env=self._env, stdin=subprocess.DEVNULL, capture_output=True, text=True).stdout

    def _processes(self) -> Iterator[tuple[str, str]]:
        """Each one's number, and its status file."""
        for pid in filter(str.isdigit, os.listdir(self._proc) if self._proc is not None else ()):
            with suppress(OSError), open(os.open(f"{pid}/status", os.O_RDONLY, dir_fd=self._proc)) as file:
                status = file.read()
                if "\nPPid:\t0\n" not in status:
                    yield pid, status

    def _signal(self, pid: str, number: int) -> None:
        if self._proc is not None:
            with suppress(FileNotFoundError, ProcessLookupError):
                process = os.open(pid, os.O_DIRECTORY, dir_fd=self._proc)
                try:
                    signal.pidfd_send_signal(process, number)
                finally:
                    os.close(process)

    def warn(self) -> None:
        self._signal(self._pid_file.read_text().strip(), signal.SIGTERM)

    def freeze(self, frozen: bool) -> None:
        for pid, _ in self._processes():
            self._signal(pid, signal.SIGSTOP if frozen else signal.SIGCONT)

    def footprint(self) -> tuple[float, int]:
        """The MiB of private memory and the descriptors of all its processes."""
        kib = descriptors = 0
        for pid, status in self._processes():
            kib += sum(map(int, re.findall(r"RssAnon:\s*(\d+)", status)))
            with suppress(OSError):
                descriptors += len(os.listdir(f"/proc/self/fd/{self._proc}/{pid}/fd"))
        return kib / 1024, descriptors

    def kill(self) -> None:
        """Returns at once."""
        if self._proc is None:
            self._outside.kill()
        self._signal("1", signal.SIGKILL)

    def close(self) -> None:
        self.kill()
        self._outside.wait()
        if self._proc is not None:
            os.close(self._proc)
            self._proc = None
