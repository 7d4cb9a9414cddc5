add_library(ferry_wire STATIC decoder.cpp)
target_link_libraries(ferry_wire PUBLIC ferry_memory)
