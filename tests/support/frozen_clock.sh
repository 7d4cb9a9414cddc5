# shellcheck shell=bash
# The scene of frozen_reader.c. It follows scene.sh, and leaves the reader's outcome in the file `result`.

build_frozen_reader() {
  compile frozen_reader
  cc -shared -fPIC "${support:?}/frozen_clock.c" -o clock.so || broken "the clock does not compile"
}

# freeze MACHINES NODES HOW: runs the job on so many machines, with so many nodes on each.
freeze() {
  local m where=() options=()
  rm -f clock result && truncate -s 4096 clock
  for ((m = 0; m < $1; ++m)); do
    if (($1 > 1)); then
      where=(ip netns exec "m$m")
      options=(--job "$3" --machines "$1" --machine "$m" --meet-in folder --interface eth0)
    fi
    timeout -s KILL 90 "${where[@]}" env CLOCK_FILE="$PWD/clock" LD_PRELOAD="$PWD/clock.so" \
      ferry run "${options[@]}" --nodes "$2" --survive -- ./frozen_reader "$3" >>log 2>&1 </dev/null &
  done
  wait
  [[ -s result ]] || broken "the job gave no result"
}
