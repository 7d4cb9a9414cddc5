# shellcheck shell=bash disable=SC2119,SC2120
# Scenes in which a job's inputs change, and a rank is then killed. The program is steps.c, perhaps behind a wrapper.
source "$(dirname "${BASH_SOURCE[0]}")/fleet.sh"

export SAYS_ENTERED=1
verdict='^entered\|the job began with'

# verdicts COUNT [MACHINE]: waits until so many processes have got in or been refused.
verdicts() { await 90 "((\$(grep -c '$verdict' log${2:-}) >= $1))"; }
last_verdict() { grep "$verdict" "log${1:-}" | tail -n 1; }

begin_job() {
  rm -f stop pids && : >log
  ferry run --ranks-per-node 3 --survive --pid-file pids -- "${program[@]}" &>>log </dev/null &
  job=$!
  verdicts 3 || fail "the job does not start with FERRY_INPUTS=$FERRY_INPUTS"
}

# kill_rank [MACHINE]: its first one, once the file has the present process.
first_rank() { grep -soP '"ranks": *\[\K[0-9]+' "pids$1"; }
export -f first_rank
kill_rank() {
  await 30 "[[ -e /proc/\$(first_rank ${1:-})/cwd ]]" && kill -KILL "$(first_rank "${1:-}")" || broken "the rank is not listed"
}

# end_job WORDS WHEN: the one newcomer's verdict must have those.
end_job() {
  verdicts 4 || fail "no newcomer comes $2"
  last_verdict | grep -q "$1" || fail "the newcomer does not say '$1' $2"
  touch stop
  wait "$job" || [[ $1 != entered ]] || fail "the job fails $2"
}

# newcomer_says WORDS CHANGE: a whole job.
newcomer_says() {
  begin_job
  eval "$2"
  kill_rank
  end_job "$1" "after: $2"
}
