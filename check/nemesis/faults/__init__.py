"""The faults. Each picks its victims, strikes, and heals what can be healed. One that finds no victim does nothing."""

from ..cluster import Shape
from . import aimed, damage, deaths, drains, half, holders, last_two, leaving, overlapping, partial, passing, repairing
from . import blackouts, lasting, machines, operators, outages, stale, storms, tight, uneven

# How often each is drawn.
ANYWHERE = {
    passing.reset_connections: 5,
    passing.pause_node: 4,
    passing.pause_agent: 3,
    passing.pause_rank: 2,
    passing.pause_nodes_in_turn: 2,
    deaths.kill_rank: 2,
    deaths.kill_agent: 1.5,
    deaths.kill_node: 2,
    deaths.kill_node_during_resets: 0.5,
    deaths.kill_two_nodes: 0.5,
    deaths.expel_by_pause: 0.7,
    overlapping.kill_during_pause: 1.5,
    overlapping.kill_while_catching_up: 1,
    overlapping.pause_during_repair: 1,
    overlapping.pause_ranks_across_failover: 1.5,
    overlapping.pause_during_resets: 1.5,
    aimed.kill_in_phase: 4,
    aimed.pause_in_phase: 3,
    aimed.stop_rank_at_phase_start: 2,
    aimed.trouble_at_unseal: 3,
    partial.reset_one_of_two: 5,
    aimed.kill_two_in_phase: 0.7,
    aimed.trouble_in_pool: 6,
    aimed.deaths_in_pool: 3,
    aimed.moves_under_task: 3,
    aimed.kill_in_access: 4,
    aimed.trouble_in_save: 3,
    aimed.expel_in_save: 0.5,
    drains.drain_and_undo: 2,
    drains.trouble_in_drain: 3,
    drains.crash_drained_and_another: 1,
    holders.wake_holder_late: 2,
    holders.never_wake_holder: 1,
    holders.crash_around_holder: 1,
    half.exhaust_descriptors: 1.5,
    half.expel_by_exhausting_descriptors: 0.4,
    half.stick_lane: 1.5,
    half.expel_by_sticking_lane: 0.4,
    passing.pause_most_nodes: 1.5,
    operators.give_up_healthy_node: 1,
}
ON_MACHINES = {
    passing.pause_machine: 1,
    passing.isolate_machine: 4,
    passing.cut_from_peers: 2,
    passing.cut_one_way: 3,
    passing.cut_one_link: 2,
    passing.split_in_halves: 2,
    passing.lose_etcd_member: 1.5,
    passing.lose_etcd: 1,
    deaths.kill_machine: 2,
    deaths.expel_by_cut: 0.7,
    overlapping.kill_during_cut: 1.5,
    overlapping.kill_without_etcd: 1,
    partial.block_tcp: 3,
    partial.block_udp: 2,
    partial.expel_by_blocking_tcp: 0.7,
    partial.cut_one_of_two: 5,
    damage.damage_bytes: 4,
    half.fill_link: 1,
    half.expel_by_cutting_off_store: 0.3,
    half.lose_large_packets: 2.5,
    half.expel_by_losing_large_packets: 0.7,
    outages.lose_store_in_drain: 8,
    outages.lose_store_in_return: 4,
    leaving.leave: 4,
    leaving.trouble_in_leaving: 6,
    leaving.pause_after_warning: 1,
    blackouts.black_out_network: 0.7,
    blackouts.suspend_job: 0.5,
    blackouts.crash_in_store_blackout: 0.5,
    machines.flap_machine: 0.5,
    machines.part_machines: 0.5,
    machines.expel_machine_by_pause: 0.3,
    machines.crash_in_long_pause: 0.5,
    aimed.hold_up_failover: 4,
    lasting.reject_machine: 2,
    lasting.reject_both_holders: 0.4,
    lasting.reject_everything: 0.3,
    half.fill_all_links: 0.5,
    half.choke_all_links: 0.5,
    blackouts.lose_all_large_packets: 0.7,
    operators.give_up_both_holders: 0.7,
    operators.give_up_paused_holders: 0.5,
    operators.delete_log: 1,
    operators.empty_etcd: 1,
}
# With several nodes on each machine, most faults strike a whole one.
ON_LARGE_MACHINES = {
    passing.pause_machine: 30,
    passing.isolate_machine: 20,
    passing.cut_from_peers: 15,
    passing.cut_one_way: 15,
    passing.cut_one_link: 15,
    passing.split_in_halves: 10,
    deaths.kill_machine: 10,
    deaths.expel_by_cut: 4,
    half.lose_large_packets: 6,
    half.expel_by_losing_large_packets: 4,
    blackouts.black_out_network: 5,
    blackouts.suspend_job: 3,
    blackouts.crash_in_store_blackout: 3,
    machines.flap_machine: 6,
    machines.part_machines: 6,
    machines.expel_machine_by_pause: 3,
    machines.crash_in_long_pause: 5,
}
WITH_OWN_LOG = {leaving.leave: 25, leaving.trouble_in_leaving: 35}
# The log is on the job's machines, so it is struck with them.
ON_KEEPERS = {
    passing.pause_machine: 8,
    passing.isolate_machine: 8,
    passing.cut_one_way: 5,
    passing.cut_one_link: 5,
    passing.split_in_halves: 5,
    deaths.kill_machine: 12,
    lasting.reject_machine: 5,
    machines.expel_machine_by_pause: 1.5,
    blackouts.black_out_network: 1.5,
}
WITH_WRAPPED_RANKS = {deaths.kill_process_group: 10}
WITH_LONG_ACCESSES = {passing.pause_under_open_access: 10}
WITH_BULK = {
    repairing.crash_other_holder: 25,
    repairing.trouble_after_pause: 25,
    repairing.trouble_after_crash: 10,
    repairing.crash_source_of_repair: 4,
    repairing.trouble_in_return: 15,
    aimed.moves_under_task: 10,
    repairing.quiet_return: 5,
    drains.trouble_in_drain: 10,
}
WITH_WATCHED_POOLS = {aimed.pause_in_pool: 30, aimed.trouble_in_pool: 30, aimed.deaths_in_pool: 8}
ON_MACHINES_WITH_WATCHED_POOLS = {aimed.cut_in_pool: 40}
# A job with little memory has only faults that pass, one at a time, and then a crash.
WITH_LITTLE_MEMORY = {
    passing.pause_node: 4,
    passing.pause_agent: 3,
    passing.reset_connections: 1,
    aimed.pause_in_phase: 2,
    aimed.pause_in_pool: 2,
    tight.crash_in_still_pause: 5,
    tight.crash_with_copies_in_doubt: 6,
    tight.crash_after_tight_pause: 2,
    tight.crash_in_tight_pause: 5,
    leaving.warn_without_room: 1,
    tight.write_in_still_pause: 3,
}
# These take minutes, or need a job of their own.
NEVER_DRAWN = [lasting.cut_off_both_holders, lasting.black_out_for_long, outages.trouble_with_slow_store]
NEVER_DRAWN += [operators.give_up_live_ranks]  # What it shows is in docs/not-promised.md.
NEVER_DRAWN += [storms.storm, storms.kill_rank_in_storm, storms.crash_in_storm]
NEVER_DRAWN += [storms.crash_two_in_storm, storms.power_off_in_storm]
NEVER_DRAWN += [stale.echo_into_cut, stale.hold_packets, stale.restore_old_etcd, stale.restore_old_folder]
# Drawing these would change what every seed means.
NEVER_DRAWN += [aimed.death_after_parking]
NEVER_DRAWN += [uneven.saves_beside_eviction, uneven.drains_beside_eviction, uneven.pools_beside_eviction]
UNEVEN = [uneven.trouble_with_uneven_links, uneven.trouble_with_starved_machine, uneven.trouble_with_slow_link]
# In these every rank that runs has an agent that can reach the store, unless the job keeps its own log.
KEEP_RANKS_HEARD = {passing.reset_connections, passing.pause_node, passing.pause_rank, passing.pause_machine}
KEEP_RANKS_HEARD |= {deaths.kill_rank, deaths.kill_agent, deaths.kill_node, deaths.kill_machine, deaths.kill_two_nodes}
KEEP_RANKS_HEARD |= {deaths.kill_process_group, deaths.kill_node_during_resets, deaths.expel_by_pause}
KEEP_RANKS_HEARD |= {aimed.kill_in_phase, aimed.pause_in_phase, aimed.kill_in_access, aimed.trouble_in_save}
KEEP_RANKS_HEARD |= {aimed.pause_in_pool, aimed.trouble_in_pool, aimed.deaths_in_pool, aimed.moves_under_task}
BY_NAME = {
    fault.__name__: fault
    for faults in (ANYWHERE, ON_MACHINES, WITH_WRAPPED_RANKS, WITH_LONG_ACCESSES, WITH_BULK, WITH_LITTLE_MEMORY)
    for fault in faults
} | {fault.__name__: fault for fault in [*NEVER_DRAWN, *UNEVEN, *ON_MACHINES_WITH_WATCHED_POOLS]}


def weights_for(shape: Shape) -> dict:
    if shape.fullness:
        return WITH_LITTLE_MEMORY
    on_machines = WITH_OWN_LOG | ON_KEEPERS if shape.own_log else ON_MACHINES
    on_machines = on_machines | (ON_LARGE_MACHINES if shape.large_machines else {})
    on_machines = on_machines | (ON_MACHINES_WITH_WATCHED_POOLS if shape.watched_pools else {})
    weights = ANYWHERE | (on_machines if shape.machines else {}) | (WITH_WRAPPED_RANKS if shape.wrapped else {})
    weights |= WITH_WATCHED_POOLS if shape.watched_pools else {}
    return weights | (WITH_LONG_ACCESSES if shape.long_accesses else {}) | (WITH_BULK if shape.bulk_mib else {})
