add_library(ferry SHARED
  patch.cpp status.cpp vector_survey.cpp rma/by_target.cpp api/scattered.cpp
  startup/bootstrap.cpp startup/new_agent.cpp startup/spawn.cpp
  node/attachment.cpp node/buffers.cpp node/meters.cpp node/op_pool.cpp node/shared_buffers.cpp node/deadline.cpp
  node/timeout.cpp node/failure_news.cpp
  completion/in_flight.cpp completion/request_lists.cpp completion/requests.cpp api/signals.cpp rma/signals.cpp
  completion/held_writes.cpp
  routes/cache.cpp routes/guesses.cpp routes/lane_connection.cpp routes/own_socket.cpp routes/shared_memory.cpp
  routes/via_agent.cpp
  rma/access.cpp rma/accesses.cpp rma/deferred_writes.cpp rma/flush.cpp rma/get.cpp rma/write_around.cpp
  rma/mutexes.cpp rma/outcome.cpp rma/piece_writer.cpp rma/plain_writes.cpp rma/spill.cpp rma/under_accesses.cpp
  rma/block.cpp rma/long_gets.cpp rma/open_accesses.cpp rma/parking.cpp rma/write.cpp
  collectives/allocation.cpp collectives/passing_shortage.cpp collectives/rounds.cpp collectives/untold_sums.cpp
  collectives/scratch.cpp collectives/slices.cpp collectives/vectors.cpp api/groups.cpp
  partial_sums/fold.cpp partial_sums/range_shares.cpp partial_sums/redirect.cpp partial_sums/slots.cpp
  partial_sums/parked_terms.cpp partial_sums/unfolded.cpp
  profile/books.cpp profile/profile.cpp node/profile_file.cpp
  entry/entrance.cpp entry/frozen_parts.cpp entry/group_records.cpp entry/record.cpp entry/segment_record.cpp
  inputs/comparison.cpp inputs/declared.cpp inputs/launcher_link.cpp inputs/survey.cpp inputs/typed_list.cpp
  api/inputs.cpp
  saves/file.cpp saves/folder.cpp saves/format.cpp saves/missed_saves.cpp saves/restore.cpp saves/save.cpp
  saves/known_disks.cpp
  saves/directory.cpp saves/steps.cpp
  tasks/attempt.cpp tasks/canonical_patch.cpp tasks/ledger.cpp tasks/meeting.cpp
  tasks/open_tasks.cpp tasks/pool.cpp tasks/pool_ahead.cpp tasks/pool_rests.cpp tasks/replay.cpp tasks/resting.cpp
  tasks/unheard.cpp
  api/collectives.cpp api/job.cpp api/memory.cpp api/saves.cpp api/segments.cpp api/tasks.cpp api/transfers.cpp
  api/distance.cpp api/entry.cpp api/watched.cpp)
set_source_files_properties(vector_survey.cpp PROPERTIES COMPILE_OPTIONS -O3)
add_library(ferry::ferry ALIAS ferry)
target_include_directories(ferry PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(ferry PRIVATE ferry_memory ferry_wire ferry_socket ${CMAKE_DL_LIBS})
target_link_options(ferry PRIVATE -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
# Threads that have called it run its code when they end, so it must never be unloaded.
target_link_options(ferry PRIVATE -Wl,-z,nodelete)
set_property(SOURCE startup/spawn.cpp APPEND PROPERTY COMPILE_DEFINITIONS
             FERRY_INSTALLED_PROGRAMS="${CMAKE_INSTALL_FULL_BINDIR}")
set_target_properties(ferry PROPERTIES VERSION ${PROJECT_VERSION} SOVERSION 0)
add_dependencies(ferry ferry_agent)
