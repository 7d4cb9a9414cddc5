add_library(ferry_memory STATIC
  node/cache.cpp node/heap.cpp node/node_file.cpp node/node_memory.cpp node/receive_pool.cpp node/surplus.cpp
  node/warm_blocks.cpp
  ops/action.cpp ops/arithmetic.cpp ops/guess.cpp ops/packing.cpp ops/packing_kernels.cpp ops/store_once.cpp
  pages/address_range.cpp pages/control_groups.cpp pages/pages.cpp pages/process_limits.cpp pages/window.cpp
  telemetry/profile_record.cpp)
target_link_libraries(ferry_memory PUBLIC ferry_base)
# Lets comparisons be vectorised. It changes no result: nothing here reads the floating-point flags.
set_source_files_properties(ops/action.cpp ops/arithmetic.cpp PROPERTIES COMPILE_OPTIONS "-O3;-fno-trapping-math")

set_source_files_properties(ops/packing_kernels.cpp PROPERTIES COMPILE_OPTIONS "-O3;-fno-trapping-math")
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(ops/packing.cpp PROPERTIES COMPILE_DEFINITIONS FERRY_WIDE_PACKING)
  foreach(vectors avx2 avx512f)
    add_library(ferry_packing_${vectors} OBJECT ops/packing_kernels.cpp)
    target_include_directories(ferry_packing_${vectors} PRIVATE ${PROJECT_SOURCE_DIR}/src)
    target_compile_options(ferry_packing_${vectors} PRIVATE -m${vectors})
    target_compile_definitions(ferry_packing_${vectors} PRIVATE FERRY_INSTRUCTION_SET=${vectors})
    target_sources(ferry_memory PRIVATE $<TARGET_OBJECTS:ferry_packing_${vectors}>)
  endforeach()
endif()
