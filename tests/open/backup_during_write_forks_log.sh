#!/bin/bash
# A backup of etcd is made while a write is being held up on its way. Others append, the backup is restored, and the write
# arrives. It takes the place of what was lost, and the job ends with a message.
# Cause: that backup is just the state for which the write was made, so no condition can tell them apart.
# The launchers would have to agree that nobody has acted on the late batch, and take it out again.
exec "$(dirname "$0")/../stories/late_write_forks_restored_log.sh" late
