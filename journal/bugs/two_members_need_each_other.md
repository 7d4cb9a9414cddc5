# The last of three machines ended with its etcd

**How it showed.** Of three machines one crashed, and ten seconds later a second. Machine 0 had a whole copy of everything, but the job
ended. With machine 0 as the only keeper it [goes on](last_machine_gives_itself_up.md), so finding etcd had made this case worse.

**Cause.** After the first crash two members were left, and a majority needed both.

**Fix.** Members call each other's launchers once a second. A port that is closed shows a death. A machine that is silent is given up once
it has been expelled. If two members and no spare are left, the second removes the third and
then itself, and becomes a spare. When the third is back or has rejoined, the two of them step in. The one that stood back
goes first. At first the third could, and if its link flapped, the log depended on it and the job ended.

**What remains.** The job cannot outlive the one that is kept. Nor can it outlive a second crash before the first is known, which after a loss of
power takes `FERRY_EXPEL`.

**Test.** `launcher.Leaving.TheFirstOfThreeMachinesOutlivesTheOthersInTurn` and `EtcdGrowsFromOneMemberToThreeWhenAMachineRejoins`,
`OneOfThreeMembersIsReplacedOnItsOwnMachine`, and `lifetimes.power_cuts.in_turn`.

**Cost.** Up to four calls a second from each member.

**Attack.** The first version also gave up a machine that had been silent for 3 s, which mended the case above. But then a mere cut of one
machine and the crash of another ended the job, though the cut healed. No rule serves both, since they need majorities that share no machine. A
reviewer who did not write it took that part out: a cut may cost only time, and two crashes may cost more. `lifetimes.power_cuts.beside_a_cut` shows it.

Another reviewer gave three machines a network namespace each. The second was cut off for 12 s, inwards only, outwards only, by ICMP errors and by
resets, or was paused; then the first crashed. Only [the resets](resets_cost_a_member_its_vote.md) ended the job. In the other order, the second
crashed, and the first was then cut off, or paused during or after the shrinking. Only [a pause of its etcd alone](only_member_is_paused.md) ended
the job. Both have been mended.

**Later.** etcd no longer shrinks to one member. The log [moves to the folder](last_machine_gives_itself_up.md), which serves both cases. The tests named
above, but for those of `power_cuts`, have given way to `LastOfThree` and the two `launcher.Leaving.ThreeMachinesOutlive...`.
