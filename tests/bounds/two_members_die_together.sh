#!/bin/sh
# Of four machines, three run the job's etcd. Two of those lose power at the same moment, so etcd has no majority. The others cannot
# tell that from being cut off while those two go on. So they must wait and say why, beyond twice FERRY_EXPEL, and decide nothing.
work=$(mktemp -d) && cd "$work" || exit 2
trap 'rm -rf "$work"' EXIT
cat >keep.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
/* Every rank fences one word. Once the file `go` exists, the survivors read all the words. */
int main(void) {
  ferry_segment s;
  if (ferry_init() || ferry_alloc(4096, NULL, &s)) return 2;
  const int me = ferry_rank();
  long word = 1000 + me;
  if (ferry_put((ferry_address){s, me, 0}, &word, 8, NULL) || ferry_barrier()) return 2;
  printf("rank %d ready\n", me), fflush(stdout);
  while (access("go", F_OK)) usleep(20000);
  ferry_status status;
  while ((status = ferry_barrier()) == FERRY_ERR_TIMEOUT) continue;
  if (status == FERRY_ERR_EXPELLED) return printf("rank %d is expelled\n", me), 0;
  for (int rank = 0; rank < ferry_size(); ++rank) {
    while ((status = ferry_get(&word, (ferry_address){s, rank, 0}, 8, NULL)) == FERRY_ERR_UNREACHABLE) continue;
    if (status == FERRY_ERR_EXPELLED) return printf("rank %d is expelled\n", me), 0;
    if (status == FERRY_ERR_LOST) printf("rank %d: the word of rank %d is lost\n", me, rank);
    else if (word != 1000 + rank) printf("rank %d: the word of rank %d is wrong\n", me, rank);
  }
  printf("rank %d has read all\n", me), fflush(stdout);
  ferry_finalize();
}
C
# shellcheck disable=SC2046  # Each flag is a word.
cc -O2 keep.c $(pkg-config --cflags --libs ferry) -o keep || exit 2
cat >test.py <<'PY'
import json, os, shutil, signal, subprocess, sys, time, traceback
groups = []
def text(name): return open(name).read() if os.path.exists(name) else ""
def nodes_of(name): return [node["group"] for node in json.loads(text(f"pids{name}") or '{"nodes": []}')["nodes"]]
def send(group, number):
    try: os.killpg(group, number)
    except ProcessLookupError: pass
def finish(status, verdict):
    for group in groups: send(group, signal.SIGKILL)  # A launcher's janitor then ends its nodes.
    time.sleep(1)
    print(verdict, flush=True)
    os._exit(status)
def give_up(why): finish(2, f"The set-up failed: {why}")
sys.excepthook = lambda *error: give_up("".join(traceback.format_exception(*error)))
signal.signal(signal.SIGTERM, lambda *_: give_up("out of time"))
def start(command, log=os.devnull):
    out = open(log, "w")
    process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=out, stderr=out, start_new_session=True)
    groups.append(process.pid)
    return process
def until(condition, seconds):
    end = time.time() + seconds
    while not condition() and time.time() < end: time.sleep(0.05)
    return condition()
holders = {}
def inside(machine): return [] if machine is None else ["nsenter", "-t", str(holders[machine].pid), "-n"]
def sh(command, machine=None):
    if subprocess.run(inside(machine) + ["sh", "-ec", command]).returncode: give_up(command)
def address(machine): return f"10.9.0.{machine + 1}"
def make_machines(count):  # Network namespaces on one bridge, which has 10.9.0.254.
    sh("ip link set lo up; ip link add br0 type bridge; ip addr add 10.9.0.254/24 dev br0; ip link set br0 up")
    for m in range(count):
        holders[m] = start(["unshare", "-n", "sleep", "120"])
        until(lambda: os.readlink(f"/proc/{holders[m].pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
        sh(f"ip link add v{m} type veth peer name eth0 netns {holders[m].pid}; ip link set v{m} master br0 up")
        sh(f"ip link set lo up; ip addr add {address(m)}/24 dev eth0; ip link set eth0 up; ip route add default via 10.9.0.254", m)
def launch(machine, machines, options, program, job="", **settings):
    return start(inside(machine) + ["env", *(f"{name}={value}" for name, value in settings.items()),
                                    shutil.which("ferry"), "run", "--job", f"job{job}", "--machine", str(machine), "--machines", str(machines),
                                    "--pid-file", f"pids{job}{machine}", *options, "--", *program], f"log{job}{machine}")
def crash(machine, launcher):  # As a loss of power: nobody is told.
    sh(f"ip link set v{machine} down")
    for group in nodes_of(machine) + [launcher.pid]: send(group, signal.SIGKILL)

# ---- The story ----
make_machines(4)
launchers = [launch(m, 4, ["--meet-in", os.getcwd(), "--survive"], ["./keep"], FERRY_EXPEL="4s") for m in range(4)]
if not until(lambda: all("ready" in text(f"log{m}") for m in range(4)), 30): give_up("the job did not start")
crash(0, launchers[0])
crash(2, launchers[2])
open("go", "w").close()
has_said_why = until(lambda: all("no member of etcd answers" in text(f"log{m}") for m in (1, 3)), 40)
said = lambda: text("log1") + text("log3")
has_decided = until(lambda: any(words in said() for words in ("has read all", "the word of", "expelled")), 12)
is_waiting = launchers[1].poll() is None and launchers[3].poll() is None
finish(0 if has_said_why and is_waiting and not has_decided else 1, said())
PY
command -v etcd && unshare -n true || exit 77
timeout 115 unshare -n python3 test.py
