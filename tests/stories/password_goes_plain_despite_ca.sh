#!/bin/bash
# A certificate, or another member's URL, asks for TLS, but one URL of --etcd lacks https://. That is refused, and etcd's
# password does not travel in plain text.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
openssl req -x509 -newkey ed25519 -nodes -keyout ca.key -out ca.crt -subj /O=ca &>/dev/null || exit 77
(umask 077 && head -c 32 /dev/urandom >secret && echo hunter2 >password)
python3 -c '
import socket, time
server = socket.create_server(("127.0.0.1", 2379))
with open("heard", "wb", 0) as heard:
    while caller := server.accept()[0]:
        time.sleep(0.2)
        heard.write(caller.recv(9999))
        caller.close()' &
await 30 '[[ -e heard ]]' || broken "nobody listens"
try() {
  ferry run --job job --machine 0 --machines 1 --start-timeout 2s --secret-file secret --etcd-user me \
    --etcd-password-file password --etcd "$@" -- true &>log </dev/null
  ! grep -q hunter2 heard || fail "the password has travelled in plain text"
  ((CONTROL)) || grep -q 'needs https://' log || fail "--etcd $* was not refused"
}
((CONTROL)) && try https://127.0.0.1:2379 --etcd-ca ca.crt && exit 0
try http://127.0.0.1:2379 --etcd-ca ca.crt
try HTTP://127.0.0.1:2379 --etcd-cert ca.crt --etcd-key ca.key
try 127.0.0.1:2379,https://127.0.0.2:2379
