#!/bin/bash
# The `etcd` on the path is 3.3, which serves no /v3. No job with --survive starts on three machines, though it would without any etcd.
# A script stands for that version here. With CONTROL=1 it is not on the path.
# Cause: can_run_member takes any program of that name. It could ask for the version, or the job fall back on the folder.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
type etcd &>/dev/null || exit 77
in_own_namespaces "$@"
mkdir bin && cat >bin/etcd <<END && chmod +x bin/etcd
#!/bin/sh
[ "\$1" != --version ] || exec echo "etcd Version: 3.3.25"
exec $(type -p etcd) --enable-grpc-gateway=false
END
((CONTROL)) || PATH=$PWD/bin:$PATH
for m in 0 1 2; do
  ferry run --job job --machine $m --machines 3 --interface lo --meet-in folder --survive --start-timeout 15s -- \
    halcyon --mib-per-rank 0.25 --tasks 256 &>log$m </dev/null &
done
wait
! grep -q verified=yes log? || exit 0
grep -q 'etcd at' log? || broken "the job has failed for another reason"
fail "an old etcd has kept the job from starting"
