add_library(ferry_core STATIC
  collectives/collectives.cpp collectives/collectives_awaited.cpp
  collectives/collectives_door.cpp collectives/contribution.cpp
  conductor/seats.cpp view/ranks.cpp view/shards.cpp
  conductor/conductor.cpp conductor/failover.cpp conductor/gossip.cpp
  conductor/lateness.cpp conductor/moves.cpp conductor/room.cpp
  conductor/expulsions.cpp liveness/crowding.cpp liveness/hearing.cpp
  conductor/shedding.cpp conductor/evictions.cpp conductor/stragglers.cpp view/slow_nodes.cpp
  lane/holding.cpp lane/lane.cpp lane/lane_context.cpp lane/stream.cpp lane/stream_blocked.cpp lane/stream_repeats.cpp
  liveness/liveness.cpp liveness/path_monitor.cpp liveness/path_prober.cpp liveness/store_monitor.cpp liveness/watchdog.cpp
  replication/block_set.cpp replication/mirror.cpp replication/old_copies.cpp replication/primary.cpp
  replication/repair.cpp replication/replica.cpp replication/replica_filling.cpp replication/replica_ranks.cpp
  replication/archiver.cpp replication/receipts.cpp replication/shadow.cpp
  lane/get_window.cpp lane/sealed_gets.cpp lane/vouchers.cpp lane/mirror_witnesses.cpp
  replication/sealed_copy.cpp
  replication/partial_copy.cpp replication/tail_bytes.cpp
  arrival/approach.cpp
  canvass/canvass.cpp view/buddies.cpp view/zones.cpp view/mirrors.cpp view/placement.cpp view/repair_shares.cpp view/view.cpp)
target_link_libraries(ferry_core PUBLIC ferry_wire PRIVATE PkgConfig::sodium)
