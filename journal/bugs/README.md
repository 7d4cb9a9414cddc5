# Bugs

One page for each bug: how it showed, its cause, its fix, its test, what the fix cost, and how somebody else tried to break it.
[What the fixes cost together](../what-correctness-cost.md) was measured. A number such as K5 is from the list of defects at `fb4f3ef`.

## Open

These are the [known issues](../../docs/known-issues.md).

- [Open: the test of a crowded mutex fails beside other load, and so runs alone](crowd_of_ranks_meets_busy_cores.md)
- [Open: the check takes a rank's two shards for one memory](check_takes_two_shards_for_one.md)
- [Open: with etcd 3.3 on the path, no job with `--survive` starts on three machines](old_etcd_on_path_stops_every_job.md)
- [Open: the zeros of absent tiles have one sign](absent_tiles_have_one_sign.md)
- [Open: a short cut doubles the time to expel a dead machine](cut_doubles_time_to_expel.md)
- [Open: collectives wait without limit for a rank that a debugger holds](debugged_rank_hangs_collective.md)
- [Open: a deleted run and a crash pass for the end of the job](deleted_run_and_crash_pass_for_end.md)
- [Open: a dormant copy serves only once the other holder is expelled](dormant_copy_waits_for_expulsion.md)
- [Open: a drain waits for a paused launcher](drain_waits_for_paused_launcher.md)
- [Open: a job that the store forgets while it sleeps loses its name](forgotten_job_loses_its_name.md)
- [Open: Fortran refuses an empty expression](fortran_refuses_empty_expression.md)
- [Open: on full nodes, a mirror stays on its primary's machine after two crashes](full_nodes_keep_mirror_on_own_machine.md)
- [Open: a get waits behind its own rank's held write](get_waits_behind_own_held_write.md)
- [Open: a group's allocation does not wait for copies that other nodes send](group_allocation_misses_slow_moves.md)
- [Open: a half-failed machine keeps a node in the job](half_failed_machine_keeps_a_node.md)
- [Open: after `FERRY_ERR_INEXACT`, the last bits depend on the path](inexact_bits_differ_by_path.md)
- [Open: if both holders lose power, the job waits for an operator](last_holders_lose_power.md)
- [Open: ranks that run ahead keep their room in a pool](late_thread_finds_pool_without_room.md)
- [Open: lone copy needs store for gets](lone_copy_needs_store_for_gets.md)
- [Open: a long collective keeps 4 MiB for each rank](long_collective_keeps_its_room.md)
- [Open: a long put with an odd end waits for an overfull mirror](odd_row_waits_for_overfull_mirror.md)
- [Open: an outage of the log and a crash stop the fences of healthy memory](outage_and_crash_stop_healthy_fences.md)
- [Open: Python's writes, gathers, fences and collectives hear Ctrl-C only when they return](python_calls_miss_ctrl_c.md)
- [Open: a Python heir cannot read an array that was replaced](python_heir_lacks_replaced_array.md)
- [Open: without any launcher, an agent can outlive a job that a loss of power has ended](rankless_agent_outlives_job.md)
- [Open: a read-only or hung folder holds up failovers](read_only_folder_stops_failover.md)
- [Open: the simulator's copies differ after an allocation was refused during a move](refused_segment_stays_on_primary.md)
- [Open: a restored folder is shunned for 5 s](restored_folder_is_shunned.md)
- [Open: faults with only a short respite between them count as one](short_respite_joins_two_faults.md)
- [Open: a wait for a silent word outlasts its limit](silent_word_outlasts_limit.md)
- [Open: three seeds of the simulator break its bounds on time](simulator_runs_out_of_time.md)
- [Open: a sound newcomer is refused](sound_newcomer_is_refused.md)
- [Open: a stranger can spoil the log in etcd](stranger_deletes_log_in_etcd.md)
- [Open: stray call is misread](stray_call_is_misread.md)
- [Open: a task's get outlasts the default timeout](task_get_outlasts_default_timeout.md)
- [Open: third copy stops healthy memory](third_copy_stops_healthy_memory.md)
- [Open: two of three members die together](two_members_die_together.md)

## Beyond any fix

Each page has the argument. Users find these under [what is not promised](../../docs/not-promised.md).

- [Bound: armci has one copy](armci_has_one_copy.md)
- [Bound: an atomic makes a store outlive its rank](atomic_keeps_dead_ranks_store.md)
- [Bound: fence returns with one copy](fence_returns_with_one_copy.md)
- [Not promised: an associate name for a dummy pointer to components has the wrong elements (K22)](fortran_associate_name.md)
- [Beyond 4,096 groups, an old death was reported again](many_groups_report_old_death_again.md)
- [Not promised: with FERRY_PHASE_EXACT=on, a sum is rounded though it would have stayed in range](partial_sum_leaves_range_alone.md)

## Mended, in whole or as far as the page says

- [A test took an agent that was just starting for one that was left](test_meets_agent_as_it_starts.md)
- [`lowest_eigenpairs` gave an excited state if `maxiter` cut it short](maxiter_gives_unsure_eigenvalue.md)
- [The eigensolver's `RanksFailed` carried the result of another call](eigensolver_gives_products_result.md)
- [A test rewrote the secret while a launcher read it](test_rewrites_secret_under_launcher.md)
- [A launcher left with its ranks' last words while the store was away](launcher_leaves_with_last_word.md)
- [An unlock's fence passed the rest of its task's scatter](unlock_skips_rest_of_tasks_scatter.md)
- [Another thread's fence, or one after a give-back, passed the rest of a scatter](fence_skips_rest_of_other_tasks_scatter.md)
- [A group's half-done work replaced its save if all members had been replaced](newcomers_save_groups_half_done_work.md)
- [Fences gave `FERRY_OK` for two copies in one zone, if the other zone was drained](drained_zone_hides_unprotected.md)
- [A job could not go back to its save if only a dead rank's shard for sums was lost](restore_fails_for_lost_shard_for_sums.md)
- [Launchers stayed with a member of etcd that slowed down by degrees](slowing_member_of_etcd_expels_healthy_machines.md)
- [Behind a proxy, launchers kept a token from a restored etcd's future](restored_etcd_behind_proxy_keeps_old_token.md)
- [A login waited a minute for a hung member behind a shared address](login_waits_a_minute_for_hung_member.md)
- [A late stop of one pool ended the next](late_stop_ends_next_pool.md)
- [Several bad tasks ended a job, and a give-back counted as a death](several_bad_tasks_end_job.md)
- [The loss of one zone failed a sound pool](loss_of_one_zone_fails_pool.md)
- [A living newcomer counted as a death](live_newcomer_counts_as_death.md)
- [A call that failed during a meeting did not fail its pool](call_fails_while_rank_waits_in_pool.md)
- [A Python task that raised ended every rank](raising_task_ends_job_of_three.md)
- [A cut of all nodes ended watched ranks, and the job's memory](blackout_ends_watched_job.md)
- [A late answer of etcd started a storm among launchers](late_etcd_starts_storm.md)
- [A launcher that had never lost etcd was held by the doubts of others](canvass_of_others_holds_launcher.md)
- [An etcd whose every answer took 2 s allowed no failover](slow_etcd_stops_failover.md)
- [A hiccup of an etcd with a password started a storm of logins](etcd_with_password_drowns_in_logins.md)
- [A passing strain kept a half-failed node in the job for good](passing_strain_excuses_for_good.md)
- [A pause failed a pool with scatters](pause_fails_pool_with_scatters.md)
- [A pool vouched for its sums after it had seen a run differ](pool_forgets_run_that_differed.md)
- [ferry_abandon waited when the rank had no mappings left](abandon_waits_without_mappings.md)
- [Giving up a get aborted its rank under `ulimit -d`](abandoned_get_aborts_rank.md)
- [A get that was given up wiped the data of another](abandoned_get_wipes_buffer.md)
- [A drain was accepted and never finished](accepted_drain_never_finishes.md)
- [An access lost another thread's write](access_loses_other_threads_write.md)
- [An access undid another thread's lock or unlock](access_undoes_other_threads_lock.md)
- [An entry point in Python or Fortran hid a death](admit_hides_a_death.md)
- [On full nodes, the death of rank 0 failed every entry point](admit_on_full_nodes_ends_job.md)
- [An agent's queues ignored how little its machine had to spare](agent_memory_is_not_counted.md)
- [A paused mirror used up the memory of its primary (K38)](agent_without_memory_exits.md)
- [Without a launcher, an agent whose ranks ended during a long cut ended too](agent_without_ranks_ends_in_cut.md)
- [Every rank was killed, and every launcher exited with 0](all_ranks_killed_exit_0.md)
- [An allocation was refused after a pause](alloc_refused_after_pause.md)
- [An allocation was refused while a neighbour was still giving its surplus back](allocation_outruns_recall.md)
- [A floating-point allreduce depended on which ranks shared a node](allreduce_depends_on_who_shares_a_node.md)
- [An allreduce flooded a slow link](allreduce_floods_slow_link.md)
- [A floating-point sum lost small terms beside large ones that cancel](allreduce_loses_small_terms.md)
- [An atomic that was done timed out, with nothing to resume](applied_atomic_times_out.md)
- [A moved `--output-dir` kept ranks and heirs out](broken_log_keeps_rank_out.md)
- [`lowest_eigenpairs` gave an excited state](excited_state_passes_for_lowest.md)
- [The eigensolver took for rounding what it could resolve](rounding_floor_hides_eigenvalues.md)
- [Global Arrays' norms and its barrier of ghost cells mixed two groups](ga_norm_mixes_groups.md)
- [The check blamed a lock that missed a change of hands](check_misses_unseen_change_of_hands.md)
- [A rank that locked again and again shut the others out of GA_Lock](relocking_rank_shuts_out_ga_lock.md)
- [A waiter for a mutex gave the holder's block a conflict](waiter_conflicts_with_holders_block.md)
- [A second mutex, or a thread that only tried, still shut a waiter out](second_mutex_or_try_shuts_out_waiter.md)
- [A fence with a warning confirmed writes without the right to](warning_lets_cut_off_fence_confirm.md)
- [Built at -O2, a packed get tore a word that was being stored](packed_get_tears_word.md)
- [Fortran's gathers and scatters refused a matrix with one element for each address](fortran_gather_refuses_matrix.md)
- [Creating mutexes hung beside an MPI transfer](armci_create_mutexes_stops_mpi.md)
- [ARMCI_Finalize outlasted FERRY_GIVE_UP](armci_finalize_outlasts_give_up.md)
- [libarmci's group calls did not fence](armci_group_create_does_not_fence.md)
- [Each group's slabs took the whole bound](armci_group_slabs_outgrow_bound.md)
- [Local memory of middling size ended with `ARMCI_Finalize` (K36)](armci_local_memory_after_finalize.md)
- [ARMCI_Lock called MPI from any thread](armci_lock_calls_mpi_from_any_thread.md)
- [A misaligned accumulate of libarmci undid a put](armci_misaligned_accumulate_undoes_put.md)
- [libarmci ended the job at a negative stride](armci_negative_stride.md)
- [Polling through libarmci kept MPI from making progress](armci_polling_stops_mpi.md)
- [One thread's ARMCI_Wait held up all others](armci_wait_freezes_other_threads.md)
- [A call that carried on through a death hid it from barriers, reductions and exports](array_call_hides_a_death_from_barrier.md)
- [Arrays that were freed in different orders ended the job](arrays_freed_in_different_orders_end_job.md)
- [An arrival waited for an etcd that the log had left](arrival_waits_for_etcd_that_log_has_left.md)
- [An atomic under an access gave its new value for the old](atomic_under_access_gives_new_value.md)
- [A backup that was taken during a save passed for no save](backup_during_save_passes_for_none.md)
- [A backup of an ended run misled a rejoiner](backup_of_ended_run_misleads_rejoiner.md)
- [An outage of all links ended the README's loop](bad_links_end_pool_loop.md)
- [A barrier waited for a stopped rank for good](barrier_waits_for_paused_rank.md)
- [A blank in `--etcd` hid members](blank_in_etcd_list_hides_members.md)
- [A Python block that only read raised `BoundsError` if another thread was freeing its segment](block_ends_during_free.md)
- [A Python block missed a store made in place, behind a flag](block_misses_store_in_place.md)
- [Bounce buffers in use were counted twice](bounce_buffers_counted_twice.md)
- [Bounce buffers overfilled a machine that segments had filled](bounce_buffers_overfill_machine.md)
- [Pools in Python and Fortran gave up after hours](bound_pool_gives_up_late.md)
- [`ferry run` split arguments in square brackets](brackets_split_program_arguments.md)
- [A forked child shared the rank's buffers](buffer_is_shared_with_child.md)
- [A wrapper that replaced an older build got no rank back](built_program_keeps_newcomer_out.md)
- [A busy log kept a healthy machine waiting until it was expelled](busy_log_prolongs_hold.md)
- [A busy node with little memory was never drained](busy_small_node_is_never_drained.md)
- [Threads that kept calling held a failed rank in its job](busy_threads_keep_failed_rank.md)
- [A call that timed out just after a repair stopped its rank](call_times_out_as_repair_ends.md)
- [A block's catching up overwrote another thread's stores](catching_up_overwrites_a_store.md)
- [The check healed a cut from the store before the expulsion that it awaited](check_heals_store_cut_too_soon.md)
- [The check overlooked a death's report by a group of all ranks](check_overlooks_group_of_all_ranks.md)
- [A collective hung on damaged contents](collective_hangs_on_damaged_contents.md)
- [A collective waited for good for a node that could not be expelled](collective_waits_for_unreachable_node.md)
- [A colon in the name of a control group hid its memory limit](colon_hides_memory_limit.md)
- [`ferry status`, `metrics`, `info` and `bench` exited with 0 though their output was lost](commands_hide_lost_output.md)
- [A compacted backup of etcd ended a healthy job](compacted_backup_of_etcd_ends_job.md)
- [An error in a comparison took one rank out of `fill_tiles` alone](comparison_error_leaves_ranks_behind.md)
- [`a[0] += 1` went ahead in a compiled operator or subscript](compiled_iadd_in_an_operator.md)
- [`a[0] += 1` lost updates in compiled code (K21)](compiled_iadd_loses_updates.md)
- [A compressed save passed for none](compressed_save_passes_for_none.md)
- [An exact sum under a Python block with a conflict left its range with no warning](conflict_hides_inexact_sum.md)
- [`Conflict` took the place of Ctrl-C, an exit or a loss](conflict_hides_worse_error.md)
- [The limits of control groups were missed, or their cached files counted as used](control_groups_were_misread.md)
- [The copies of many write accesses took nearly all room](copies_of_accesses_take_all_room.md)
- [A chunk of equal bytes passed for zeros](copy_takes_chunk_for_zeros.md)
- [A container's quota and soft limit were ignored](cpu_quota_is_ignored.md)
- [On a full machine, one paused mirror held up transfers to healthy nodes](cramped_buffers_block_healthy_nodes.md)
- [A large pool that was cramped refused its first op](cramped_large_pool_refuses_first_op.md)
- [One crash ended a job whose folder had been full](crash_after_full_folder_ends_job.md)
- [A crash during an outage of etcd left a job without `--survive` waiting for ever](crash_in_outage_hangs_plain_job.md)
- [A crash during an outage of etcd left the survivor waiting for its operator](crash_in_outage_needs_operator.md)
- [The crash of the machine that kept the log ended the job (K3)](crash_of_machine_with_log.md)
- [Machines that crashed in turn ended the job with its log](crashes_in_turn_cost_etcd.md)
- [A test of the crew held a thread that still had its job](crew_test_holds_thread_with_job.md)
- [The least bounce buffers of many ranks overfilled a small machine](crowded_machine_overfills.md)
- [Threads timed out on a mutex that kept changing hands](crowded_mutex_starves_threads.md)
- [One cut between two machines lost fenced data](cut_machine_loses_data.md)
- [A short cut after the job's end made one launcher give 1](cut_machine_misses_last_words.md)
- [A damaged reply spoiled a sealed get](damaged_reply_spoils_sealed_get.md)
- [A link to a disk that was away passed for a folder without a save](dangling_link_passes_for_no_save.md)
- [A launcher said of a node that had died that it had left](dead_node_said_to_have_left.md)
- [Partly open: ranks that all died in `ferry_admit` left their heirs nothing](death_in_admit_leaves_heirs_nothing.md)
- [A deleted folder revived a copy that had been overtaken](deleted_folder_revives_overtaken_copy.md)
- [Giving memory back aborted a process that was out of mappings](discard_at_max_map_count.md)
- [An error of a save's disk passed for a lack of memory](disk_error_passes_for_no_memory.md)
- [A disk that was mounted during a save lost its own](disk_mounted_during_save_loses_its_save.md)
- [ferry drain took two machines of one name for one](drain_confuses_machines_of_one_name.md)
- [`ferry drain --gone` took silence for success](drain_gone_reports_false_success.md)
- [A move hid a half-failure](drain_hides_half_failure.md)
- [`ferry drain` handed its order to a paused launcher](drain_order_goes_to_paused_launcher.md)
- [`ferry drain` called a piped secret empty](drain_reads_piped_secret_twice.md)
- [A drain never ended beside a slow node](drain_waits_for_shunned_mirror.md)
- [A double crash just after the start was waited for without end](early_double_crash_is_waited_for.md)
- [A copy that was accepted could not be filled](earmarked_memory_is_refused.md)
- [einsum rounded its scale before it multiplied](einsum_rounds_its_scale.md)
- [An election costs a healthy member its vote](election_costs_a_member_its_vote.md)
- [An element was torn between two pieces](element_torn_between_pieces.md)
- [Emptying /dev/shm ended the job](emptied_dev_shm_ends_job.md)
- [An etcd that came back empty during a rejoin ended the job](emptied_etcd_during_rejoin_ends_job.md)
- [A short pause expelled a warned machine whose ranks still ran](emptied_machine_expelled_in_pause.md)
- [An empty agent expelled a node with ranks](empty_agent_expels_healthy_node.md)
- [An agent without ranks was refused for want of their buffers](empty_agent_needs_ranks_memory.md)
- [An empty etcd refused the job's password](empty_etcd_refuses_password_and_stalls_job.md)
- [An emptied folder barred arrivals to a job with its own etcd](empty_folder_bars_arrivals_to_own_etcd.md)
- [A node that was almost empty tore a row with an odd end](empty_node_tears_odd_row.md)
- [A round that nobody was in used up a group's news of a failure](empty_round_hides_failure.md)
- [An emptied folder and a crash passed for the end of the job](empty_store_and_crash_pass_for_end.md)
- [A store that comes back empty starts a second job](empty_store_makes_second_job.md)
- [After a failover, an access that had ended still undid an atomic](ended_access_is_put_twice.md)
- [The end of an access to unmirrored memory passed an earlier put](ended_access_passes_write.md)
- [An access that had ended undid another rank's atomic](ended_access_undoes_atomic.md)
- [An ended job left a badge in etcd](ended_job_leaves_badge_in_etcd.md)
- [A repair began again for ever under `ulimit -v`](endless_repair_under_ulimit.md)
- [Waits that only a person could end did not say so](endless_waits_gave_no_advice.md)
- [A job hung when its etcd came back empty](etcd_comes_back_empty.md)
- [An etcd with an old disk confirmed a machine that had been expelled](etcd_comes_back_old.md)
- [Not promised: etcd comes back old to nobody](etcd_comes_back_old_to_nobody.md)
- [A healthy machine noticed too late that etcd had come back old](etcd_hold_is_shorter_than_retry.md)
- [When no rank survived, a slow launcher lost etcd before it heard of that](etcd_leaves_before_last_death_is_heard.md)
- [An etcd that had gone back passed for one that cannot have](etcd_proves_too_much.md)
- [A job that grew into other zones kept its log in the first](etcd_stays_in_first_zone.md)
- [An eviction made the log leave etcd for good](eviction_moves_log_out_of_etcd.md)
- [A rank that was frozen until its expulsion read old sealed bytes](expelled_frozen_rank_reads_sealed_bytes.md)
- [A warned machine that was expelled exited with 0](expelled_leaver_exits_0.md)
- [An export to `link/../x` went to another folder](export_goes_up_before_link.md)
- [An export inside a write block published a file without a dead rank's stores](export_in_block_is_torn_by_death.md)
- [An export could replace a user's file](export_replaces_file_without_links.md)
- [Exports to Zarr and HDF5 were not synced](exports_not_synced.md)
- [A listing that failed passed for a removed log](failed_listing_passes_for_removal.md)
- [A save that filled the disk at its manifest kept the room](failed_manifest_keeps_its_room.md)
- [A rank failed after `ferry_finalize`, and other machines exited with 0](failed_rank_exit_0_elsewhere.md)
- [A rank that failed lost its last output](failed_rank_loses_its_output.md)
- [One failed read deletes a running job](failed_read_deletes_running_job.md)
- [A passing error of an input's disk barred sound newcomers, and let others in](failed_read_passes_for_other_input.md)
- [A passing error of the program's disk gave a rank up for good](failed_read_passes_for_other_program.md)
- [A machine that the folder had failed ended with the keeper](failing_folder_and_dead_keeper.md)
- [Ranks far from a silent node gave up in waves](far_ranks_give_up_in_waves.md)
- [A fence forgot a lost put once its node was back](fence_forgets_lost_put_once_node_is_back.md)
- [A fence gave `FERRY_OK` while its data had one whole copy](fence_ok_with_one_copy.md)
- [A fence gave `FERRY_OK` for a confirmed write that had lost a copy](fence_overlooks_lost_copy.md)
- [A fence gave OK while one more crash would end the job's etcd](fence_vouches_while_etcd_has_bare_majority.md)
- [Passwords and settings from Windows were refused without their cause](files_from_windows_are_refused.md)
- [Under mpirun, an agent ended in a long cut if its ranks and the filter of their errors had](filter_ends_agent_in_cut.md)
- [Survivors got different statuses from `ferry_finalize`](finalize_differs_on_inexact_sum.md)
- [ferry_finalize dropped an unfinished get from another node](finalize_drops_far_get.md)
- [A get under a firm seal passed its cache by](firm_get_misses_cache.md)
- [A firm seal could not end after the crash of a node without live ranks](firm_seal_outlasts_rankless_crash.md)
- [A job whose log was silent at its first entry point had no heirs](first_entry_in_outage_leaves_no_heirs.md)
- [A job's first fence could wait for a sixteenth of a lease](first_fence_waits_for_a_tick.md)
- [A flag that had been cleared was raised again](flag_raised_twice.md)
- [A link that was up only for moments counted as cut throughout](flapping_link_counts_as_one_cut.md)
- [A machine whose link flapped expelled healthy nodes](flapping_machine_expels_others.md)
- [Sums of float16 overflowed between ranks](float16_sum_overflows_between_ranks.md)
- [A flood of strangers pushed out members' handshakes](flood_displaces_only_itself.md)
- [The end of a phase lost sums when one rank was short of memory](fold_short_of_memory_loses_sums.md)
- [The fold took a failed allocation for a loss](fold_takes_failed_malloc_for_loss.md)
- [An empty folder or a compacted etcd ended a healthy job](folder_back_empty_ends_job.md)
- [A folder that misbehaved gave the log two histories](folder_log_forks.md)
- [A folder that took no more files stopped the job](folder_log_stalls.md)
- [A folder that took no writes expelled healthy nodes](folder_without_writes_expels_healthy_node.md)
- [A firewall's reset ended an agent that others needed](forged_reset_ends_agent.md)
- [Forged resets ended launchers](forged_resets_end_launchers.md)
- [Forgotten rejoin deletes meeting](forgotten_rejoin_deletes_meeting.md)
- [A fork hung in a program that stops its threads with signals](fork_deadlocks_with_collector.md)
- [A child that had no copies yet crashed if it forked](fork_in_new_child_crashes.md)
- [A child in a new PID namespace crashed if it forked](fork_in_new_pid_namespace_crashes.md)
- [A fork waited for the buffers' mutexes](fork_waits_for_buffers.md)
- [A fork in a signal handler crashed a rank that was forking](fork_within_fork_crashes_rank.md)
- [A forked child crashed under UCX](forked_child_crashes_under_ucx.md)
- [Machines that had acted on different logs hung](forked_histories_end_job.md)
- [Fortran's ferry_alloc linked only with one underscore](fortran_alloc_needs_one_underscore.md)
- [Fortran gave a pointer that reached beyond its part](fortran_count_is_not_checked.md)
- [Fortran's empty group stood for the whole job](fortran_empty_group_is_whole_job.md)
- [A Fortran fence stopped its program between two repairs](fortran_fence_outlasts_two_repairs.md)
- [Fortran's threads got messages of each other's length](fortran_messages_race_in_threads.md)
- [A refused accumulate still stopped a Fortran pool](fortran_refused_accumulate_stops_task.md)
- [Fortran refused an unallocated group](fortran_refuses_absent_group.md)
- [A pool failed if a task was run again from a larger scratch array](fortran_rerun_from_larger_scratch.md)
- [A Fortran section that ran backwards ended its rank when memory was short](fortran_section_ends_rank.md)
- [A repair of other memory stopped a Fortran program](fortran_stops_in_long_repair.md)
- [A pause stopped a Fortran pool](fortran_task_stops_in_pause.md)
- [A Fortran put of transposed components moved another component](fortran_transposed_components.md)
- [The transpose of a polymorphic argument's only component had the wrong elements](fortran_transposed_polymorphic.md)
- [A free or a phase hid another rank's write from a Python block](free_or_phase_hides_conflict.md)
- [A write access to a freed segment kept a node from being drained](freed_access_blocks_drain.md)
- [A freed part stayed for ever](freed_part_stays_for_ever.md)
- [Drained machines that were frozen together vouched for each other](frozen_drained_machines_vouch_for_each_other.md)
- [Machines that were frozen together vouched for each other](frozen_machines_vouch_for_each_other.md)
- [With /dev/shm full, one crash ended the job](full_dev_shm_ends_members.md)
- [A failed save destroyed one that had come from a backup](full_disk_destroys_save_that_was_copied_twice.md)
- [A full etcd expelled healthy nodes](full_etcd_expels_healthy_nodes.md)
- [A full link got healthy nodes expelled](full_link_expels_healthy_nodes.md)
- [With almost no memory left, one paused mirror held up transfers to healthy nodes](full_machine_blocks_healthy_nodes.md)
- [A machine that stayed out of memory had its agents killed before smaller processes](full_machine_kills_agents.md)
- [A machine that was full for a moment left writes with one copy](full_machine_unprotects_at_once.md)
- [One machine's fault ends all that gather](gathering_ends_with_one_machine.md)
- [A get passed an unconfirmed write to other bytes of its word](get_passes_write_to_its_word.md)
- [A get from an odd offset tore a word that was being stored](get_tears_stored_word.md)
- [A get waited behind a write to other bytes that was under way at a pause](get_waits_behind_unconfirmed_write.md)
- [Gets waited if a rank failed while one node of two was paused](gets_wait_after_failure_in_pause.md)
- [Gets waited behind another rank's held write](gets_wait_behind_held_write.md)
- [Holders that had been given up answered their own ranks' gets](given_up_holders_answer_own_gets.md)
- [Holders that had been given up confirmed writes](given_up_holders_confirm_lost_writes.md)
- [Bound: holders that were wrongly given up go on answering their own ranks](given_up_holders_go_on.md)
- [Holders that had been given up still confirmed writes, in a larger job or after a pause](given_up_holders_hear_only_each_other.md)
- [A wait that was given up put fenced data out of reach](given_up_wait_loses_fenced_data.md)
- [A global array refused a `ctypes.c_double` as its quantum](global_array_refuses_a_c_double_quantum.md)
- [`ferry drain --gone` expelled a node that answered](gone_said_of_a_living_node.md)
- [The examples `gram.py` and `gram.f90` stopped at a fault](gram_examples_stop_at_a_fault.md)
- [A group's collective hid an outsider's death from a wait](group_collective_hides_death_from_wait.md)
- [A group that only its members made hung](group_made_by_its_members_hangs.md)
- [Members of a group got different statuses from one collective](group_members_differ_on_inexact_sum.md)
- [A group's segment was out of reach once all its members had died](group_segment_outlives_its_members.md)
- [A group used up the report of a failure that the whole job was owed](group_uses_up_report_of_failure.md)
- [A group waited for a paused node that it had never used](group_waits_for_paused_outsider.md)
- [A group waited for a member whose call had been refused](group_waits_for_refused_member.md)
- [Groups grew the agent](groups_grow_the_agent.md)
- [Two groups on one path replaced each other's saves](groups_on_one_path_replace_each_others_saves.md)
- [Two groups that saved to one path at once were both told that they had](groups_save_to_one_path_at_once.md)
- [Two groups took the same slot of a dead rank, which cost data or its newcomers](groups_share_a_dead_ranks_slot.md)
- [A secret that others could read or guess was accepted](guessable_secret_is_accepted.md)
- [Halcyon gave up a checkpoint before it had a new one](halcyon_drops_checkpoint_first.md)
- [Halcyon refused its own checkpoint of format 1](halcyon_refuses_its_older_checkpoint.md)
- [Halcyon replaced the input of a checkpoint whose disk was mounted late](halcyon_replaces_missed_input.md)
- [A resumed Halcyon stopped if a rank failed while it allocated](halcyon_resume_loses_a_rank_early.md)
- [A resumed Halcyon said that its input was mirrored, and it was not](halcyon_resumes_unmirrored_input.md)
- [Halcyon started gets twice, and gave wrong answers](halcyon_starts_gets_twice.md)
- [Half a scatter passed for a whole task](half_a_scatter_passes_for_a_task.md)
- [Half-made copies filled a machine for good](half_copies_fill_machine.md)
- [A machine with a wrong MTU expelled healthy nodes](half_failed_machine_expels_others.md)
- [A half-failed machine was slow to fail](half_failed_machine_is_slow_to_fail.md)
- [Two calls on a half-failed node outlasted their timeout](half_failed_node_outwaits_timeout.md)
- [A log that was half removed looked whole](half_removed_log_looks_whole.md)
- [NumPy called an unfinished read unequal to its own data](handle_is_called_unequal.md)
- [Strangers' handshakes starve etcd](handshakes_starve_etcd.md)
- [A hang-up right after a warning counted as a second one](hang_up_counts_as_second_warning.md)
- [A hang-up ended the members of etcd](hang_up_ends_members.md)
- [A hard limit on processor time killed both holders](hard_time_limit_kills_agents.md)
- [A full disk crashed the rank that wrote HDF5](hdf5_crashes_on_full_disk.md)
- [A crash in `to_hdf5` left an empty file with the final name](hdf5_leaves_empty_file.md)
- [A node that had just healed expelled a healthy one](healed_node_expels_healthy_one.md)
- [An heir got another array's values](heir_gets_other_arrays_values.md)
- [An heir got a rounded sum without `FERRY_ERR_INEXACT`](heir_gets_rounded_sum.md)
- [An heir missed fenced sums of a segment that the entry point had not named](heir_misses_sums_of_unnamed_segment.md)
- [Heirs lacked fenced sums, saw writes out of order, and got a rounded sum without a warning](heir_misses_what_a_pool_held_back.md)
- [Heirs lacked fenced sums that no survivor could deliver](heir_misses_parked_sums_of_repeated_task.md)
- [A dead process's sum appeared after its newcomer had caught up](late_sum_follows_newcomer.md)
- [A machine that held back from etcd took its own hold for an absence](hold_renews_itself.md)
- [A test's two holders outlived their loss of power](holders_outlive_their_loss_of_power.md)
- [A hot block flooded its link](hot_block_floods_its_link.md)
- [Two hot blocks that shared a counter never got partial sums](hot_blocks_wear_each_other_down.md)
- [A hung disk under `--pid-file` blocked the launcher](hung_pid_file_blocks_launcher.md)
- [A rank's death stopped its launcher while the program's disk hung](hung_program_disk_stops_launcher.md)
- [Idle callers push out a launcher's tether](idle_callers_push_out_tether.md)
- [Idle connections to the log's port ended a job](idle_connections_end_mpi_job.md)
- [Idle connections kill etcd](idle_connections_kill_etcd.md)
- [An inexact sum under an access was forgotten when its writer died](inexact_sum_under_access_is_forgotten.md)
- [ferry info showed defaults that were not in force](info_shows_wrong_defaults.md)
- [A rank that ran out of heap in `ferry_init` could never join](init_without_heap_cannot_be_repeated.md)
- [A rank without heap left ferry_init_mpi alone](init_without_heap_leaves_alone.md)
- [Ctrl-C at the end of `a += b` left the ranks with different arrays](interrupted_update_splits_array.md)
- [A job never began if its keeper went before the first event](keeper_goes_before_first_event.md)
- [A kernel without memory would kill the agent first](kernel_kills_agent_first.md)
- [Killed job leaves etcd in memory](killed_job_leaves_etcd_in_memory.md)
- [A job that was killed while it saved could leave no room for any later save](killed_save_fills_disk.md)
- [After a warning, `--label` dropped output in silence](label_drops_output_after_warning.md)
- [At the limit on threads, one crash or one warning ended every launcher](lack_of_threads_ends_launchers.md)
- [A lane could keep its 2 MiB after a recall](lanes_keep_pages_after_recall.md)
- [A large cache left a forked child without its buffers](large_cache_leaves_child_no_buffers.md)
- [Pages of 64 KiB aborted the agent](large_pages_abort_agent.md)
- [A large ulimit -s ended the agents](large_stack_limit_ends_both_holders.md)
- [A large stack limit killed the job's etcd](large_stack_limit_kills_own_etcd.md)
- [After the loss of the largest zone, a survivor waited for its machines](largest_zone_stalls_survivor.md)
- [The loss of the largest zone, with etcd's leader, left the survivors waiting for their operator](largest_zone_takes_leader_of_etcd.md)
- [The last admitted rank took the job's memory along](last_admitted_rank_takes_memory_along.md)
- [The last of three machines gave itself up](last_machine_gives_itself_up.md)
- [The last machine went on with a job that a rejoiner had ended](last_machine_revives_ended_job.md)
- [A launcher gave 0 for a job in which nothing was alive](last_nodes_die_exit_0.md)
- [A copy of a warning that was read late counted as a second one](late_copy_of_warning.md)
- [A late delivery doubled a sum that another run had made](late_delivery_doubles_a_repeated_sum.md)
- [A look that failed did not guard the save](late_disk_behind_link_loses_its_save.md)
- [A late disk passed for the folder that it hid](late_disk_with_same_inode_loses_its_save.md)
- [A late machine took the job's output for an input](late_machine_takes_output_for_input.md)
- [A rank that woke late emptied a Zarr export](late_rank_empties_zarr.md)
- [A rejoin that was held up deposed an agent that came after it](late_rejoin_deposes_younger_agent.md)
- [A failed holder's put landed after its mutex had been taken over](late_write_after_mutex_takeover.md)
- [A write that was under way at a restore ended the job](late_write_forks_restored_log.md)
- [A rank that took no mutex could see a failed holder's write land after the takeover](late_write_seen_without_the_mutex.md)
- [A conflict after an exact sum hid that it had left its range](later_conflict_hides_inexact_sum.md)
- [A failed malloc or a limit's signal ended the launcher, and all its nodes with it](launcher_dies_of_a_limit.md)
- [A launcher that stands by outlives its job](launcher_stands_by_for_ever.md)
- [Launchers dialled each other without end](launchers_dial_without_end.md)
- [Launchers waited for ever for a dead etcd](launchers_wait_for_dead_etcd.md)
- [A machine that left in good order killed the filters of its ranks' output](leaver_kills_filter_of_output.md)
- [Warned machines handed nothing to a drained node](leavers_shun_drained_node.md)
- [One crash after a leaving ended the job with its log (K7)](leaving_costs_etcd.md)
- [A Python collective was skipped after a pool that was left](left_pool_skips_collective.md)
- [The fuzzer of the links counted one connection too few](links_fuzzer_miscounts_resets.md)
- [NumPy could no longer compare a list of remote elements](listed_element_is_refused.md)
- [NumPy called an unfinished read in a list unequal to its own data](listed_handle_is_called_unequal.md)
- [A machine took a live keeper for dead](live_keeper_is_taken_for_dead.md)
- [Every pool failed once the lowest rank had outlived its memory](living_rank_without_memory_fails_pools.md)
- [A load that lacked room counted as having got its save](load_without_room_keeps_save.md)
- [An atomic within the node returned unapplied](local_atomic_returns_unapplied.md)
- [A put within the node gave `FERRY_OK` before it was applied](local_put_returns_unapplied.md)
- [Local stranger stalls agent](local_stranger_stalls_agent.md)
- [A short pause ended a job in `local_tiles()`](local_tiles_gives_up.md)
- [`local_tiles()` in a loop kept every copy of the tiles](local_tiles_keeps_every_copy.md)
- [Local ranks' visitors took more places than a copy has](local_visitors_overfill_the_tallies.md)
- [A lock after a failed allocation was not held](lock_after_failed_malloc_is_not_held.md)
- [A lock blamed a healthy node for its last attempt](lock_blames_healthy_node.md)
- [A lock that timed out took the mutex later](lock_taken_after_timeout.md)
- [Python's `locked()` and Fortran's locks and pools waited without limit or message](locks_never_give_up.md)
- [The log never returned to etcd](log_never_returns_to_etcd.md)
- [Without a launcher, a long cut from node 0 ended the other agents](long_cut_ends_unlaunched_agents.md)
- [A long cut of the last holders lost their memory](long_cut_of_last_holders.md)
- [Long names of jobs passed for one](long_job_names_pass_for_one.md)
- [A long lease ended a healthy job](long_lease_ends_the_job.md)
- [A long outage ended the README's loop](long_outage_ends_pool_loop.md)
- [A long pause of a last holder lost its data](long_pause_of_last_holder_loses_data.md)
- [A long put could tear a misaligned element](long_put_tears_misaligned_element.md)
- [A long task could forget that it had differed from its last run](long_task_forgets_that_it_differed.md)
- [A fence gave `FERRY_OK` for a lost write, while another call held the news](loss_held_by_a_refused_call.md)
- [A link that still lost packets got its copies back](lossy_link_returns_too_soon.md)
- [An argument in lost memory took one rank out of a Python collective alone](lost_argument_leaves_ranks_behind.md)
- [A failed allocation turned some lost blocks into a lost segment](lost_blocks_without_heap.md)
- [A group that lay in lost memory took one rank out of a Python `alloc` alone](lost_group_leaves_ranks_behind.md)
- [A rank whose node was lost passed a wrong value on by a file](lost_node_leaves_wrong_file.md)
- [Lost partial sums spoilt blocks that they were not for](lost_partial_sums_bar_saves.md)
- [Lost partial sums spoilt their whole segment (K14)](lost_partial_sums_spoil_segment.md)
- [An agent took the end of a filter, or of its machine's step, for the end of the job](lost_reader_ends_agent_in_cut.md)
- [Half-done work replaced a save, because its refusal had been used up](lost_save_uses_up_refusal.md)
- [Writes to lost memory kept every newcomer out](lost_scratch_keeps_newcomers_out.md)
- [A machine that was killed twice was waited for](machine_killed_twice_is_waited_for.md)
- [A machine that had lost its way to etcd hung the job](machine_without_etcd_hangs_job.md)
- [Machines from before and after a move of the log ignored each other](machines_from_before_and_after_move_ignore_each_other.md)
- [A deleted manifest looked like no save, and another save's was believed](manifest_deleted_or_exchanged.md)
- [Many paused nodes used up a rank's buffers](many_paused_nodes_use_up_buffers.md)
- [Under ulimit -d, a pause stopped the healthy agents of nodes with many ranks](many_ranks_exhaust_agent.md)
- [Many readers never finished](many_readers_never_finish.md)
- [A pool ended well with a wrong sum, if a marked rank shared its bad value and then died](marked_rank_leaves_wrong_input.md)
- [A masked array got past the check of a group](masked_group_leaves_ranks_behind.md)
- [A masked reply made a healthy link look damaged](masked_reply_damages_its_twin.md)
- [A member of a job's etcd sometimes could not listen](member_finds_its_port_taken.md)
- [A launcher that stays only for its member of etcd misses the job's end](member_without_nodes_misses_end.md)
- [Nobody moved the log when no member of etcd had a node](members_without_nodes_never_move_log.md)
- [A mended node was judged by an old reading, and by its references' full links](mended_node_tests_badly.md)
- [Merging rounded an exact sum that stayed in its range](merge_takes_exact_sum_out_of_range.md)
- [A merge into a node without memory never ended](merge_without_memory_hangs.md)
- [A mild spell cost a shard, and a link of half the speed was slow by chance](mild_spells_move_shards.md)
- [Both copies stayed on one machine](mirror_stays_on_own_machine.md)
- [A missed save was deleted in three more ways](missed_save_is_deleted_in_other_ways.md)
- [A missed save with a lower number was deleted](missed_save_with_lower_number_is_deleted.md)
- [Locking memory in a phase filled in its partial sums](mlockall_fills_partial_sums.md)
- [A move that landed just after a death cost the healthy mirror](move_lands_just_after_death.md)
- [A move gave up a healthy mirror for a dead node](move_lands_on_dead_node.md)
- [Nobody said that the log had moved](move_of_log_goes_untold.md)
- [Two moves were begun and withdrawn for ever](moves_are_withdrawn_for_ever.md)
- [An MPI operator that called ferry hung a wait](mpi_callback_deadlocks_in_wait.md)
- [Under MPI, the job ended with its first agent](mpi_job_ends_with_first_agent.md)
- [A job without a launcher was let in though it would run out of descriptors](mpi_job_outgrows_descriptors.md)
- [An MPI job applied bytes that a relay had changed](mpi_job_takes_changed_traffic.md)
- [An open MPI message hung ferry's waits](mpi_send_hangs_in_ferry_barrier.md)
- [Under MPICH, an agent took the end of its machine's proxy for the end of the job](mpich_proxy_ends_agent_in_cut.md)
- [Ranks that waited for a mutex kept the agents busy](mutex_waiters_burn_cores.md)
- [A second job of a name removed the files of the first](namesake_removes_living_jobs_files.md)
- [A namesake removed a living job's log that it could not read](namesake_removes_log_it_cannot_read.md)
- [A sum of NaNs had different bits on the two paths](nan_bits_differ_by_path.md)
- [A 32-bit compare-and-swap stored though the values differed](narrow_compare_swap_stores_on_mismatch.md)
- [A neighbour's gets kept a stuck call from timing out](neighbours_gets_stop_the_clock.md)
- [An outage of the network ended the job](network_outage_ends_the_job.md)
- [A restarted agent took the answer to its predecessor's get](new_agent_takes_old_agents_answer.md)
- [New machines take a suspended job for dead](new_machines_start_second_job.md)
- [A new mirror without the store stopped healthy memory](new_mirror_loses_store.md)
- [Memory stopped answering for a mirror that lacked the store](new_mirror_without_store.md)
- [A new partner made a sick node trust itself](new_partner_clears_sick_node.md)
- [A new thread was told that it held a mutex](new_thread_told_it_holds_mutex.md)
- [A newcomer that stored through a pointer too early died without a word](newcomer_dies_without_a_word.md)
- [A newcomer was given a segment that its group had freed](newcomer_gets_freed_segment.md)
- [A freed segment came back as a lost one](newcomer_gets_freed_segment_of_crashed_node.md)
- [A newcomer was sent the socket that its predecessor had asked for](newcomer_gets_predecessors_socket.md)
- [A newcomer mapped a changed input](newcomer_holds_changed_input.md)
- [A newcomer added sums with an upgraded package](newcomer_imports_other_package.md)
- [A newcomer's first collective left dead ranks out in silence](newcomer_is_not_told_of_deaths.md)
- [A newcomer overwrote copies that it had not delivered](newcomer_overwrites_undelivered_copies.md)
- [A newcomer read a changed file in a named folder](newcomer_reads_changed_folder.md)
- [A newcomer read a replaced input that ranks had opened for update](newcomer_reads_input_opened_for_update.md)
- [A newcomer reads other input than the job](newcomer_reads_unnamed_input.md)
- [A newcomer refused a group's empty part](newcomer_refuses_groups_empty_part.md)
- [A newcomer repeated a store through a pointer](newcomer_repeats_pointer_store.md)
- [A newcomer ran edited code that was named in `bash -c`, or in other usual ways](newcomer_runs_code_named_in_other_ways.md)
- [A machine or a newcomer adds sums from other code](newcomer_runs_other_code.md)
- [A newcomer's wait missed a death that nobody had been shown](newcomer_waits_for_any_dead_rank.md)
- [A machine that rounded differently ended the healthy job](newcomer_with_other_rounding_ends_job.md)
- [Newcomers forgot a failed rank's inexact sum](newcomers_forget_inexact_sum.md)
- [Four ways in which a rounded sum was never told](rounded_sum_is_never_told.md)
- [A group of newcomers saved half-done work](newcomers_group_saves_half_done_work.md)
- [Newcomers took a pool that the dead had stopped for a whole one](newcomers_take_stopped_pool_for_whole.md)
- [A task's next call was taken for another try](next_call_is_taken_for_a_retry.md)
- [Nobody took over from one of two machines](no_failover_for_a_machine.md)
- [A rank without heap left a collective alone (K19)](no_heap_between_rounds.md)
- [A table of sizes, or a repair's gate, ended agents](no_room_for_tables_or_gates.md)
- [A rank was given up because its agent had died four times](node_deaths_use_up_restarts.md)
- [Noise in place of a manifest of format 1 passed for no save](noise_for_a_manifest_passes_for_no_save.md)
- [Unsigned memory refused Python's integers](numpy2_refuses_int_for_unsigned.md)
- [`np.add.at(np.asarray(a), ...)` changed nothing, and raised nothing (K24)](numpy_add_at.md)
- [`np.add.at(np.asarray(a[...]), ...)` raised nothing](numpy_add_at_on_a_read.md)
- [`np.add.at` on a kept `np.asarray(a)` was reported late](numpy_add_at_on_kept_copy.md)
- [A long row with an odd end could not be read while a few of its bytes were busy](odd_row_without_copy_cannot_be_read.md)
- [Rows with an odd end outgrew an agent's quota](odd_rows_outgrow_quota.md)
- [A success that was not etcd's crashed every launcher](odd_success_crashes_launchers.md)
- [A folder that was away and came back older ended the job](old_folder_ends_job.md)
- [An older folder hid an expulsion](old_folder_hides_expulsion.md)
- [A folder that came back older took back a fenced write](old_folder_takes_back_fenced_write.md)
- [An old shadow overwrote a segment that had been reused](old_shadow_overwrites_reused_segment.md)
- [A slow link was cleared by what it had carried before it slowed](old_traffic_clears_slow_node.md)
- [One answer gave a held write another whole timeout](one_answer_restarts_timeout.md)
- [One node that kept crashing failed a sound pool](one_bad_node_fails_pool.md)
- [One bad speed test kept a mended node idle for twice as long](one_bad_test_delays_return.md)
- [One node expelled both holders of a shard](one_node_expels_both_holders.md)
- [One put ended both holders](one_put_ends_both_holders.md)
- [One warning counted as two](one_warning_counts_twice.md)
- [Two copies in one zone were fenced without a word](one_zone_is_no_protection.md)
- [The only keeper of a log kept its number without a node](only_keeper_gives_up_its_number.md)
- [One crash and a pause of etcd ended the job](only_member_is_paused.md)
- [A pause of the only member of etcd, just after a crash, ended the job](only_member_is_paused_at_once.md)
- [An open access had its whole part fetched again](open_access_refetches_whole_part.md)
- [An etcd without passwords took no choice](open_etcd_takes_no_choice.md)
- [An open save could not be read after chdir](open_save_after_chdir.md)
- [Other fences overlooked a lost write](other_fences_overlook_lost_write.md)
- [Under other launchers, each copy silently became a job of one rank](other_launchers_split_the_job.md)
- [One read that succeeded vouched for another that had failed](other_read_vouches_for_failed_one.md)
- [An outage of the log ended a healthy barrier](outage_ends_wait_for_computing_rank.md)
- [Asking all nodes in an outage ended a job, and missed the far ones](outage_makes_harmless_cut_end_job.md)
- [`Outlives` misjudged the job's log, both ways](outlives_misjudges_the_log.md)
- [The launcher killed a filter of the output, and exited with 0](output_filter_is_killed.md)
- [A job's own output keeps a newcomer out](output_keeps_newcomer_out.md)
- [A replaced save that a crash had left barred all later ones](outranked_save_bars_later_saves.md)
- [A job could not replace its own damaged save](own_damaged_save_bars_all_later_saves.md)
- [A rank read its own write, and a failover then reordered it (K17)](own_write_seen_then_reordered.md)
- [A rank's own write under its access was kept in place and lost in a copy](own_write_under_access_differs.md)
- [A partial sum that began as a copy of its block was rounded for what the block no longer held](partial_sum_begins_at_stale_copy.md)
- [Partly open: heirs, and ranks that gave up, cannot read partial sums or save](partial_sums_out_of_reach.md)
- [What was left of a save passed for none](partly_copied_save_passes_for_none.md)
- [One death ended a Python job at its next entry point](passed_over_death_reaches_entry.md)
- [A passing lack of room left writes with one copy](passing_lack_of_room_unprotects.md)
- [etcd's password went in plain text despite a certificate](password_goes_plain_despite_ca.md)
- [A pause made the README's loop fail](pause_fails_call_of_task.md)
- [A long pause of the log's keeper ended the job (K3)](pause_of_machine_with_log.md)
- [A pause could have a task run again](pause_repeats_task.md)
- [A write during a pause gave up the paused node's copy](pause_write_crash.md)
- [Paused nodes blocked healthy targets](paused_nodes_block_healthy_targets.md)
- [A phase that one rank began without heap lost sums](phase_begun_without_heap_loses_sums.md)
- [An inexact sum was forgotten when its writer died](phase_forgets_inexact_sum.md)
- [A phase kept a later write without an earlier one](phase_keeps_later_write_only.md)
- [A phase's sums showed in a read access in place, and not in a copy](phase_shows_in_read_access.md)
- [Another user could have `--pid-file` overwrite a file](pid_file_follows_symlink.md)
- [`--pid-file` destroyed a device, a link or a pipe](pid_file_replaces_device.md)
- [On a fresh Debian, `pip install .` and `scripts/test` failed for want of make](pip_needs_make.md)
- [A job without `--survive` waited for ever for its first machine](plain_job_outwaits_its_first_machine.md)
- [Kubernetes' modes and variables stopped jobs](pods_are_locked_out.md)
- [A request that was only tested never timed out](polled_request_never_times_out.md)
- [A refused epoll_ctl ended the agent](poller_without_watches.md)
- [Polling through a repair flooded the errors](polling_in_repair_floods_errors.md)
- [A lane that was polling missed a recall, and an allocation that would have fitted was refused](polling_lane_misses_recall.md)
- [A pool vouched for a wrong sum, after a rank had shared a bad value and died](pool_ends_well_with_wrong_shared_value.md)
- [A pool forgot a lost write when the rank that had found it died](pool_forgets_loss_when_its_finder_dies.md)
- [A pool's end reported a death that its beginning had reported](pool_reports_a_death_twice.md)
- [A pool took the room that the repair of a group's segment needed](pool_takes_room_of_group.md)
- [A pool's tallies took the room that a repair needed](pool_takes_room_of_repair.md)
- [A task's sum was wrong if it only logged an error, or read in another thread](pool_trusts_whoever_asks.md)
- [A pool waited for a silent holder without a word](pool_waits_in_silence.md)
- [In Python, a pool's entry point hid a death from the next `ferry.admit`](pools_entry_point_hides_death.md)
- [What a program printed went into a save](printing_into_a_save.md)
- [A test of packing failed now and then](probes_count_as_packed_data.md)
- [Small faults of the profile, the status and the metrics](profile_and_metrics_mislead.md)
- [A proxy's outage passed for the death of the nodes behind it](proxy_restart_expels_healthy_node.md)
- [A proxy's error crashed every launcher](proxys_error_crashes_launchers.md)
- [Once a job's older files were purged, no machine could join it](purged_old_files_bar_replacements.md)
- [An expelled machine put back its own history, and went on](put_back_makes_two_histories.md)
- [One expelled machine's put-back let another revive an ended job](put_back_revives_ended_job.md)
- [A run that was put back misled a later job's rejoiner](put_back_run_misleads_rejoiner.md)
- [A stale request that Python dropped failed the open pool](python_abandon_marks_its_rank.md)
- [Equal types passed for different calls](python_agreement_compared_reprs.md)
- [Ranks allocated one segment with different types](python_alloc_takes_differing_types.md)
- [Contractions and sums gave other bits after a crash](python_bits_change_after_crash.md)
- [A contraction's bits depended on which rank took a task](python_bits_depend_on_gaps_in_a_panel.md)
- [A Python block whose memory was lost went on giving its old values](python_block_hides_a_loss.md)
- [A Python block got wrong values when its segment was freed](python_block_is_fetched_while_freed.md)
- [`Generator.permuted(tile, out=tile)` raised `TypeError`](python_block_is_refused_by_permuted.md)
- [A Python block dropped some of the other ranks' fenced sums](python_block_keeps_some_sums.md)
- [Some methods of a Python block did nothing, or gave old values](python_block_methods_differ.md)
- [A Python block missed another rank's write, and then its own store](python_block_misses_a_store.md)
- [A Python block missed a write that only a flag had ordered](python_block_misses_write_behind_flag.md)
- [A Python block missed a write that was ordered outside ferry](python_block_misses_write_behind_message.md)
- [A block of `local_tiles()` undid other ranks' fenced writes](python_block_overwrites_others.md)
- [A statement in a Python block raised `Unreachable` when it was half done](python_block_refuses_half_a_statement.md)
- [A pause had a Python task run twice if it used a block](python_block_reruns_its_task.md)
- [A buffer that was read after its job crashed the rank](python_buffer_after_session.md)
- [Ranks in Python could not share a segment with ranks in C](python_cannot_share_segments_with_c.md)
- [A collective that was done raised `NoMemory` on one rank](python_catching_up_refuses_done_call.md)
- [One rank's caught mistake hung the others](python_caught_mistake_hangs_job.md)
- [A collective inside a write block saw only some of its stores](python_collective_in_block_sees_some_stores.md)
- [Arrays that nobody referred to were not freed](python_cycles_keep_arrays.md)
- [`elementwise` lent out the caller's own array](python_elementwise_lends_operand.md)
- [An exception in one rank hung the job](python_exception_hangs_mpi_job.md)
- [`to_zarr` ignored `write_empty_chunks`, and a failed export's errors differed](python_export_drops_option_and_splits_errors.md)
- [A failed export's error could not be pickled](python_export_error_cannot_be_pickled.md)
- [An export overwrote an earlier one's data](python_export_writes_other_files.md)
- [`from_dataset` left holes, truncated packed numbers, and refused arrays as elements](python_from_dataset_trusts_its_source.md)
- [What a Python heir copied into an open archive was lost](python_heir_leaves_archives_unreadable.md)
- [A Python heir lost what it had written](python_heir_loses_what_it_wrote.md)
- [Python said "done" before the work (K18), and could swallow an inexact sum (K25)](python_inexact_before_work.md)
- [A signal could leave a Python block open, or hang a pool](python_interrupt_at_an_end.md)
- [A signal at a Python pool's end hid its failure, or left it open](python_interrupt_forgets_pool.md)
- [An interrupted Python collective hid an inexact sum, a loss or a failed rank](python_interrupt_hides_warning.md)
- [An interruption left a mutex held, or a write access open](python_interrupt_keeps_mutex.md)
- [A Python read that was interrupted gave uninitialised memory](python_interrupt_leaves_holes.md)
- [A `TaskError` that one rank heard late cut a collective in half](python_late_task_error_splits_collective.md)
- [A load dropped tiles that the program had chosen](python_load_guesses_tiles.md)
- [A load cut arrays anew that the release had left alone](python_load_recuts_too_much.md)
- [A Python write returned before it was applied](python_local_write_returns_unapplied.md)
- [In a task, Python's lock() and unlock() raised during a pause](python_lock_in_a_task_raises_in_a_pause.md)
- [The end of `local_tiles()` was taken for a collective of the program's](python_lost_argument_splits_block.md)
- [A lost tile took one rank out of `local_tiles()` alone](python_lost_tile_leaves_ranks_behind.md)
- [Writes to a missing part vanished after a load](python_missing_part_drops_writes.md)
- [Python's global arrays and pools never timed out (K34)](python_never_times_out.md)
- [After a block, deep copies of `generator.permuted` all drew the same numbers](python_permuted_is_copied_with_its_generator.md)
- [A pickled array held no data, and named another in the next job](python_pickled_array.md)
- [A contraction of two numbers wrapped](python_product_of_numbers_wraps.md)
- [A Python block gave old values after a write that was ordered outside ferry](python_read_block_misses_write_behind_message.md)
- [A put of records was refused though its values fitted](python_record_put_refuses_fitting_values.md)
- [A put of records wrapped an integer](python_record_put_wraps.md)
- [A write to a global array was called refused when it was half done](python_refused_accumulate_is_half_done.md)
- [A global array stored a scalar that NumPy refuses](python_scalar_is_cast_blindly.md)
- [A segment had no parts after its job](python_segment_seems_empty_after_job.md)
- [Shuffling a remote view lost rows](python_shuffle_loses_rows.md)
- [A signal in a Python pool stayed with its sender](python_signal_in_pool_stays_with_sender.md)
- [Four answers that were not NumPy's](python_small_departures_from_numpy.md)
- [Odd state came back changed from a Python save](python_state_comes_back_changed.md)
- [Two arrays of one rank came back as one](python_state_joins_distinct_objects.md)
- [A newcomer's arrays were in another order, and its return ended the job](python_state_loses_its_layout.md)
- [Equal state was refused as different](python_state_with_gaps_refused.md)
- [Stores through a kept view, or by an early `np.add.at`, vanished](python_store_into_spent_copy.md)
- [A Python block's store was sent though the rank's put had replaced it](python_store_outlives_own_put.md)
- [Two ranks drew the same ticket under a Python block](python_store_undoes_atomics.md)
- [A Python task was run again for a wait that it had sat out](python_task_runs_again_for_a_wait.md)
- [A tile that was read after its block showed other memory](python_tile_after_block.md)
- [A global array that was assigned from its own tile got wrong values](python_tile_overwrites_its_source.md)
- [`local_tiles()` waited for memory that it did not need](python_tiles_wait_for_needless_memory.md)
- [A Python get that had timed out landed later, or passed for a write's timeout](python_timed_out_get_lands_later.md)
- [A timeout in reading a write's source passed for the write's own](python_timeout_of_source_drops_write.md)
- [Two Python blocks of one rank lost each other's stores](python_two_blocks_lose_stores.md)
- [A global array mixed the ranks' different records](python_unequal_records_are_mixed.md)
- [Assigning to a view's shape garbled its transfers](python_view_shape_assigned.md)
- [Python's waits heard Ctrl-C only when they returned](python_waits_hear_ctrl_c.md)
- [The queues of many agents outgrew the slack](queues_outgrow_slack.md)
- [A rank died in a failing sync, and a power cut left no save](rank_dies_in_failed_sync.md)
- [A rank joined another user's agent](rank_joins_strangers_agent.md)
- [A rank that was stopped before `ferry_init` hung its job](rank_stopped_before_init.md)
- [A rank that had given up a wait held the job for good](rank_that_gave_up_holds_job.md)
- [A rank that came back without its memory ended a job that had recovered](rank_with_lost_memory_comes_back.md)
- [Holders without a living rank vouched for an expelled node](rankless_holders_vouch_for_expelled.md)
- [Ranks agreed on a number by how NumPy prints it](ranks_agree_on_printed_number.md)
- [Ranks of two versions did not say so](ranks_of_two_versions_say_so.md)
- [Ranks that used up `ulimit -u` killed the job's etcd](ranks_threads_end_own_etcd.md)
- [An open read access let a dead rank's stores stay](read_access_lets_dead_ranks_stores_stay.md)
- [A read access showed the next segment's bytes](read_access_shows_next_segment.md)
- [An open read access turned to zeros after a pause](read_access_turns_to_zeros.md)
- [The README's example printed nothing if node 0 died](readme_example_prints_nothing.md)
- [A rebooted fleet took its job for ended](rebooted_fleet_takes_its_job_for_ended.md)
- [A machine that booted again passed for its dead member of etcd](rebooted_machine_passes_for_its_dead_member.md)
- [A refused access later undid another rank's stores](refused_access_undoes_others_stores.md)
- [One refused allocation left a node without its cache](refused_allocation_ends_cache.md)
- [A refused allocation kept the part of a rank that died in it](refused_allocation_keeps_room.md)
- [A refused call hid a lost write from the next flush](refused_call_hides_lost_write.md)
- [A machine that failed to rejoin ended the running job](rejoin_aborts_running_job.md)
- [A machine that rejoined before the job had started made it hang](rejoin_before_start_hangs.md)
- [A rejoin took a firewall's reset for the end of an agent](rejoin_believes_a_firewall.md)
- [`--rejoin` threw out a slow machine that was working](rejoin_replaces_slow_machine.md)
- [A rejoin gave a machine two launchers, and one ended the last copies](rejoin_splits_machine.md)
- [A rejoin took an agent for dead that it could not reach for a few seconds](rejoin_takes_silent_agent_for_dead.md)
- [A machine that rejoined an etcd with an old disk ended the job](rejoiner_forks_restored_etcd.md)
- [A machine that rejoined waited for its old port, and did not say so](rejoiner_waits_for_its_port.md)
- [Machines with the last release began a second job](release_begins_second_job.md)
- [A rank that locked again soon after unlocking starved those who waited](relocking_rank_starves_waiter.md)
- [A remote element to the left of a global array disagreed with its own number](remote_element_disagrees_with_its_number.md)
- [A folder that is mounted again is never used again](remounted_folder_stalls_job.md)
- [After /dev/shm was emptied, members of etcd could not be called again](removed_socket_cuts_member_off.md)
- [Partly open: repairs can leave no room for the next pool or restore](repair_leaves_no_room_for_next_pool.md)
- [Repaired memory waited for the store](repaired_memory_waits_for_store.md)
- [A repeat with another local stride failed its pool](repeat_with_other_local_stride.md)
- [The second drain of drain, undo, drain was dropped while etcd was down](repeated_event_dropped_in_outage.md)
- [A keeper that a rejoin had replaced did not leave when it was warned](replaced_keeper_ignores_warning.md)
- [A launcher that had been replaced ended the job](replaced_launcher_ends_job.md)
- [A replaced save stayed on the disk](replaced_save_stays_readable.md)
- [A new machine inherited the drain of the one that it replaced](replacement_inherits_drain.md)
- [A rank died after adding what it could not read, and the pool ended well](rerun_hides_missed_input.md)
- [A firewall's resets and one crash ended the job](resets_cost_a_member_its_vote.md)
- [A launcher kept empty agents running for a job that had vanished](restart_agents_never_ends.md)
- [A replaced machine that came back deposed its replacement](restarted_agent_deposes_replacement.md)
- [A restarted agent took back memory over a link that still lost packets](restarted_agent_forgets_losses.md)
- [An agent of another version is restarted for ever](restarted_agent_of_other_version.md)
- [Restarted agents made the log leave a healthy etcd](restarted_agents_cost_etcd.md)
- [Restarted launcher refuses job](restarted_launcher_refuses_job.md)
- [A restored store misled most of a job's machines](restore_misleads_most_machines.md)
- [A restore that fitted was refused when a second rank failed](restore_refused_after_second_failure.md)
- [A restore was refused for another thread's lost write](restore_takes_another_threads_loss.md)
- [A restored etcd hid a machine that had rejoined](restored_etcd_hides_rejoined_machine.md)
- [A restored store let an expelled machine go on](restored_etcd_revives_expelled_machine.md)
- [A mutex that was locked in a save could never be locked again](restored_mutex_of_dead_rank.md)
- [A restored store bars new machines](restored_store_bars_new_machines.md)
- [A write to a restored store ended the job](restored_store_forks_log.md)
- [A restored store misled half of a job after a short pause](restored_store_misleads_half_of_job.md)
- [The fault tests ignored what a rank's other threads found](rig_ignores_other_threads.md)
- [Short pauses that overlapped failed waiting ranks](rolling_pauses_end_waiting_ranks.md)
- [The room for bounce buffers was kept from repairs and pools](room_for_buffers_refuses_repairs.md)
- [Running ahead left no room for a thread that came late](running_ahead_refuses_threads.md)
- [A failed allocation in a save aborted its rank](save_aborts_on_failed_malloc.md)
- [A save across a mount was confirmed without its parts](save_across_a_mount_is_confirmed_without_parts.md)
- [Another user could have a save overwrite, empty or copy a file](save_follows_symlink.md)
- [A save that `ferry.load` had refused was replaced](save_of_another_kind_is_replaced.md)
- [A save on the bare mount point let the next job replace the real one](save_on_bare_mount_point_lifts_refusal.md)
- [A save whose folder was renamed to save-0 passed for none](save_renamed_to_zero_passes_for_none.md)
- [A save was confirmed with its parts in different folders](save_split_between_machines.md)
- [A save that had failed to load was replaced](save_that_failed_to_load_is_replaced.md)
- [A named pipe in a save's folder stalled the save](save_waits_for_named_pipe.md)
- [Saves believed that a name was missing](saves_believe_a_missing_name.md)
- [Saves failed on machines that had looked for their folder too early](saves_miss_their_new_folder.md)
- [The simulator's scenarios outlasted their time under ThreadSanitizer](scenarios_outlast_their_time.md)
- [A sparse matrix differed from an equal array (K23)](scipy_sparse_equals.md)
- [A sealed get on a cut-off machine never timed out](sealed_get_never_times_out.md)
- [A sealed get waited for a failover after an outage](sealed_get_waits_after_outage.md)
- [A sealed get waited for etcd's election](sealed_get_waits_for_election.md)
- [A second election made healthy members of etcd seem silent](second_election_silences_members.md)
- [Second init finds port taken](second_init_finds_port_taken.md)
- [Late machines start a second job of the same name](second_job_takes_a_running_jobs_name.md)
- [A second silent node was not failed over](second_silence_is_not_failed_over.md)
- [With `--meet-in`, a second task of `srun` on a machine was not refused](second_task_of_srun_is_not_refused.md)
- [A second thread waited for two timeouts](second_thread_waits_two_timeouts.md)
- [A secret that an ACL shared was accepted](secret_that_an_acl_shares_is_accepted.md)
- [A handle of an earlier job named a segment of the next](segment_ids_reused_in_next_job.md)
- [ferry_test called a healthy node silent](seldom_tested_get_times_out.md)
- [A machine that was cut off for two seconds forked an etcd with an old disk](short_cut_forks_restored_etcd.md)
- [A short cut at the job's end had a rank killed](short_cut_misses_end_of_job.md)
- [A machine that was cut off during a move of the log never found it again](short_cut_misses_move_of_log.md)
- [`FERRY_GIVE_UP` took memory from a short cut, and from heirs](short_give_up_takes_memory.md)
- [A rerun that added elsewhere could pass for the first run](short_hash_misses_other_rerun.md)
- [A short pause of a mirror ended its primary](short_pause_fills_receive_pool.md)
- [After a short pause, a machine put back a log that lacked its own failover](short_pause_puts_back_too_little.md)
- [A rank that never started ended a wait](short_start_ends_wait.md)
- [A job that began short saved half-done work](short_start_saves_half_done_work.md)
- [A job that began without some ranks never said so](short_start_skips_work.md)
- [A pause ended the README's loop if the timeout was short](short_timeout_ends_pool_loop.md)
- [A wait for a signal polled on after the signal had come](signal_ends_a_spinning_wait.md)
- [A new child's signal handler wrote to its parent's buffer](signal_in_new_child_writes_to_rank.md)
- [The first SIGTERM counted as a second one if a SIGHUP had come before](sigterm_after_hang_up_counts_twice.md)
- [A silent node kept the room of bounce buffers from repairs](silent_node_keeps_room_from_repairs.md)
- [A launcher that woke after a stranger had spoilt the log joined two histories](sleeper_joins_two_histories.md)
- [With a slow etcd, a crash was never failed over](slow_etcd_never_fails_over.md)
- [A slow folder kept the log in etcd until after the repair](slow_folder_keeps_log_in_etcd.md)
- [Each use of a slow folder waited a lease for a machine that was dead](slow_folder_waits_anew_for_the_dead.md)
- [A slow link hid that it damaged every large message](slow_link_hides_damage.md)
- [A slow mirror never shed](slow_mirror_never_sheds.md)
- [A slow node flooded its own link, and then took healthy nodes' shards](slow_node_floods_its_own_link.md)
- [A node on a slow link shed late, or not at all](slow_node_sheds_late.md)
- [A launcher that was noting a move of the log missed its warning](slow_note_of_move_hides_warning.md)
- [With a slow store, a blackout expelled a healthy node](slow_store_hides_blackout.md)
- [Small segments used up the slack of a machine with many nodes](small_segments_use_up_slack.md)
- [A spare that was sent a snapshot had no room for its database](snapshot_takes_databases_room.md)
- [A spare ends a machine that is cut off for 4 s](spare_ends_machine_in_short_cut.md)
- [The fourth machine of four ended a repair before the log was safe](spare_ends_repair_before_log_moves.md)
- [Speed tests in a row hid a lossy link](speed_tests_hide_losses.md)
- [A spoilt head in etcd stopped all confirmations](spoilt_head_stops_confirmations.md)
- [An answer from before a pause hid that pause](stale_answer_hides_pause.md)
- [A node whose clock had stood still answered a get with old bytes (K20)](stale_get_after_frozen_clock.md)
- [A launcher that stood by for one node ended another's last copies](standby_rejoiner_takes_last_copy.md)
- [A launcher that stood by spoke for a healthy machine](standby_speaks_for_machine.md)
- [A starved job nearly stopped](starved_job_nearly_stops.md)
- [ferry status called a machine down without asking it](status_calls_answering_machine_down.md)
- [While the log was down, `ferry status` counted a dead node's copies](status_counts_dead_copy.md)
- [`ferry status` counted the vote of a paused launcher](status_counts_vote_of_paused_launcher.md)
- [`ferry status` left out the memory of a failed node](status_omits_failed_nodes_memory.md)
- [`ferry status` said that a job would outlive its last ranks](status_says_job_outlives_its_last_ranks.md)
- [An open port passed for a working member of etcd](stopped_machine_counts_as_member_of_etcd.md)
- [A newcomer that was stopped at the door hung its job](stopped_newcomer_hangs_job.md)
- [A stopped rank blocked other bytes](stopped_rank_blocks_other_bytes.md)
- [A rank that was stopped in a scatter held up its target's whole part](stopped_scatter_freezes_whole_part.md)
- [A rank's own write landed on top of its later stores](store_lost_after_own_write.md)
- [Strain kept a node with a stuck lane in its job for ever](strain_excuses_stuck_lane.md)
- [Stranger forges log in etcd](stranger_forges_log_in_etcd.md)
- [A `tail -f`, or a module that the job had written, kept a newcomer out](stranger_keeps_newcomer_out.md)
- [A stranger on the path changes data](stranger_on_path_changes_data.md)
- [Stranger takes next socket name](stranger_takes_next_socket_name.md)
- [A stranger could take the ports that a spare held for its member of etcd](stranger_takes_spares_port.md)
- [A refused call counted against a group that it was not for](stray_call_refuses_another_group.md)
- [Stuck last holders lost their memory](stuck_last_holders_lose_data.md)
- [A repair that soon stuck gave a call another whole timeout](stuck_repair_restarts_timeout.md)
- [A sum in a Python block, or under a read access, warned falsely](sum_in_block_warns_falsely.md)
- [A Python sum into a newcomer's missing part vanished](sum_into_missing_part_vanishes.md)
- [A sum under an access warned falsely](sum_under_copy_warns_falsely.md)
- [The surviving holder was expelled by a node that had not noticed the other's crash](survivor_expelled_before_crash_is_noticed.md)
- [The survivor of two nodes gave up while the store was away](survivor_gives_up_without_store.md)
- [Survivors could not replace their own save](survivors_cannot_replace_their_save.md)
- [A job that was suspended for an hour lost its log](suspended_for_an_hour.md)
- [A dead group's segments were lost if the others swapped theirs](swapped_group_segments_out_of_reach.md)
- [A barrier of `libarmci` stopped MPI's progress](sync_stops_mpi_progress.md)
- [Tallies grew with the job](tallies_grow_with_the_job.md)
- [A task passed over a get that found no room, and the pool ended well](task_adds_after_get_without_memory.md)
- [A task added what it could not read](task_adds_what_it_could_not_read.md)
- [One task took down all three nodes of a job](task_ends_job_of_three_nodes.md)
- [A task's get outlasted the timeout that was set](task_get_outlasts_timeout.md)
- [A task's get had no timeout](task_get_waits_without_timeout.md)
- [A task went on without its lock, and the pool ended well](task_goes_on_without_its_lock.md)
- [A task went on without a mutex that lay in a spoilt block](task_goes_on_without_lock_in_lost_block.md)
- [A task went on without a mutex that was lost, and the pool ended well](task_goes_on_without_lost_lock.md)
- [A task was given back and run again for ever on a warned machine](task_is_given_back_on_warned_machine.md)
- [A task kept its mutex, and the pool never ended](task_keeps_mutex_and_pool_never_ends.md)
- [A task passed over the refused end of an access, and its stores never arrived](task_leaves_access_unended.md)
- [A pause of half a timeout failed a pool](task_lock_outlasts_short_pause.md)
- [A repair of other memory failed a pool](task_outlasts_link_filled_by_repair.md)
- [On one node, a stopped rank got a task's other accumulates refused](task_refused_behind_stopped_rank.md)
- [A task was refused for another target](task_refused_for_another_target.md)
- [A task that took its node down was run on every node in turn](task_that_kills_its_node.md)
- [A pool ended well, with sums made of bytes that never came](task_uses_bytes_that_never_came.md)
- [A task's vector took three to four times the memory of its list](task_vector_is_copied_twice.md)
- [Tasks that passed over a refused unlock could wait for each other](task_waits_for_mutex_that_rerun_keeps.md)
- [A task's accumulates had no timeout](task_waits_without_timeout.md)
- [Testing a read of a global array raised Timeout](tested_reading_raises_timeout.md)
- [A test's cut let one connection through](tests_cut_leaks_a_connection.md)
- [A thread that read an array during `a += b` got another array's values](thread_reads_swapped_memory.md)
- [The launcher asked for fewer threads than a job has](threads_were_undercounted.md)
- [After a reset, a get could wait behind another rank's held writes again](throttle_stays_shut_behind_held_writes.md)
- [A tight limit on data stalled the agents after a pause](tight_limit_stalls_agent.md)
- [Without a launcher, a hard limit on processor time killed both holders](time_limit_kills_unlaunched_agents.md)
- [A fence that had timed out held up its rank's gets](timed_out_fence_holds_up_gets.md)
- [A rank timed out behind its neighbours' ops on other shards](timeout_behind_another_shard.md)
- [Two accesses had one pointer, and the wrong one was ended](two_accesses_one_pointer.md)
- [Two launchers depose each other](two_launchers_depose_each_other.md)
- [Two machines lost their keeper (K3)](two_machines_lose_their_keeper.md)
- [The last of three machines ended with its etcd](two_members_need_each_other.md)
- [Machines with different protocols were not refused](two_protocols_pass_for_one_version.md)
- [Two rejoins at once gave a machine two launchers](two_rejoins_share_a_machine.md)
- [Importing ferry broke `np.add.at` for other libraries](ufunc_at_breaks_other_libraries.md)
- [Ulimit v stops etcd](ulimit_v_stops_etcd.md)
- [A machine said that no rank had survived, though the others' ranks had exited with 0](unfinalised_survivor_is_overlooked.md)
- [An unlock that ran out of heap dropped the warning of its fence](unlock_without_heap_drops_warning.md)
- [A disk that was not mounted passed for no save](unmounted_disk_passes_for_no_save.md)
- [A wrapper that unpacked its environment got no rank back](unpacked_environment_keeps_newcomer_out.md)
- [A launcher that never reached its log again waited for good](unreachable_etcd_is_waited_for.md)
- [An unreachable node cost the others a core](unreachable_node_burns_cpu.md)
- [NumPy called a view unequal while its node was paused](unreadable_view_is_called_unequal.md)
- [A save whose last sync had failed replaced the earlier one](unsynced_manifest_replaces_save.md)
- [A stride that is not used failed a pool](unused_stride_fails_pool.md)
- [A rank that had stopped could be unwatched in the middle of a task](unwatched_amid_a_task.md)
- [Two versions did not see each other's jobs](versions_see_each_others_jobs.md)
- [A remote view could not be compared with a sparse matrix](view_compares_by_ufunc.md)
- [A speed test that measured nothing kept a mended node idle](void_test_keeps_node_shed.md)
- [A wait took a working newcomer for dead](wait_calls_working_newcomer_dead.md)
- [A wait for another thread's access could be followed by a whole timeout](wait_for_access_adds_timeout.md)
- [A wait for a dead sender outlasted its limit](wait_for_dead_sender_outlasts_limit.md)
- [A wait for buffers did not time out](wait_for_room_never_ends.md)
- [A wait hung after a call had carried on through the sender's death](wait_hangs_after_untold_death.md)
- [A wait took its sender for dead when another rank died](wait_takes_living_sender_for_dead.md)
- [A thread that waited behind another watched the wrong shard](waiter_watches_wrong_shard.md)
- [A long repair ended every rank's loop over a pool](waiting_for_repair_ends_pool.md)
- [A get that had waited for an op landed in pages that were withdrawn](waiting_get_lands_in_withdrawn_pages.md)
- [An heir that waited for the others kept its job for good](waiting_heir_keeps_job.md)
- [A warning during `ferry_init_mpi` ended the new agent](warning_during_init_ends_mpi_agent.md)
- [A warning killed an heir at once](warning_kills_heir_at_once.md)
- [A warning ended agents that ranks had started](warning_kills_mpi_agents.md)
- [A warning moved the log into a read-only folder](warning_moves_log_into_read_only_folder.md)
- [Two warnings that were read together counted twice](warnings_read_together_count_twice.md)
- [A wide cut used up the descriptors of a large job](wide_cut_uses_up_descriptors.md)
- [A rank's wish for a shard did not wake the conductor](wish_for_a_shard_wakes_nobody.md)
- [One answer gave a withheld get another whole timeout](withheld_get_gets_second_timeout.md)
- [A woken machine barred its job's name](woken_machine_bars_its_jobs_name.md)
- [A rank that was killed behind a wrapper was not started again](wrapped_rank_is_not_restarted.md)
- [A write appeared after a group had reported its rank](write_appears_after_group_has_reported_its_rank.md)
- [A write under the rank's own access waited without limit](write_under_access_never_times_out.md)
- [A write waited for two timeouts](write_waits_two_timeouts.md)
- [A lock gave up before any hold had lasted a timeout](lock_gives_up_too_soon.md)
- [A restarted node waited for a share of a lease, in two ways](newcomer_waits_for_a_watch.md)
- [An overloaded link stayed slow after its overload](bbr_keeps_connection_crawling.md)
- [A product inside a block missed other ranks' stores, after an earlier death](dot_in_block_misses_stores_after_death.md)
- [The bits of a broadcast's result depended on who had failed](broadcast_result_follows_survivors.md)
- [A Python newcomer was refused for passing what it had been given](newcomer_is_refused_for_equal_tiles.md)
- [One large element made another state pass for rounding](large_element_lets_other_state_pass.md)
- [A second Ctrl-C at the end of `a += b` left the ranks with different arrays](second_ctrl_c_splits_array.md)
- [Three of NumPy's arguments were misread](python_misreads_rare_arguments.md)
- [A dropped Python array kept the room that mirrors needed](dropped_array_blocks_repair.md)
- [Python told of a death at the wrong call, or at none](death_told_at_the_wrong_call.md)
- [An export succeeded without its dataset, or at another rank's path](export_takes_wrong_arguments.md)
