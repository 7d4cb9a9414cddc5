add_library(ferry_inspect STATIC
  copies.cpp dashboard.cpp diagnosis.cpp drain.cpp headroom.cpp outlook.cpp inquiry.cpp node_reader.cpp processes.cpp prometheus.cpp snapshot.cpp status.cpp
  profile.cpp profile_table.cpp profile_timeline.cpp survey.cpp words.cpp)
target_link_libraries(ferry_inspect PUBLIC ferry_core ferry_net nlohmann_json::nlohmann_json fmt::fmt PRIVATE spdlog::spdlog)
