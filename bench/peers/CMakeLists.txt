# Not installed. It replays Halcyon's tasks with ferry's own packing.
add_executable(floor floor.cpp)
target_link_libraries(floor PRIVATE halcyon_problem ferry_memory)
