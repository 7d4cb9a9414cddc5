add_library(ferry_base STATIC config/other_launchers.cpp config/settings.cpp data/bounded_sum.cpp data/checksum.cpp
  sys/own_group.cpp sys/programs.cpp sys/queued_stderr.cpp)
target_include_directories(ferry_base PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include
  ${PROJECT_SOURCE_DIR}/common)
target_link_libraries(ferry_base PUBLIC Threads::Threads PRIVATE ${CMAKE_DL_LIBS})
target_include_directories(ferry_base PRIVATE ${xxhash_INCLUDE_DIRS})

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(data/checksum.cpp PROPERTIES COMPILE_DEFINITIONS FERRY_WIDE_CHECKSUMS)
  foreach(vectors avx2 avx512f)
    add_library(ferry_checksum_${vectors} OBJECT data/checksum_wide.cpp)
    target_include_directories(ferry_checksum_${vectors} PRIVATE ${xxhash_INCLUDE_DIRS})
    target_compile_options(ferry_checksum_${vectors} PRIVATE -m${vectors} -w)  # GCC 12 warns of its own intrinsics.
    target_compile_definitions(ferry_checksum_${vectors} PRIVATE FERRY_CHECKSUM_NAME=checksum_with_${vectors})
    target_sources(ferry_base PRIVATE $<TARGET_OBJECTS:ferry_checksum_${vectors}>)
  endforeach()
endif()

# Shows that the simulator and the check catch a bug; there is no gain to measure. It is off because such a build loses
# data. Only `scripts/sim-plants` and `scripts/check plants` should set it. See journal/simulator.md and
# journal/independent-check.md.
option(FERRY_PLANT "Build in bugs on purpose; see debug/plant.h" OFF)
if(FERRY_PLANT)
  target_compile_definitions(ferry_base PUBLIC FERRY_PLANT=${FERRY_PLANT})
endif()
