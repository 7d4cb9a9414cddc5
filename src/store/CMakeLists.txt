add_library(ferry_store STATIC memory_log.cpp log_client.cpp log_server.cpp movable_log.cpp)
target_link_libraries(ferry_store PUBLIC ferry_net)

# Apart, because only the launcher meets other machines, or speaks to etcd.
add_library(ferry_etcd STATIC etcd_history.cpp etcd_lives.cpp etcd_log.cpp etcd_place.cpp etcd_seal.cpp folder_log.cpp
  folder_place.cpp intruders.cpp log_files.cpp meeting.cpp)
target_link_libraries(ferry_etcd
  PUBLIC ferry_net nlohmann_json::nlohmann_json
  PRIVATE PkgConfig::sodium spdlog::spdlog fmt::fmt)
if(curl_FOUND AND crypto_FOUND AND ssl_FOUND)
  target_sources(ferry_etcd PRIVATE certificate.cpp etcd_client.cpp etcd_door.cpp)
  target_link_libraries(ferry_etcd PRIVATE PkgConfig::curl PkgConfig::crypto PkgConfig::ssl)
else()
  target_sources(ferry_etcd PRIVATE without_etcd.cpp)
endif()
