# shellcheck shell=bash
# The scene of unheard_get.sh, on two machines that are cut off from each other and from their etcd.
# shellcheck source=tests/support/unheard_get.sh
source "$(dirname "${BASH_SOURCE[0]}")/unheard_get.sh"
# shellcheck source=tests/support/word_job.sh
source "$support/word_job.sh"

begin_with_blackout() {
  compile unheard_get
  machines 2
  start_etcd data
  disown "$etcd"
  for m in 0 1; do
    ip netns exec "m$m" timeout -s KILL 200 \
      ferry run --job job --machine "$m" --machines 2 "${store[@]}" --interface eth0 --survive -- ./unheard_get &>>log </dev/null &
  done
  await_tasks
  for m in 0 1; do ip link set "port$m" nomaster; done
  touch paused
}

end_blackout() { for m in 0 1; do ip link set "port$m" master hub; done; }
