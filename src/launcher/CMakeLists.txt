add_library(ferry_launcher STATIC
  etcd_member.cpp farewells.cpp janitor.cpp job_store.cpp leaving.cpp limits.cpp membership.cpp neighbours.cpp
  last_words.cpp node.cpp outcome.cpp own_store.cpp predecessor.cpp process.cpp canvass_link.cpp roll_call.cpp scratch.cpp signals.cpp
  member_watch.cpp starting.cpp supervisor.cpp tethers.cpp)
target_sources(ferry_launcher PRIVATE badge.cpp beacon.cpp arrival.cpp code_files.cpp dismissals.cpp
  fingerprint.cpp lookout.cpp newcomers.cpp usher.cpp)
target_compile_definitions(ferry_launcher PRIVATE VERSION="${PROJECT_VERSION}")
target_link_libraries(ferry_launcher PUBLIC ferry_core ferry_store ferry_etcd ferry_inspect spdlog::spdlog fmt::fmt)
target_sources(ferry_launcher PRIVATE earlier_runs.cpp entry_watch.cpp line_relay.cpp rank_output.cpp
  rank_search.cpp zoning.cpp)
