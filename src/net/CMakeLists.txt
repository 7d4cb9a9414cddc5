# Apart, because libferry needs these and must not need libsodium.
add_library(ferry_socket STATIC interfaces.cpp local.cpp socket.cpp tcp_progress.cpp)
target_link_libraries(ferry_socket PUBLIC ferry_base ferry_tls)

add_library(ferry_tls STATIC reception.cpp)
target_link_libraries(ferry_tls PUBLIC ferry_wire PRIVATE ${CMAKE_DL_LIBS})
if(crypto_FOUND AND ssl_FOUND)
  target_sources(ferry_tls PRIVATE tls.cpp)
  target_include_directories(ferry_tls SYSTEM PRIVATE ${ssl_INCLUDE_DIRS})
else()
  target_sources(ferry_tls PRIVATE without_tls.cpp)
endif()

add_library(ferry_net STATIC acceptor.cpp datagrams.cpp dialler.cpp rank_connections.cpp flow_control.cpp handshake.cpp links.cpp probe.cpp secret.cpp
            sealed_box.cpp send_queue.cpp tcp_transport.cpp)
target_link_libraries(ferry_net PUBLIC ferry_core ferry_socket PRIVATE PkgConfig::sodium)
