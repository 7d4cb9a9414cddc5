#!/bin/bash
# A job is given --etcd "A, B, C", with blanks after the commas. It uses all three members, so it ends though A has
# crashed. A URL that could never work is refused.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
type etcd &>/dev/null || exit 77
export FERRY_OPEN_ETCD=on
compile steps
(umask 077 && head -c 32 /dev/urandom >secret)
for i in 3 2 1; do
  etcd --name "e$i" --data-dir "disk$i" --{listen,advertise}-client-urls="http://127.0.0.$i:2379" \
    --{listen,initial-advertise}-peer-urls="http://127.0.0.$i:2380" \
    --initial-cluster e1=http://127.0.0.1:2380,e2=http://127.0.0.2:2380,e3=http://127.0.0.3:2380 &>/dev/null &
done
first=$!
urls="http://127.0.0.1:2379, http://127.0.0.2:2379, http://127.0.0.3:2379"
((CONTROL)) && urls=${urls// /}
{
  ferry run --job job --machine 0 --machines 1 --nodes 2 --etcd "$urls" --secret-file secret --interface lo --survive -- ./steps
  echo $? >ended
} &>log </dev/null &
await 30 '[[ -s ended ]] || grep -qs "a job begins" log' || broken "the job did not start"
[[ -s ended ]] && broken "the job did not start"
{ kill -KILL $first && wait $first; } 2>/dev/null
touch stop
await 25 '[[ -e ended ]]' || fail "the job waits for one dead member of three"
for url in htp://127.0.0.3:2379 http:/127.0.0.3:2379 127.0.0.3:237900 "127.0.0.3:2379 127.0.0.4:2379" http://; do
  ferry status --etcd "http://127.0.0.2:2379,$url" &>log-status
  grep -q 'takes URLs like' log-status || fail "$url was not refused"
done
