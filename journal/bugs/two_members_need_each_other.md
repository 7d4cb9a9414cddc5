# The last of three machines ended with its etcd

**How it showed.** Of three machines one crashed, and ten seconds later a second. Machine 0 had a whole copy of everything, but the job
ended. With machine 0 as the only keeper it [goes on](last_machine_gives_itself_up.md), so finding etcd had made this case worse.

**Cause.** After the first crash two members were left, and a majority needed both.

**Fix.** Members call each other's launchers once a second. A port that is closed shows a death. A machine that has missed three calls, and whose
memory has been taken over, is given up too; a paused one still accepts. If two members and no spare are left, the second removes the third and
then itself, and becomes a spare. When the third is back or has rejoined, the two of them step in. The one that stood back
goes first. At first the third could, and if its link flapped, the log depended on it and the job ended.

**What remains.** The job cannot outlive the one that is kept, nor a second crash within about five seconds.

**Test.** `launcher.Leaving.TheFirstOfThreeMachinesOutlivesTheOthersInTurn` and `EtcdGrowsFromOneMemberToThreeWhenAMachineRejoins`,
`OneOfThreeMembersIsReplacedOnItsOwnMachine`, and `lifetimes.power_cuts`.

**Cost.** Up to four calls a second from each member. And one pair of faults is traded for another. If one of three machines is only cut off, and
the first of the other two crashes before it is back and has a vote again, the job now ends; before, it waited for the cut to heal. No rule can
serve both cases, since they need majorities that share no machine.
