#!/bin/bash
# K41. A stranger on the path between two nodes, who knows no secret, reads a put and changes its bytes. The fence and a
# later get give FERRY_OK. Breaks clusters.md: "Agents accept only those who prove that they know the secret".
# Cause: only the opening of a connection is signed, and the checksums of wire/frame.h have no key.
# Fix: a keyed checksum from the handshake's nonces, and encryption. With the argument `control`, the stranger only
# relays.
[ -n "$IN_NAMESPACE" ] || { unshare -n true || exit 2; IN_NAMESPACE=1 exec unshare -n "$0" "$@"; }
ip link set lo up || exit 2
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <string.h>
int main(void) {
  ferry_segment s;
  char bytes[1024];
  if (ferry_init() || ferry_alloc(sizeof bytes, NULL, &s)) return 2;
  memset(bytes, 'A', sizeof bytes);
  if ((ferry_rank() == 0 && ferry_put((ferry_address){s, 1, 0}, bytes, sizeof bytes, NULL)) || ferry_barrier())
    return 2;
  if (ferry_get(bytes, (ferry_address){s, 1, 0}, 1, NULL)) return 2;
  if (ferry_rank() == 1) dprintf(1, "%s: A was put, and %c was read\n", *bytes == 'A' ? "RIGHT" : "DEFECT", *bytes);
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
cat >relay.py <<'END'
import ctypes, socket, struct, sys, threading
xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
def checksum(data): return struct.pack("Q", xxh3(data, len(data)))
def forge(data):  # A header ends with the payload's checksum and its own.
    at = data.find(b"A" * 1024)
    for start in range(at - 16) if not sys.argv[1:] else ():
        if checksum(data[start:at - 8]) == data[at - 8:at]:
            header = data[start:at - 16] + checksum(b"B" * 1024)
            return data[:start] + header + checksum(header) + b"B" * 1024 + data[at + 1024:]
    return data
def relay(source, sink):
    while data := source.recv(1 << 20): sink.sendall(forge(data))
server = socket.create_server(("127.0.0.1", 6000))
open("listening", "w").close()
while True:
    near, far = server.accept()[0], socket.socket()
    far.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
    port, = struct.unpack("!2xH12x", near.getsockopt(socket.SOL_IP, 80, 16))  # SO_ORIGINAL_DST
    far.connect_ex(("127.0.0.1", port))
    for ends in (near, far), (far, near): threading.Thread(target=relay, args=ends).start()
END
nft 'table ip path { chain out { type nat hook output priority 0;
  tcp dport 7000-7001 mark != 1 redirect to :6000; }; }' || exit 2
timeout 28 python3 relay.py "$@" 2>log.relay &
timeout 10 sh -c 'until [ -e listening ]; do sleep 0.1; done'
timeout -s KILL 18 ferry run --nodes 2 --port 7000 -- ./test >log 2>&1
kill $!; wait
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
