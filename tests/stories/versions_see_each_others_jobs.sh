#!/bin/bash
# The words by which launchers of any two versions see each other's jobs never change (src/launcher/beacon.h). A launcher
# says them, and refuses a job that says no more than them. Released versions rely on all that is spelled out here.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
machines 2
compile steps
boot 0 1..2
says "a job begins" || broken "the job has not begun"
ip netns exec m1 python3 - <<'END' || fail "another version would not see this job"
import glob, ipaddress, json, socket
who, address, port = open(glob.glob("folder/.ferry-*/badge-job.0-[0-9]*")[0]).read().split()[:3]
words = socket.create_connection(("192.0.2.1", int(port))).makefile().read()
assert int(address) == int(ipaddress.ip_address("192.0.2.1")), address
assert words.startswith(who + "+"), words
call = json.load(open(glob.glob("folder/.ferry-*/job-job." + "?" * 16 + "/.call")[0]))
assert all(isinstance(call[key], str) for key in ("run", "shape", "proof", "refusal", "signature")), call
assert call["tickets"] == ["0-" + who[:16]] and call["decision"] and "protocol" in call["shape"], call
END
place_of_badges=$(echo folder/.ferry-*)
for text in first second; do
  echo $text >"$place_of_badges/badge-job.question"
  await 30 "[[ ! -e $place_of_badges/badge-job.question ]]" || fail "a version that reaches no beacon would begin a second job"
done
finish 0

ip netns exec m0 python3 - <<'END' &
import glob, ipaddress, json, os, pathlib, socket
os.chdir(glob.glob("folder/.ferry-*")[0])
name, run = "0123456789abcdef", "fedcba9876543210"
beacon = socket.create_server(("192.0.2.1", 7000))
os.mkdir(f"job-job.{run}")
call = dict(run=run, shape="(ferry 0, protocol 0)", proof="", tickets=["0-gone"], refusal="", decision={}, signature="")
pathlib.Path(f"job-job.{run}/.call").write_text(json.dumps(call))
pathlib.Path("badge-job.0-0").write_text(f"{name} {int(ipaddress.ip_address('192.0.2.1'))} 7000\n")
while True:
    with beacon.accept()[0] as caller:
        caller.send(f"{name}+".encode())
END
await 60 'grep -qs 7000 folder/.ferry-*/badge-job.0-0' || broken "the other version's job has not begun"
boot 1 1..2 --start-timeout 30s
wait "${launchers[1]}"
grep -q "disagree.*protocol 0" log1 || fail "the machine has not named the job's version"
