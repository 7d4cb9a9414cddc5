add_executable(ferry-agent agent.cpp lane_thread.cpp main.cpp reception.cpp)
target_link_libraries(ferry-agent PRIVATE ferry_store nlohmann_json::nlohmann_json spdlog::spdlog fmt::fmt)
install(TARGETS ferry-agent)
