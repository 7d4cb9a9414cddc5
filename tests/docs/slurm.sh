# Runs docs/slurm.md under Slurm itself. Each of four machines has its own network, name, /dev/shm and processes.
# Slurm's daemons change their groups, which needs the real root. All that this starts ends with it.
if [[ ${1-} != inside ]]; then
  isolated=(unshare --net --uts --pid --fork --kill-child --mount-proc)
  PATH=$PATH:/usr/sbin
  command -v slurmd && "${isolated[@]}" true || exit 77
  exec "${isolated[@]}" bash -euxo pipefail "$0" inside
fi
set -E
trap 'tail -n 20 ./*.log ./*.out' ERR
await() { timeout 120 bash -c "until $1; do sleep 0.1; done"; }

hostname head
printf '127.0.0.1 localhost\n10.0.0.9 head\n10.0.0.1 n1\n10.0.0.2 n2\n10.0.0.3 n3\n10.0.0.4 n4\n' >hosts
mount --bind hosts /etc/hosts
ip link set lo up
ip link add switch up type bridge
ip address add 10.0.0.9/24 dev switch

export SLURM_CONF=$PWD/slurm.conf
cat >slurm.conf <<END
ClusterName=test
SlurmctldHost=head
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/linuxproc
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_min_interval=0
LaunchParameters=use_interactive_step
TmpFS=/dev/shm
StateSaveLocation=$PWD/state
SlurmdSpoolDir=$PWD/spool-%n
SlurmctldPidFile=$PWD/head.pid
SlurmdPidFile=$PWD/%n.pid
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
NodeName=n[1-4] CPUs=2
PartitionName=all Nodes=n[1-3] Default=YES GraceTime=60
PartitionName=urgent Nodes=n[1-3] PriorityTier=2
PartitionName=later Nodes=n[2-4]
END
slurmctld -D -c &>head.log &
for n in 1 2 3 4; do
  unshare --net --uts --pid --fork --kill-child --mount-proc bash -ec "
    hostname n$n; mount -t tmpfs none /dev/shm; mkdir -p spool-n$n; touch n$n.up
    until ip address add 10.0.0.$n/24 dev eth0; do sleep 0.05; done
    ip link set lo up; ip link set eth0 up
    exec slurmd -D" &>n$n.log &
  machines[n]=$!
  await "[[ -e n$n.up ]]"
  ip link add port$n master switch up type veth peer name eth0 netns $!
done
await '[[ $(sinfo -h -t idle -p later -o %D) == 3 && $(sinfo -h -t idle -p all -o %D) == 3 ]]'

mkdir bin
export PATH=$PWD/bin:$PWD/build/bin:$PATH PYTHONPATH=$PWD/build/python

# Without etcd.
$(which srun) --nodes=3 env FERRY_KEEPERS=one ferry run --survive -- halcyon --mib-per-rank 0.25 --tasks 256 &>plain.out
grep 'cannot outlive machine 0 (n1)' plain.out
grep verified=yes plain.out

# Each copy of the example prints the sum over its own job. All that a shell of Slurm's starts inherits its variables.
type_into() { SHELL=/bin/bash timeout 100 script --quiet --command "$1" typed.log <<<"$2; exit 0"; }
type_into 'salloc -N2' 'srun ferry run --ranks-per-node 2 -- example_sum >step.out; srun -n2 example_sum &>bare.out'
[[ $(<step.out) == '1 + ... + 4 = 10' && $(<bare.out) == *'a job of its own'* && $(<bare.out) != *'1 + '* ]]
type_into 'srun -N2 --pty bash' 'ferry run --nodes 3 -- example_sum >typed.out; echo $(example_sum) >alone.out;\
sbatch -N2 --output=submitted.out --wrap "example_sum; srun ferry run -- example_sum; touch submitted"'
await '[[ -e submitted ]]'
[[ $(cat typed.out alone.out submitted.out | grep -o '= [0-9]*$' | xargs) == '= 6 = 1 = 1 = 3' ]]
timeout 100 script --quiet --return --command 'srun -N2 --pty ferry run --ranks-per-node 2 -- example_sum' pty.out
grep -F '1 + ... + 4 = 10' pty.out

source mpi.sh >mpi.out
grep -F 'tickets [0, 1, 2, 3, 4, 5] on 3 nodes' mpi.out

# The program stays in its third step until it is warned, or the file `hold` has gone.
sed -i 's/time.sleep(0.02).*/while state["step"] == 2 and not warnings and pathlib.Path("hold").exists(): time.sleep(0.02)/' steps.py
touch hold

# Preempted on three machines, it goes on with two. Slurm would hold a requeued job back for two minutes.
job=$(source submit.sh | grep -o '[0-9]*$')
await 'grep -qs "step 2 on 6 ranks" machine-0.out'
urgent=$(sbatch --parsable --partition=urgent --exclusive --wrap 'sleep 600')
await "[[ \$(squeue -h -j $urgent -o %T) == RUNNING && \$(squeue -h -j $job -o %T) == PENDING ]]"
scontrol update job="$job" StartTime=now+3seconds # A start in the second of the last end has its credential refused.
await "[[ -e result && -z \$(squeue -h -j $job) ]]"
[[ $(<result) == $((48 * 48 * 190)) ]]
[[ $(cut -d' ' -f2 <(grep ^step machine-0.out)) == $(seq 20) ]]
grep 'step 20 on 4 ranks' machine-0.out
scancel "$urgent"
rm -r result checkpoint machine-*.out

# With etcd. The script runs on the head, as under salloc, since Slurm cannot outlive the machine of a batch script.
# The tasks' busy time alone is 4 s for each rank, so the machine goes in mid-run.
printf '#!/bin/sh\nexec %s --mib-per-rank 0.25 --iterations 4 --tasks 3000 --compute-us 1000\n' \
  "$PWD/build/bin/halcyon" >bin/halcyon
chmod +x bin/halcyon
sed -i 's/--ranks-per-node 16/--ranks-per-node 1/' batch.sh
FERRY_LEASE=1s FERRY_EXPEL=3s salloc $(sed -n 's/^#SBATCH//p' batch.sh) --nodes=3 bash batch.sh &>batch.out &
await 'grep -q "iteration 2 " batch.out'
ip link set port1 down
kill -KILL "${machines[1]}"
await 'grep -q "rank 0 did not survive" batch.out'
grep 'node 0 has been expelled' batch.out
await 'grep "failovers=[1-9].* verified=yes" batch.out'
await '[[ -z $(ls .ferry-0) ]]'
scontrol update nodename=n1 state=down reason=off # As SlurmdTimeout would.
await '[[ -z $(squeue -h -t running) ]]'

# The batch host dies. Each machine sees only its own processes, so what it says of the others it has had to ask.
job=$(FERRY_EXPEL=8s SBATCH_PARTITION=later source submit.sh | grep -o '[0-9]*$')
await 'grep -qs "step 2 on 6 ranks" machine-0.out'
export job machine=n3
source look.sh | grep '3 up: 0-2'
srun --jobid "$job" --overlap --nodes=1 --nodelist=n3 ferry drain "slurm-$job.0" 2 | grep 'node 2 is drained'
ip link set port2 down
kill -KILL "${machines[2]}"
await 'bash look.sh | grep -F "node 0 (10.0.0.2) is silent"'
rm hold
await "[[ \$(squeue -h -j $job -o %T) != RUNNING ]]"
[[ $(<result) == $((48 * 48 * 190)) ]]
