"""measure.py FILE NAME COMMAND...: runs a test, ends as it did, and adds its cost to the file.

A line, there as in costs.tsv, is the name, the seconds, the CPU seconds and the most MiB, between tabs.
"""

import ctypes
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36


def resident(pid):
    """The bytes of the process and of its descendants. What they share counts for each."""
    process = Path("/proc", pid)
    try:
        children = [child for task in process.glob("task/*/children") for child in task.read_text().split()]
        pages = int((process / "statm").read_text().split()[1])
    except OSError:
        return 0
    return pages * os.sysconf("SC_PAGESIZE") + sum(map(resident, children))


def sample_memory(samples):
    while True:
        time.sleep(1)
        samples.append(resident(str(os.getpid())))


def main(file, name, *command):
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)  # So that a killed launcher's children count too.
    began, memory = time.monotonic(), [0]
    test = subprocess.Popen(command, close_fds=False)
    threading.Thread(target=sample_memory, args=[memory], daemon=True).start()
    while (ended := os.wait())[0] != test.pid:
        pass
    seconds, used = time.monotonic() - began, os.times()
    with open(file, "a") as costs:
        costs.write(f"{name}\t{seconds:.1f}\t{used.children_user + used.children_system:.1f}\t{max(memory) >> 20}\n")

    # To ctest a death by a signal is a failure, even of a test that is expected to fail or is judged by its output.
    if os.WIFSIGNALED(ended[1]):
        print(f"{command[0]}: {signal.strsignal(os.WTERMSIG(ended[1]))}", flush=True)
        os.kill(os.getpid(), signal.SIGKILL)
    return os.WEXITSTATUS(ended[1])


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
