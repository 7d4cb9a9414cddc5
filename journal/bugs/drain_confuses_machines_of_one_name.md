# ferry drain took two machines of one name for one

**How it showed.** An independent test of the operator's commands gave two of three machines the same host name. Draining the third was refused, since "both copies would be on one machine".

**Cause.** The checks for a drain and for room told machines apart by name, where the job goes by number.

**Fix.** Both go by number and name. Only jobs that are meant to outlive machines report numbers, so the name stays.

**Test.** [`stories.drain_tells_machines_of_one_name_apart`](../../tests/stories/drain_tells_machines_of_one_name_apart.sh).

**Cost.** Where several launchers share one computer, each counts its free memory.

**Attack.** An independent reading of the change and its story found no fault. No other scene was tried.
