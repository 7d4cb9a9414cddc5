add_library(ferry_net STATIC secret.cpp socket.cpp)
target_link_libraries(ferry_net PUBLIC ferry_base PRIVATE PkgConfig::sodium)
