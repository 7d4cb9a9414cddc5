#!/bin/sh
# Three machines run the job's etcd, and one is paused for 4 s. If it is the one that leads etcd, gets of its sealed memory
# wait for a second or more, although the mirror is healthy. They were not to wait for a lease when one of the two holders falls silent.
# Cause: a reader asks the mirror only while the view store vouches for its own node (may_trust_seals), and the pause stops etcd until it has a new leader.
# (CONTROL=1: only the node is paused, and its machine's member of etcd runs on.)
work=$(mktemp -d) && cd "$work" || exit 2
trap 'rm -rf "$work"' EXIT
cat >reader.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}
/* Each rank reads the sealed parts of all, and says which gets were slow. */
int main(void) {
  ferry_segment s;
  if (ferry_init() || ferry_alloc(4096, NULL, &s) || ferry_seal(s)) return 2;
  dprintf(1, "ready\n");
  for (long word, turn = 0;; usleep(10000)) {
    const double start = now();
    const ferry_status status = ferry_get(&word, (ferry_address){s, turn++ % ferry_size(), 0}, 8, NULL);
    if (status || now() - start > 0.1) dprintf(1, "slow %f %f\n", start, now() - start);
  }
}
C
cc -O2 reader.c $(pkg-config --cflags --libs ferry) -o reader || exit 2
cat >test.py <<'PY'
import json, os, shutil, signal, subprocess, sys, time, traceback
CONTROL = "CONTROL" in os.environ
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
def family(pid):
    children = [int(child) for task in os.listdir(f"/proc/{pid}/task") for child in text(f"/proc/{pid}/task/{task}/children").split()]
    return [pid] + [member for child in children for member in family(child)]

# ---- The story ----
make_machines(3)
launchers = [launch(m, 3, ["--meet-in", os.getcwd(), "--survive"], ["./reader"], FERRY_CACHE="0B") for m in range(3)]
if not until(lambda: all("ready" in text(f"log{m}") for m in range(3)), 30): give_up("the job did not start")
time.sleep(3)
machine = int(sys.argv[1])
victims = [pid for pid in family(launchers[machine].pid) if not CONTROL or os.getpgid(pid) in nodes_of(machine)]
began = time.monotonic()
for pid in victims: os.kill(pid, signal.SIGSTOP)
time.sleep(4)
for pid in victims: os.kill(pid, signal.SIGCONT)
time.sleep(1)
gets = [line.split() for m in range(3) if m != machine for line in text(f"log{m}").splitlines() if line.startswith("slow")]
longest = max([float(seconds) for _, start, seconds in gets if began < float(start) < began + 3], default=0.1)
finish(int(longest > 0.8), f"With machine {machine} paused, the others' sealed gets took up to {longest:.2f} s.")
PY
unshare -n true || exit 2
for machine in 0 1 2 0 1 2 0 1 2; do # Each time it is a new job, and any machine may lead its etcd.
  mkdir job && cp reader job && cd job || exit 2
  timeout 50 unshare --net --mount --pid --fork --mount-proc --kill-child sh -c "mount -t tmpfs shm /dev/shm && python3 ../test.py $machine"
  status=$?
  cd .. && rm -rf job
  [ $status -le 1 ] || exit 2
  [ $status = 0 ] || exit 1
done
