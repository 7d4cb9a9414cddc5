# A launcher that stood by spoke for a healthy machine

A tester of the operator's tools found it, and so did another. It is the second case of [rejoin_splits_machine](rejoin_splits_machine.md), which has its cause, fix, test, cost and attack.
