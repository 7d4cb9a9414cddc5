# Nobody said that the log had moved

**Found by** a full run of the tests, in which `stories.members_without_nodes_never_move_log` failed. Beside other load it did so again in one of 60 runs.

**How it showed.** "The log has not moved", though the job went on, and the launchers that only stay for their members of etcd had left.

**Cause.** Only the new keeper told of a move. That story kills a machine just when three machines may offer to take the log. If the victim's offer
won, and it was killed before it had read its own offer back, the others went on in the folder without a word. No data was in danger.

With the fix, a copy of the story that looks for just this saw it in 6 of 120 runs, and each time the log had gone to the victim.

**A wrong guess.** The story's own page names a newcomer that got `FERRY_ERR_LOST`, so we looked for a loss first. The logs had none.

**Fix.** Every launcher tells of each move, at the level `info`, as it does of another machine's death. The keeper's warning is as it was.

**Test.** The same story. It asked that some machine had told of the move, and now asks that both survivors have.

**Cost.** A line for each machine and move under `FERRY_LOG=info`. At the default level a move is still untold if its keeper dies at that moment.

**Attack.** An independent test repeated the story 8 times on a loaded host, and found no other test that matches the new line. The story no longer demands that the new keeper uses the folder, since the line is the same for any move.
