# Runs docs/clusters.md in a network namespace that has the page's addresses. All that it starts ends with it.
if [[ ${1-} != inside ]]; then
  isolated=(unshare --map-root-user --net --pid --fork --kill-child --mount-proc)
  "${isolated[@]}" true || exit 77
  exec "${isolated[@]}" bash -euxo pipefail "$0" inside
fi
ip link set lo up
for host in 1 2 3; do ip address add 10.0.0.$host/32 dev lo; done

mkdir bin
PATH=$PWD/bin:$PWD/build/bin:$PATH
printf '#!/bin/sh\nexec %s --mib-per-rank 0.25 --tasks 256\n' "$PWD/build/bin/halcyon" >bin/halcyon
chmod +x bin/halcyon
source blocks.sh

# Each member gets its own name and address, as the page says.
names=(- a b c)
for host in 1 2 3; do
  sed "s/--name a/--name ${names[host]}/; s|/var/tmp/etcd|etcd$host|; /-urls/s/10.0.0.1/10.0.0.$host/g" etcd.sh |
    ETCD_UNSUPPORTED_ARCH=$(dpkg --print-architecture) bash &>"etcd$host.log" &
done
timeout 60 sh -c 'until etcdctl --endpoints http://10.0.0.1:2379 endpoint health; do sleep 0.1; done'
bash -e protect.sh

# on_each COUNT COMMAND...: runs the command that many times at once, with a number from 0 in $machine.
on_each() {
  local pids=() pid
  for ((machine = 0; machine < $1; ++machine)); do
    "${@:2}" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
}

by_hand() { bash -c "$(sed "s/--machine 0/--machine $machine/" "$1")"; }
for script in machine.sh with-etcd.sh; do
  on_each 4 by_hand $script >by-hand.out
  grep verified=yes by-hand.out
done

bash one-computer.sh | grep verified=yes

# Imitations, which give four tasks the variables that the real ones do.
task_of_pbs() { PBS_NODENUM=$machine PBS_VNODENUM=$machine PBS_TASKNUM=$((machine + 2)) bash -c "$1"; }
task_of_flux() { FLUX_TASK_RANK=$machine FLUX_JOB_SIZE=4 PMI_RANK=$machine PMI_SIZE=4 "$@"; }
pbsdsh() { on_each 4 task_of_pbs "$4"; }
flux() { on_each 4 task_of_flux "${@:5}"; }
export PBS_O_WORKDIR=$PWD PBS_JOBID=17.server FERRY_INTERFACE=lo
source batch.sh >batch.out
(($(grep -c verified=yes batch.out) == 2))
