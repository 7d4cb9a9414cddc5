add_library(ferry_core STATIC view.cpp)
target_link_libraries(ferry_core PUBLIC ferry_memory)
