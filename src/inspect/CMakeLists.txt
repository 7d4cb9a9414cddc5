add_library(ferry_inspect STATIC
  copies.cpp dashboard.cpp diagnosis.cpp drain.cpp headroom.cpp node_reader.cpp processes.cpp prometheus.cpp snapshot.cpp status.cpp
  survey.cpp through_etcd.cpp words.cpp)
target_link_libraries(ferry_inspect PUBLIC ferry_core ferry_etcd fmt::fmt PRIVATE spdlog::spdlog)
