add_library(ferry_store STATIC memory_log.cpp log_client.cpp log_server.cpp)
target_link_libraries(ferry_store PUBLIC ferry_net)

# Apart, because only the launcher speaks to etcd.
find_package(CURL REQUIRED)
add_library(ferry_etcd STATIC etcd_client.cpp etcd_log.cpp etcd_meeting.cpp)
target_link_libraries(ferry_etcd
  PUBLIC ferry_net nlohmann_json::nlohmann_json
  PRIVATE CURL::libcurl PkgConfig::sodium spdlog::spdlog fmt::fmt)
