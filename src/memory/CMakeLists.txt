add_library(ferry_memory STATIC
  node/cache.cpp node/heap.cpp node/node_file.cpp node/node_memory.cpp node/receive_pool.cpp
  ops/action.cpp ops/arithmetic.cpp
  pages/address_range.cpp pages/pages.cpp pages/process_limits.cpp pages/window.cpp)
target_link_libraries(ferry_memory PUBLIC ferry_base)
# Lets comparisons be vectorised. It changes no result: nothing here reads the floating-point flags.
set_source_files_properties(ops/arithmetic.cpp PROPERTIES COMPILE_OPTIONS "-O3;-fno-trapping-math")
