add_library(ferry_wire STATIC decoder.cpp image.cpp)
target_link_libraries(ferry_wire PUBLIC ferry_memory)
