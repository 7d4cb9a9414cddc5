# A launcher that stood by for one node ended another's last copies

The tester who attacked the fix that caused it found it. It is the first case of [rejoin_splits_machine](rejoin_splits_machine.md), which has its cause, fix, test, cost and attack.
