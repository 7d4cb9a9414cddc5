# shellcheck shell=bash
# Scenes in which the machines of a job that may grow all run one command.
source "$(dirname "${BASH_SOURCE[0]}")/scene.sh"

place=(--meet-in /run/scene/folder)
program=(./steps)
launchers=()

# boot MACHINE RANGE [OPTION...]: its output goes to logMACHINE.
boot() {
  FERRY_LOG=info ip netns exec "m$1" ferry run --job job --machines "${@:2}" "${place[@]}" --interface eth0 --survive \
    -- "${program[@]}" &>>"/run/scene/log$1" </dev/null &
  launchers[$1]=$!
}

# boot_in_turn RANGE MACHINE...: before the job has begun, so that each gets the number of its machine.
boot_in_turn() {
  local machine
  for machine in "${@:2}"; do
    boot "$machine" "$1"
    says "this is machine" "$machine" || broken "machine $machine has no number"
  done
}

# says WORDS [MACHINE]: waits for them.
says() { await 90 "grep -qs -e '$1' log${2:-*}"; }

crash() { { kill -KILL "${launchers[$1]}" && wait "${launchers[$1]}"; } 2>/dev/null; }

# repaired MACHINE: waits until that machine finds that the job would outlive another crash.
repaired() {
  await 90 "ip netns exec m$1 ferry status 2>&1 | tee log-status | grep -q 'Outlives  *any'" ||
    fail "the job would not outlive another crash"
}

# finish MACHINE...: lets the program end, and demands that it has begun once, and ends well on those machines.
finish() {
  local machine
  touch stop
  for machine; do
    await 90 "[[ ! -e /proc/${launchers[machine]}/cwd ]]" || fail "machine $machine hangs"
    wait "${launchers[machine]}" || fail "machine $machine has exited with $?"
  done
  (($(cat log* | grep -c 'a job begins') == 1)) || fail "there were two jobs of one name"
}

# start_etcd DISK: the machines meet there from now on.
start_etcd() {
  local url=http://192.0.2.254:2379
  type etcd etcdctl &>/dev/null || exit 77
  ip address replace 192.0.2.254/24 dev hub
  [[ -e secret ]] || (umask 077 && head -c 32 /dev/urandom >secret)
  etcd --data-dir "$1" --listen-client-urls $url --advertise-client-urls $url &>/dev/null &
  etcd=$!
  place=(--etcd "$url" --secret-file secret)
  export ETCDCTL_API=3 ETCDCTL_ENDPOINTS=$url no_proxy=192.0.2.254 NO_PROXY=192.0.2.254 FERRY_OPEN_ETCD=on
}

crash_etcd() { { kill -KILL "$etcd" && wait "$etcd"; } 2>/dev/null; }
