add_library(ferry_net STATIC acceptor.cpp decoder.cpp links.cpp secret.cpp send_queue.cpp socket.cpp)
target_link_libraries(ferry_net PUBLIC ferry_core PRIVATE PkgConfig::sodium)
