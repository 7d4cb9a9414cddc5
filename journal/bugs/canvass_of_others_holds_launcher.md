# A launcher that had never lost etcd was held by the doubts of others

**Found by** an independent test of `b208ffd2`, on 256 machines and then on the rig.

**How it showed.** One machine got etcd's answers 0.5 s late, and twelve others kept losing their connections. A failover to that machine waited for as long as that went on.

**Cause.** Every question raised the length that its receiver had to reach before it could act. While events flowed, a launcher that lagged never got there.

**Fix.** A note says whether its sender has just found all of its log in the store. Such a note holds up only a launcher that is in doubt itself. [The decision](../storms-among-launchers.md) has the alternatives.

**Test.** `ALauncherThatLags` in the simulator. On the rig the failover took 3.2 s, where it had taken 22.
