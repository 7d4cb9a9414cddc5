#!/bin/bash
# A password file with CRLF or a byte order mark works, and so do settings that end with a carriage return.
# A password in UTF-16 or Latin-1, and a script with CRLF, are refused with their cause.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
machines 0
start_etcd disk
await 30 "etcdctl user add root:sesame &>/dev/null" || broken "etcd does not answer"
{ etcdctl user grant-role root root && etcdctl auth enable; } &>log || broken "etcd takes no passwords"
compile steps
touch stop
run() {
  printf %b "$1" >saved-password
  ferry run --job job --machine 0 --machines 1 --nodes 2 "${place[@]}" --etcd-user root \
    --etcd-password-file saved-password -- ./steps &>log </dev/null
}
run 'sesame\n' || broken "a plain password is refused"
for form in 'sesame\r\n' '\xef\xbb\xbfsesame\r\n\r\n'; do run "$form" || fail "the file $form is refused"; done
for form in '\xff\xfes\x00e\x00' 's\xe9same\n'; do
  ! run "$form" && grep -q 'saved-password must be saved as UTF-8' log || fail "the cause is not named for $form"
done
FERRY_SHED=$'off\r' FERRY_LOG=$'info\r' FERRY_TRUST_CLOCK=' on ' run sesame || fail "a setting with a blank is refused"
printf '#!/bin/sh\r\ntrue\r\n' >script
chmod +x script
! ferry run -- ./script &>log </dev/null && grep -q 'ends as on Windows' log || fail "the cause is not named for a script"
