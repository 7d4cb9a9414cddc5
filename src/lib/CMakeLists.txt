add_library(ferry SHARED
  rma/accesses.cpp collectives/allocation.cpp api/job.cpp api/collectives.cpp api/memory.cpp api/segments.cpp api/transfers.cpp
  node/attachment.cpp rma/backlog.cpp startup/bootstrap.cpp node/buffers.cpp routes/own_socket.cpp partial_sums/redirect.cpp partial_sums/fold.cpp completion/in_flight.cpp node/meters.cpp
  rma/mutexes.cpp node/op_pool.cpp rma/packed_copy.cpp partial_sums/slots.cpp patch.cpp rma/get.cpp collectives/rounds.cpp routes/lane_connection.cpp startup/spawn.cpp rma/spill.cpp
  status.cpp rma/write.cpp)
add_library(ferry::ferry ALIAS ferry)
target_include_directories(ferry PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(ferry PRIVATE ferry_memory ferry_socket)
target_link_options(ferry PRIVATE -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_compile_definitions(ferry PRIVATE FERRY_INSTALLED_PROGRAMS="${CMAKE_INSTALL_FULL_BINDIR}")
set_target_properties(ferry PROPERTIES VERSION ${PROJECT_VERSION} SOVERSION 0)
add_dependencies(ferry ferry_agent)
