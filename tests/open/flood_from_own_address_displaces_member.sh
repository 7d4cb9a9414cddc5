#!/bin/bash
# At each TCP port of a job, one caller takes its time over the handshake, as a member does that is far away. Others at
# its address open more connections than the port keeps, and it is pushed out: only a proof in the first packet would tell
# them apart. With CONTROL=1 they have another address.
# A flood from about as many addresses as the port keeps callers does the same.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
cat >flood.py <<'END'
import select, socket, sys, time

def is_closed(call: socket.socket) -> bool:
    poller = select.poll()
    poller.register(call, select.POLLRDHUP)
    return bool(poller.poll(0))

def greeted(port: int, source: str) -> socket.socket:
    call = socket.create_connection(("127.0.0.1", port), source_address=(source, 0))
    call.recv(1)
    return call

for port in map(int, sys.argv[2:]):
    began = time.monotonic()
    slow, flood = greeted(port, "127.0.0.8"), [greeted(port, sys.argv[1])]
    while not is_closed(flood[0]):
        flood.append(greeted(port, sys.argv[1]))
    if is_closed(slow) and time.monotonic() < began + 1:  # Later, the handshake may be overdue.
        print(f"port {port} has pushed out the slow caller, after {len(flood)} calls")
END
compile steps
(ulimit -n 512 && exec ferry run --nodes 2 -- ./steps) &>log </dev/null &
says "a job begins" '' || broken "the job does not start"
mapfile -t ports < <(ss -Hltn | awk '{ sub(/.*:/, "", $4); print $4 }')
timeout 90 python3 flood.py "127.0.0.$((8 + CONTROL))" "${ports[@]}" &>log-flood || broken "there was no flood"
! grep -q 'pushed out' log-flood || fail "a flood displaces a handshake"
