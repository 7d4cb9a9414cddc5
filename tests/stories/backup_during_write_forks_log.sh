#!/bin/bash
# A backup of etcd is made while a write is being held up on its way. Others append, the backup is restored, and the write
# arrives in the place of what was lost. The launchers take it out again, and the job finishes.
exec "$(dirname "$0")/late_write_forks_restored_log.sh" late
