add_library(ferry_core STATIC
  collectives/collectives.cpp conductor/conductor.cpp collectives/contribution.cpp conductor/failover.cpp lane/lane.cpp lane/lane_context.cpp conductor/liveness.cpp replication/mirror.cpp
  replication/primary.cpp replication/repair.cpp replication/replica.cpp replica_ranks.cpp conductor/room.cpp replication/shadow.cpp
  lane/stream.cpp stream_blocked.cpp view/view.cpp
  conductor/checkup.cpp conductor/paths.cpp lane/trials.cpp)
target_link_libraries(ferry_core PUBLIC ferry_memory)
