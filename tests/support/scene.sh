# shellcheck shell=bash
# What the scripts in tests/stories, tests/bounds and tests/open use to set their scenes.

support=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
export CONTROL=${CONTROL:-0} PYTHONDONTWRITEBYTECODE=1
export FERRY_INPUTS=none # Unless a script says otherwise.
# shellcheck source=tests/support/state.sh
source "$support/state.sh"

# broken WHY: the scene could not be set.
broken() {
  tail -n 30 log* 2>/dev/null
  echo "the scene could not be set: $1"
  exit 2
}

# fail WHY: the bug has shown.
fail() {
  tail -n 30 log* 2>/dev/null
  echo "$1"
  exit 1
}

# Goes to a new folder, which is removed at the end.
in_own_folder() {
  scene=$(mktemp -d) && cd "$scene" || exit 2
  trap 'rm -rf "$scene"' EXIT
}

# in_own_namespaces "$@": runs the script again with its own network, mounts and processes, so that nothing outlives it,
# and goes to /run/scene. Without root the test is skipped.
in_own_namespaces() {
  if [[ -z ${INSIDE:-} ]]; then
    unshare --net --mount --pid --fork true || exit 77
    INSIDE=1 exec unshare --net --mount --pid --fork --mount-proc --kill-child bash "$0" "$@"
  fi
  mount -t tmpfs none /run && mount -t tmpfs none /dev/shm && mkdir -p /run/scene/folder && cd /run/scene &&
    ip link set lo up || exit 2
  export XDG_STATE_HOME=/run/state # All scenes have the same paths, so they must not share the notes of their disks.
}

# machines COUNT: network namespaces m0, m1 and so on, each with an eth0. `ip link set port0 nomaster` cuts m0 off, and
# `ip link set port0 master hub` brings it back.
machines() {
  local i
  # A bridge without an address of its own has that of some port, and loses it when that port is cut.
  ip link add hub address 02:00:00:00:00:fe type bridge && ip link set hub up || broken "there is no bridge"
  for ((i = 0; i < $1; ++i)); do
    ip netns add "m$i" && ip link add "port$i" type veth peer name eth0 netns "m$i" &&
      ip link set "port$i" master hub up && ip -n "m$i" address add "192.0.2.$((i + 1))/24" dev eth0 &&
      ip -n "m$i" link set eth0 up && ip -n "m$i" link set lo up || broken "there is no machine $i"
  done
}

# await SECONDS CONDITION: waits until the shell command CONDITION succeeds.
await() { timeout "$1" bash -c "until $2; do sleep 0.1; done"; }

# compile NAME: makes the program NAME of NAME.c, which is in this folder or else in tests/support.
compile() {
  local source=$1.c flags
  [[ -e $source ]] || source=$support/$source
  read -ra flags < <(pkg-config --cflags --libs ferry)
  cc "$source" "${flags[@]}" -o "$1" || broken "$source does not compile"
}

# find_python [MODULES]: sets `python` to an interpreter that has ferry, and these modules, as in "h5py, zarr".
find_python() {
  for python in ${PYTHON:-$(type -ap python3)}; do
    ! "$python" -c "import ferry${1:+, $1}" 2>/dev/null || return 0
  done
  broken "no python3 can import ferry${1:+, $1}"
}

# in_control_group BYTES: shows jobs the files of a control group with so much memory. It needs in_own_namespaces.
in_control_group() {
  mount -t tmpfs none /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory || broken "no control group can be shown"
  echo "$1" | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes
}
