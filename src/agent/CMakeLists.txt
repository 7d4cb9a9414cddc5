add_executable(ferry_agent absences.cpp stopped_ranks.cpp agent.cpp exit_watch.cpp crew.cpp lane_shell.cpp main.cpp mpirun.cpp
  orphan_detector.cpp rank_listener.cpp sealed_secret.cpp slack.cpp standby.cpp tethers.cpp)
set_target_properties(ferry_agent PROPERTIES OUTPUT_NAME ferry-agent)
target_link_libraries(ferry_agent PRIVATE ferry_store nlohmann_json::nlohmann_json spdlog::spdlog fmt::fmt)
