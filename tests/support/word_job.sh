# shellcheck shell=bash
# A job of tests/lifetimes/word.c, with one rank on each of the `machines` of scene.sh. Machine M writes to logM.
# shellcheck source=tests/support/scene.sh
source "$(dirname "${BASH_SOURCE[0]}")/scene.sh"

etcd_url=http://192.0.2.254:2379
store=(--meet-in /run/scene/folder)
zones=() # By machine.
export ETCDCTL_API=3 ETCDCTL_ENDPOINTS=$etcd_url no_proxy='*' FERRY_OPEN_ETCD=on

# start_etcd DISK: on no machine of the job, which then uses it. Sets `etcd` to its process.
start_etcd() {
  type etcd etcdctl >/dev/null || exit 77
  [[ -e secret ]] || (umask 077 && head -c 32 /dev/urandom >secret && ip address add 192.0.2.254/24 dev hub)
  store=(--etcd "$etcd_url" --secret-file secret)
  etcd --data-dir "$1" --listen-client-urls "$etcd_url" --advertise-client-urls "$etcd_url" &>/dev/null &
  etcd=$!
  await 60 'etcdctl get key &>/dev/null' || broken "etcd did not start"
}

# slow_proxy PORT FAR_PORT: its answers come at once, until `delay SECONDS` says otherwise.
slow_proxy() { delay 0 && { python3 "$support/slow_proxy.py" "$@" 2>/dev/null & }; }
delay() { echo "$1" >next && mv next delay; }

kill_etcd() { kill -KILL "$etcd" && wait "$etcd"; } 2>/dev/null

# start_job MACHINES OWNER [OPTION...]: the rank OWNER has the word. Permissions bind the launchers too, and as on real
# machines, none sees another's processes.
start_job() {
  local m
  cp "$support/../lifetimes/word.c" . && compile word && touch go
  for ((m = 0; m < $1; ++m)); do
    {
      ip netns exec "m$m" unshare --pid --fork --mount-proc setpriv --bounding-set -dac_override,-dac_read_search \
        ferry run --job job --machine "$m" --machines "$1" --interface eth0 "${store[@]}" \
        ${zones[m]:+--zone "${zones[m]}"} "${@:3}" -- ./word "$2"
      echo "the launcher exits with $?"
    } &>"log$m" </dev/null &
  done
  for ((m = 0; m < $1; ++m)); do says 60 "$m" '^ready' || broken "the job did not start"; done
}

# says SECONDS MACHINE PATTERN
says() { await "$1" "grep -Eqs '$3' log$2"; }

# order RANK WORDS...
order() { echo "${*:2}" >"order-$1"; }

# insist RANK WORDS...: the same, and waits until the rank has taken the order.
insist() { order "$@" && await_order_taken "$1"; }
await_order_taken() { await 60 "[ ! -e order-$1 ]" || broken "rank $1 has not taken its order"; }

# signal_machine SIGNAL MACHINE
signal_machine() { ip netns pids "m$2" | xargs kill "-$1" 2>/dev/null; }

power_off() { ip link set "port$1" nomaster && signal_machine KILL "$1"; }

# on_machine MACHINE COMMAND...
on_machine() { nsenter -t "$(pgrep -of "^ferry run --job job --machine $1 ")" --net --pid --mount "${@:2}"; }

# Whether the job's log takes two more events.
appends() { on_machine 0 ferry drain job 1 --force --no-wait && on_machine 0 ferry drain job 1 --undo; }

# ends_well MACHINE...
ends_well() {
  local m
  for m; do order "$m" end; done
  for m; do says 60 "$m" 'has ended with FERRY_(OK|ERR_RANKS_FAILED)' && says 60 "$m" 'exits with' || return; done
}

# give_up NODE...: from machine 0, as soon as the job allows. The word is then lost there.
give_up() {
  local node
  for node; do
    for _ in {1..30}; do on_machine 0 ferry drain job "$node" --gone && break || sleep 1; done
    says 10 0 "node $node has been expelled" || broken "the order was not taken"
  done
  order 0 get
  says 30 0 'the get gave FERRY_ERR_LOST'
}
