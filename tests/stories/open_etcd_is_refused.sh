#!/bin/bash
# A job does not start on an etcd that a stranger could write to, whatever credentials it is given itself, unless
# FERRY_OPEN_ETCD is on. A password, or a demand for certificates on every member, is enough.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
type etcd etcdctl openssl &>/dev/null || exit 77
in_own_namespaces "$@"
unset FERRY_OPEN_ETCD
export ETCDCTL_API=3 no_proxy='*'
(umask 077 && head -c 32 /dev/urandom >secret && echo word >password)
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key -out cert -subj /O=test \
  -addext subjectAltName=IP:127.0.0.1 &>/dev/null || broken "there is no certificate"
plain=http://127.0.0.1:2379 lax=https://127.0.0.1:2389 strict=https://127.0.0.1:2399
certificates=(--etcd-ca cert --etcd-cert cert --etcd-key key)
password=(--etcd-user root --etcd-password-file password)

# start_etcd URL [OPTION...]
start_etcd() {
  etcd --data-dir "disk${1##*:}" --listen-client-urls "$1" --advertise-client-urls "$1" \
    --listen-peer-urls "http://127.0.0.1:$((${1##*:} + 1))" "${@:2}" &>/dev/null &
}
run() {
  ferry run --job job --machine 0 --machines 1 --interface lo --secret-file secret --etcd "$@" -- touch ran &>log </dev/null
}
refused() {
  ! run "$@" && [[ ! -e ran ]] && grep -q 'takes writes without .* FERRY_OPEN_ETCD=on' log || fail "--etcd $* was not refused"
}
accepted() { run "$@" && rm ran || fail "--etcd $* was not accepted"; }

start_etcd $plain
refused $plain # It may not be listening yet.
refused $plain "${password[@]}"
FERRY_OPEN_ETCD=off refused "$plain/"
[[ -z $(etcdctl --endpoints $plain get --prefix /ferry/) ]] || fail "a job that was refused has left keys"
FERRY_OPEN_ETCD=on accepted $plain
{ etcdctl user add root:word && etcdctl user grant-role root root && etcdctl auth enable; } &>log || broken "no user"
accepted $plain "${password[@]}"
accepted "http://127.0.0.1:1,$plain" "${password[@]}"

start_etcd $lax --cert-file cert --key-file key
start_etcd $strict --cert-file cert --key-file key --trusted-ca-file cert --client-cert-auth
refused $lax --etcd-ca cert
refused $lax "${certificates[@]}"
refused "${lax#*//}" "${certificates[@]}"
accepted $strict "${certificates[@]}"
refused "$strict,$lax" "${certificates[@]}"
