# shellcheck shell=bash
# shellcheck source=tests/support/scene.sh
source "$(dirname "${BASH_SOURCE[0]}")/scene.sh"

# Shows jobs a control group of 1 GiB. The program ./fill makes it look full, and returns once the agents have had time to see that.
in_group_that_fills() {
  in_control_group $((1 << 30))
  cat >fill <<'END'
#!/bin/sh
cd /sys/fs/cgroup && echo $((1 << 30)) | tee memory.current >memory/memory.usage_in_bytes && sleep 2
END
  chmod +x fill
}
