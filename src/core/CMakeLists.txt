add_library(ferry_core STATIC
  collectives/collectives.cpp collectives/contribution.cpp
  conductor/checkup.cpp conductor/conductor.cpp conductor/failover.cpp conductor/liveness.cpp conductor/paths.cpp conductor/strays.cpp
  conductor/room.cpp
  lane/lane.cpp lane/lane_context.cpp lane/stream.cpp lane/stream_blocked.cpp lane/trials.cpp
  replication/mirror.cpp replication/primary.cpp replication/receipts.cpp replication/repair.cpp replication/replica.cpp
  replication/replica_ranks.cpp replication/shadow.cpp
  lane/sealed_gets.cpp replication/sealed_copy.cpp
  view/view.cpp)
target_link_libraries(ferry_core PUBLIC ferry_wire)
