#!/bin/bash
# An MPI job with default settings runs on two machines. A relay between them changes the bytes of any put that it can
# see, and their checksums. The bytes that were put must be read.
# CONTROL=1 sets FERRY_ENCRYPT=on.
source "$(dirname "$0")/../support/scene.sh"
command -v mpirun.mpich >/dev/null || exit 77
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry_mpi.h>
#include <stdio.h>
#include <string.h>
int main(int argc, char** argv) {
  ferry_segment s;
  char bytes[1024];
  MPI_Init(&argc, &argv);
  memset(bytes, 'A', sizeof bytes);
  if (ferry_init_mpi(MPI_COMM_WORLD) || ferry_alloc(sizeof bytes, NULL, &s) ||
      (ferry_rank() == 0 && ferry_put((ferry_address){s, 1, 0}, bytes, sizeof bytes, NULL)) || ferry_barrier() ||
      ferry_get(bytes, (ferry_address){s, 1, 0}, 1, NULL))
    dprintf(1, "REFUSED: %s\n", ferry_last_error());
  else
    dprintf(1, "%s: A was put, and %c was read\n", *bytes == 'A' ? "RIGHT" : "WRONG", *bytes);
  ferry_finalize(), MPI_Finalize();
}
END
read -ra flags < <(pkg-config --cflags --libs ferry)
mpicc.mpich test.c "${flags[@]}" -o test || broken "the program does not compile"
cat >relay.py <<'END'
import ctypes, socket, struct, threading
xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
def checksum(data): return struct.pack("Q", xxh3(data, len(data)))
def change(data):  # A header ends with the payload's checksum and its own.
    at = data.find(b"A" * 1024)
    for start in range(at - 16):
        if checksum(data[start:at - 8]) == data[at - 8:at]:
            header = data[start:at - 16] + checksum(b"B" * 1024)
            return data[:start] + header + checksum(header) + b"B" * 1024 + data[at + 1024:]
    return data
def relay(source, sink):
    while data := source.recv(1 << 20): sink.sendall(change(data))
    sink.shutdown(socket.SHUT_WR)
server = socket.create_server(("", 8000))
print("listening", flush=True)
while True:
    near, far = server.accept()[0], socket.socket()
    print("relaying", flush=True)
    far.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
    far.connect_ex((socket.inet_ntoa(near.getsockopt(socket.SOL_IP, 80, 16)[4:8]), 7000))  # SO_ORIGINAL_DST
    for ends in (near, far), (far, near): threading.Thread(target=relay, args=ends).start()
END
machines 2
ip netns exec m1 nft 'table ip t {
  chain in { type nat hook prerouting priority -100; iifname eth0 tcp dport 7000 redirect to :8000; }
  chain out { type nat hook output priority -100; oifname eth0 tcp dport 7000 mark != 1 redirect to :8000; }; }' || exit 2
ip netns exec m1 python3 relay.py >log_relay 2>&1 &
await 10 'grep -qs listening log_relay' || broken "the relay did not start"
((CONTROL == 0)) || export FERRY_ENCRYPT=on
HOME=$PWD FERRY_RANKS_PER_NODE=1 FERRY_INTERFACE=eth0 FERRY_PORT=7000 timeout -s KILL 60 \
  mpirun.mpich -n 1 nsenter --net=/run/netns/m0 ./test : -n 1 nsenter --net=/run/netns/m1 ./test >log 2>&1 </dev/null
! grep -q ^WRONG log || fail "bytes that the relay changed were applied"
grep -q ^RIGHT log || fail "the job did not run"
grep -q relaying log_relay || broken "the job did not run through the relay"
