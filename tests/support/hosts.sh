# shellcheck shell=bash
# Machines with their own names and processes, so that an operator's commands must ask the other launchers.

inits=()

# on MACHINE COMMAND...
on() { nsenter -t "${inits[$1]}" -p -u -m --wd="$PWD" "${@:2}"; }

# steps_on_hosts NAME...: starts steps.c as the job `job`, on a machine for each name.
steps_on_hosts() {
  local name machine=0
  compile steps
  for name; do
    unshare --pid --uts --mount --fork --mount-proc sh -c "hostname $name; touch up$machine; exec sleep 1000" &
    await 30 "[[ -e up$machine ]]" || broken "there is no machine $machine"
    inits[machine]=$(($(ps -o pid= --ppid $!)))
    on "$machine" ferry run --job job --machine "$machine" --machines $# --meet-in "$PWD" --interface lo --survive \
      --pid-file "pids$machine" -- ./steps >>log 2>&1 </dev/null &
    ((++machine))
  done
  await 60 'grep -qs "a job begins" log' || broken "the job did not start"
}
