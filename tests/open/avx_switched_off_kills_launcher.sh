#!/bin/bash
# Where the processor lists AVX but the kernel or hypervisor has switched it off, `ferry run` on several machines dies of SIGILL.
# qemu-user stands for such a machine here. CONTROL=1 leaves AVX on.
# Cause: load_library in net/tls/ipsec_mb.cpp lets ipsec-mb choose its functions, and its release 1.3 looks only at CPUID. ferry
# could first ask __builtin_cpu_supports, which asks the system too.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
type qemu-x86_64 &>/dev/null && [[ $(uname -m) == x86_64 ]] || exit 77
in_own_namespaces "$@"
ulimit -c 0
machines 2
cpu=max,-xsave
((!CONTROL)) || cpu=max
job=(run --job job --machines 2 --interface eth0 --meet-in folder)
program=(halcyon --mib-per-rank 0.25 --tasks 16)
ip netns exec m0 ferry "${job[@]}" --machine 0 -- "${program[@]}" &>log0 </dev/null &
timeout 120 ip netns exec m1 qemu-x86_64 -cpu $cpu "$(type -p ferry)" "${job[@]}" --machine 1 -- "${program[@]}" &>log1 </dev/null
case $? in
  0) ;;
  132) fail "the launcher has died of an illegal instruction" ;;
  *) broken "the job has failed for another reason" ;;
esac
