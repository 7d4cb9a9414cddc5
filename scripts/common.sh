# Shared by the scripts in this folder, which run from the root of the repository.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

jobs=${CMAKE_BUILD_PARALLEL_LEVEL:-$(nproc)}

# Builds in other folders, such as the one that a test leaves to pip, then find what build/ has compiled. With
# CCACHE_DEPEND a miss costs no run of the preprocessor.
if command -v ccache >/dev/null; then export CMAKE_{C,CXX}_COMPILER_LAUNCHER=ccache CCACHE_{NOHASHDIR,DEPEND}=1; fi

say() { echo "${0##*/}: $*" >&2; }

# with_progress LABEL LOG COMMAND...: runs the command with its output in the file LOG, and shows only how far it is: on
# a terminal in one line that changes, and otherwise in a line every 15 s. If it fails, shows what went wrong.
with_progress() {
  local label=$1 log=$2 status ticker
  shift 2
  : >"$log"
  show_progress "$label" "$log" 9>&- >/dev/null &
  ticker=$!
  set +e
  (set -e && "$@") >>"$log" 2>&1 9>&-
  status=$?
  kill $ticker
  wait $ticker 2>/dev/null
  set -e
  [[ ! -t 2 ]] || printf '\r\e[K' >&2
  ((status != 0)) || return 0
  { grep -m 1 -A 30 '^FAILED: ' "$log" || tail -n 20 "$log"; } >&2
  say "$label failed; all of its output is in $log"
  exit 1
}

# Ninja counts its steps. For other programs, the length of the log shows that they are moving.
show_progress() {
  local began=$SECONDS said=$SECONDS steps line
  while sleep 0.5 2>/dev/null && kill -0 $$ 2>/dev/null; do
    steps=$(tail -n 50 "$2" | sed -nE 's|^\[([0-9]+)/([0-9]+)\].*|step \1 of \2|p' | tail -n 1)
    line="$1: ${steps:-$(wc -l <"$2") lines of output}, $((SECONDS - began)) s"
    if [[ -t 2 ]]; then
      printf '\r\e[K%s: %s' "${0##*/}" "$line" >&2
    elif ((SECONDS - said >= 15)); then
      say "$line"
      said=$SECONDS
    fi
  done
}

# install_packages PURPOSE...: installs what scripts/packages lists for these purposes and this machine lacks.
install_packages() {
  local wanted missing=() known=() package as_root=()
  local -; set -f  # A question mark is no pattern.
  wanted=$(awk -v purposes=" $* " 'index(purposes, " " $1 " ") && NF { for (i = 2; i <= NF; ++i) print $i }' \
    scripts/packages | sort -u)
  if ! command -v apt-get >/dev/null; then
    say "this is not Debian, so make sure yourself that you have the like of:" $wanted
    return
  fi
  for package in $wanted; do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "${package%\?}" 2>/dev/null) == installed* ]] || missing+=("$package")
  done
  ((${#missing[@]})) || return 0

  if ((EUID != 0)); then
    command -v sudo >/dev/null || { say "ask root to run: apt-get install ${missing[*]%\?}"; exit 1; }
    as_root=(sudo)
  fi
  "${as_root[@]}" apt-get -qq update
  for package in "${missing[@]}"; do
    if apt-cache show "${package%\?}" &>/dev/null; then
      known+=("${package%\?}")
    elif [[ $package != *\? ]]; then
      say "apt has no $package, which Debian 12 has in bookworm or bookworm-security. Give apt both as sources," \
        "or install its like, or else a later step will fail"
    fi
  done
  ((${#known[@]})) || return 0
  say "installing missing Debian packages: ${known[*]}"
  mkdir -p build
  with_progress installing build/packages.log "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get -qq -o DPkg::Lock::Timeout=300 install --no-install-recommends "${known[@]}"
}

# configure DIRECTORY [CMAKE OPTION...]
configure() {
  local directory=$1 first_time=()
  shift
  [[ -e $directory/CMakeCache.txt ]] || first_time=(-G Ninja)
  cmake -S . -B "$directory" --log-level=WARNING "${first_time[@]}" "$@" >/dev/null
}

# compile DIRECTORY [CMAKE --BUILD OPTION...]
compile() { with_progress "building in $1/" "$1/build.log" cmake --build "$1" --parallel "$jobs" "${@:2}"; }
