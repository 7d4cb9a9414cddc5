#!/bin/sh
# A machine is paused and expelled, and the other goes on, and then ends. Then the etcd of --etcd is restored from a backup. The paused
# machine sees just what it would if the other had crashed as the pause began. So it must do as it would then: go on with its own copy.
# If etcd comes back with its own disk instead, it must find that it has been expelled, and read nothing.
work=$(mktemp -d) && cd "$work" || exit 2
trap 'rm -rf "$work"' EXIT
cat >stale.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
/* Rank 0 changes a word from 1 to 2 once the file go0 exists. Rank 1 reads it once go1 exists. */
int main(void) {
  ferry_segment s;
  if (ferry_init() || ferry_alloc(4096, NULL, &s)) return 2;
  const ferry_address at = {s, 0, 0};
  long word = 1;
  ferry_status status;
  if (ferry_put(at, &word, 8, NULL) || ferry_barrier()) return 2;
  puts("ready"), fflush(stdout);
  while (access(ferry_rank() == 0 ? "go0" : "go1", F_OK)) usleep(20000);
  if (ferry_rank() == 0) {
    word = 2, ferry_put(at, &word, 8, NULL);
    printf("rank 0 has put 2, and its barrier gave %s\n", ferry_status_name(ferry_barrier())), fflush(stdout);
    while (access("end", F_OK)) usleep(20000);
  } else {
    while ((status = ferry_get(&word, at, 8, NULL)) == FERRY_ERR_UNREACHABLE) continue;
    printf("rank 1 got %ld with %s\n", word, ferry_status_name(status)), fflush(stdout);
    printf("rank 1's barrier gave %s\n", ferry_status_name(ferry_barrier())), fflush(stdout);
  }
  ferry_finalize();
}
C
# shellcheck disable=SC2046
cc -O2 stale.c $(pkg-config --cflags --libs ferry) -o stale || exit 2
cat >test.py <<'PY'
import json, os, shutil, signal, subprocess, sys, time, traceback
DISK = sys.argv[1]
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
def launch(machine, machines, options, program, job="", **settings):  # Unless given, the PATH has no etcd.
    return start(inside(machine) + ["env", "PATH=/nowhere", *(f"{name}={value}" for name, value in settings.items()),
                                    shutil.which("ferry"), "run", "--job", f"job{job}", "--machine", str(machine), "--machines", str(machines),
                                    "--pid-file", f"pids{job}{machine}", *options, "--", *program], f"log{job}{machine}")
def start_etcd(folder):
    url = "http://10.9.0.254:2379"
    etcd = start(["etcd", "--data-dir", folder, "--listen-client-urls", url, "--advertise-client-urls", url], "etcd.log")
    if not until(lambda: "ready to serve" in text("etcd.log"), 30): give_up("etcd did not start")
    return etcd
with open(os.open("secret", os.O_CREAT | os.O_WRONLY, 0o600), "wb") as secret: secret.write(os.urandom(32))
WITH_ETCD = ["--etcd", "http://10.9.0.254:2379", "--secret-file", "secret"]

# ---- The story ----
make_machines(2)
etcd = start_etcd("disk")
launchers = [launch(m, 2, WITH_ETCD + ["--survive"], ["./stale"], FERRY_EXPEL="5s") for m in range(2)]
if not until(lambda: all("ready" in text(f"log{m}") for m in range(2)), 30): give_up("the job did not start")
time.sleep(1)
paused = nodes_of(1) + [launchers[1].pid]
for group in paused: send(group, signal.SIGSTOP)
send(etcd.pid, signal.SIGSTOP)
subprocess.run("cp -a --sparse=always disk backup".split(), check=True)
send(etcd.pid, signal.SIGCONT)
sh("ip link set v1 down")  # So that no news waits in the paused machine's sockets.
open("go0", "w").close()
if not until(lambda: "has put 2" in text("log0"), 30): give_up("rank 0 did not go on")
send(launchers[0].pid, signal.SIGKILL)
send(etcd.pid, signal.SIGKILL)
etcd.wait()
start_etcd(DISK)
time.sleep(1)
sh("ip link set v1 up")
for group in paused: send(group, signal.SIGCONT)
open("go1", "w").close()
until(lambda: "rank 1's barrier" in text("log1") or launchers[1].poll() is not None, 30)
print(text("log0") + text("log1"), end="")
if DISK == "disk": finish(int("with FERRY_ERR_EXPELLED" not in text("log1")), "Rank 1 was to learn of its expulsion.")
has_gone_on = "got 1 with FERRY_OK" in text("log1") and "rank 1's barrier gave FERRY_ERR_RANKS_FAILED" in text("log1")
finish(int(not has_gone_on), "Rank 1 was to go on with its own copy, and to learn that rank 0 has failed.")
PY
command -v etcd >/dev/null && unshare -n true || exit 77
for disk in disk backup; do
  mkdir "with-$disk" && cp stale "with-$disk" || exit 2
  (cd "with-$disk" && timeout 115 unshare -n python3 ../test.py $disk) || exit
done
