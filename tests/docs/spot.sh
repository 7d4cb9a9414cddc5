# shellcheck shell=bash
# Runs docs/spot.md in a network namespace. All that it starts ends with it.
if [[ ${1-} != inside ]]; then
  isolated=(unshare --map-root-user --net --pid --fork --kill-child --mount-proc)
  "${isolated[@]}" true || exit 77
  exec "${isolated[@]}" bash -euxo pipefail "$0" inside
fi
set -E
trap 'tail -n 20 ./*.out' ERR
ip link set lo up
export PATH=$PWD/build/bin:$PATH PYTHONPATH=$PWD/build/python
await() { timeout 120 bash -c "until $1; do sleep 0.1; done"; }

# The program repeats its first step, which adds nothing, while the file `hold` is there.
sed -i 's/state\["step"\] += 1/print("working", flush=True); state["step"] += not is_held()/
  2a def is_held(): return ferry.survival.collective(ferry.allreduce, int(pathlib.Path("hold").exists()), "max")' steps.py

machines=()
boot() {
  local next=${#machines[@]}
  NOTICE=notice-$next SLURM_JOB_ID=$next SLURM_ARRAY_JOB_ID=7 SLURM_NODEID=0 SLURM_NNODES=1 bash "$script" &>"$next.out" &
  machines+=($!)
}
boot_newcomer() {
  boot
  await "grep -q working $((${#machines[@]} - 1)).out"
}

for script in machine.sh array.sh; do
  touch hold
  first=${#machines[@]}
  boot; boot; boot
  for old in 0 1 2; do await "grep -qs working $((first + old)).out"; done
  boot_newcomer
  for ((old = first; old < first + 3; ++old)); do
    if [[ $script == machine.sh ]]; then touch "notice-$old"; else kill -TERM "${machines[old]}"; fi
    wait "${machines[old]}" && status=0 || status=$?
    ((status == 143))
    if ((old < first + 2)); then boot_newcomer; fi
  done
  rm hold
  for machine in "${machines[@]:first+3}"; do wait "$machine"; done
  [[ $(<result) == $((48 * 48 * 190)) ]]
  bash "$script"
  rm result
done
