add_library(ferry_core STATIC
  collectives.cpp conductor.cpp contribution.cpp failover.cpp lane.cpp lane_context.cpp liveness.cpp mirror.cpp
  primary.cpp repair.cpp replica.cpp replica_ranks.cpp room.cpp shadow.cpp
  stream.cpp stream_blocked.cpp view.cpp
  checkup.cpp paths.cpp trials.cpp)
target_link_libraries(ferry_core PUBLIC ferry_memory)
