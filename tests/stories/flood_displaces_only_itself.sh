#!/bin/bash
# At each TCP port of a job, one caller takes its time over the handshake, while another address opens more connections
# than the port keeps. The first must not be pushed out, and the job must end well.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >hold.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  if (ferry_init() || ferry_barrier()) return 2;
  fclose(fopen("started", "w"));
  while (access("go", F_OK) != 0) usleep(10000);
  return ferry_finalize();
}
END
cat >flood.py <<'END'
import select, socket, sys, time

def is_closed(call):
    poller = select.poll()
    poller.register(call, select.POLLRDHUP)
    return bool(poller.poll(0))

def greeted(port, source):
    call = socket.create_connection(("127.0.0.1", port), source_address=(source, 0))
    call.recv(1)
    return call

for port in map(int, sys.argv[1:]):
    while True:  # A try that takes so long that the handshake may be overdue proves nothing.
        began = time.monotonic()
        slow, flood = greeted(port, "127.0.0.8"), [greeted(port, "127.0.0.9")]
        while not is_closed(flood[0]):
            flood.append(greeted(port, "127.0.0.9"))
        if not is_closed(slow):
            break
        if time.monotonic() < began + 1:
            sys.exit(f"port {port} has pushed out the other address's caller, after {len(flood)} calls")
END
compile hold
(ulimit -n 512 && exec timeout 150 ferry run --nodes 2 -- ./hold) &>log </dev/null &
await 60 '[[ -e started ]]' || broken "the job does not start"
mapfile -t ports < <(ss -Hltn | awk '{ sub(/.*:/, "", $4); print $4 }')
((${#ports[@]} >= 3)) || broken "the agents and the log have no ports"
timeout 90 python3 flood.py "${ports[@]}" || fail "a flood displaces a handshake"
touch go
wait $! || fail "the job has not ended well"
