#!/bin/bash
# Two machines of four get SIGTERM and, just after each launcher has passed that on, SIGHUP, as from systemd. The launchers' messages go to
# pipes that are full for half a second. Both end their nodes at once, with the only copies of a word. (CONTROL=1: there is no SIGHUP.)
# Cause: a signal is timed when the launcher reads it, so a copy that finds it busy or paused for over 50 ms counts as a second warning.
# Fix: take and time signals in a thread that waits for nothing else. For a pause, count only the time in which that thread has run.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'kill -9 $(jobs -pr) 2>/dev/null; rm -rf "$dir"' EXIT
cat >keep.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
/* Every rank fences one word. Once the file `go` exists, the survivors read all the words. */
int main(void) {
  ferry_segment s;
  alarm(90);
  if (ferry_init() || ferry_alloc(4096, NULL, &s)) return 2;
  long word = 1000 + ferry_rank();
  if (ferry_put((ferry_address){s, ferry_rank(), 0}, &word, 8, NULL) || ferry_barrier()) return 2;
  puts("ready"), fflush(stdout);
  while (access("go", F_OK)) usleep(20000);
  ferry_status status = FERRY_OK;
  for (int rank = 0; rank < ferry_size() && status == FERRY_OK; ++rank) {
    while ((status = ferry_get(&word, (ferry_address){s, rank, 0}, 8, NULL)) == FERRY_ERR_UNREACHABLE) continue;
    if (status == FERRY_OK && word != 1000 + rank) return 1;
  }
  puts(status == FERRY_OK ? "all kept" : status == FERRY_ERR_LOST ? "some lost" : "unsure"), fflush(stdout);
  ferry_barrier();
  ferry_finalize();
}
C
cc keep.c $(pkg-config --cflags --libs ferry) -o keep || exit 2
cat >scene.py <<'P'
import atexit, contextlib, os, pathlib, signal, subprocess, time

def wait_for(condition, pause=.02):
    deadline = time.monotonic() + 20
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError
        time.sleep(pause)

def has_printed(machine, text):
    return text in pathlib.Path(f"out-{machine}").read_text()

def start(machine):
    command = f"ferry run --meet-in . --interface lo --job job --machines 4 --machine {machine} --survive -- ./keep"
    os.mkfifo(f"pipe-{machine}")
    pipe = os.open(f"pipe-{machine}", os.O_RDWR | os.O_NONBLOCK)
    launcher = subprocess.Popen(command.split(), stdout=open(f"out-{machine}", "w"), stderr=open(f"pipe-{machine}", "w"),
                                env=os.environ | {"FERRY_KEEPERS": "one", "FERRY_LOG": "warn", "FERRY_LEASE": "5s"})
    atexit.register(launcher.kill)
    return launcher, pipe

def warn(launcher, pipe):
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(pipe, b"\n")
    launcher.terminate()
    # The 50 ms begin just before its message about the warning.
    wait_for(lambda: "pipe_w" in pathlib.Path(f"/proc/{launcher.pid}/wchan").read_text(), .001)
    if not os.environ.get("CONTROL"):
        launcher.send_signal(signal.SIGHUP)

try:
    machines = [start(machine) for machine in range(4)]
    wait_for(lambda: all(has_printed(machine, "ready") for machine in range(4)))
    for machine in machines[1:3]:
        warn(*machine)
    time.sleep(.5)
    for _, pipe in machines[1:3]:
        os.read(pipe, 2**20)
    wait_for(lambda: all(launcher.poll() is not None for launcher, _ in machines[1:3]))
    pathlib.Path("go").touch()
    wait_for(lambda: any(has_printed(0, text) for text in ("all kept", "some lost")))
except OSError as error:
    print("set-up failed:", repr(error))
P
python3 scene.py
grep -qs 'all kept' out-0 && echo "RIGHT: both machines handed their memory over" && exit 0
grep -qs 'some lost' out-0 || exit 2
echo "DEFECT: a copy of the warning was read late and counted as a second one, and a fenced word is lost"
exit 1
