add_library(ferry_store STATIC memory_log.cpp log_client.cpp log_server.cpp)
target_link_libraries(ferry_store PUBLIC ferry_net)
