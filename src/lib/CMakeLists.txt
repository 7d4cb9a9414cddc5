add_library(ferry SHARED
  accesses.cpp allocation.cpp api.cpp api_collectives.cpp api_memory.cpp api_segments.cpp api_transfers.cpp
  attachment.cpp backlog.cpp bootstrap.cpp buffers.cpp direct_gets.cpp diversion.cpp fold.cpp ledger.cpp meters.cpp
  mutexes.cpp op_pool.cpp packed_copy.cpp partials.cpp patch.cpp reads.cpp rounds.cpp shortcut.cpp spawn.cpp spill.cpp
  status.cpp writes.cpp)
add_library(ferry::ferry ALIAS ferry)
target_include_directories(ferry PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(ferry PRIVATE ferry_memory ferry_socket)
target_link_options(ferry PRIVATE -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_compile_definitions(ferry PRIVATE FERRY_INSTALLED_PROGRAMS="${CMAKE_INSTALL_FULL_BINDIR}")
set_target_properties(ferry PROPERTIES VERSION ${PROJECT_VERSION} SOVERSION 0)
add_dependencies(ferry ferry_agent)
