add_library(ferry_memory STATIC action.cpp arithmetic.cpp cache.cpp heap.cpp node_memory.cpp pages.cpp)
target_sources(ferry_memory PRIVATE address_range.cpp node_file.cpp process_limits.cpp spool.cpp window.cpp)
target_link_libraries(ferry_memory PUBLIC ferry_base)
# Lets comparisons be vectorised. It changes no result: nothing here reads the floating-point flags.
set_source_files_properties(arithmetic.cpp PROPERTIES COMPILE_OPTIONS "-O3;-fno-trapping-math")
