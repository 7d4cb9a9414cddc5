# Objects, so that the linker takes pages.cpp before it looks in ferry_memory.
add_library(sim_rig OBJECT
  agent.cpp audit.cpp cluster.cpp describe.cpp model.cpp network.cpp pages.cpp process.cpp process_collectives.cpp
  process_transfers.cpp store.cpp world.cpp)
target_sources(sim_rig PRIVATE last_copies.cpp mixer.cpp process_mixing.cpp word_history.cpp)
target_sources(sim_rig PRIVATE machine_faults.cpp returns.cpp)
target_include_directories(sim_rig PUBLIC ..)
target_link_libraries(sim_rig PUBLIC ferry_core ferry_socket fmt::fmt)

add_executable(ferry-sim campaign.cpp main.cpp nemesis.cpp repair_faults.cpp)
target_link_libraries(ferry-sim PRIVATE sim_rig CLI11::CLI11)
add_subdirectory(library)
target_sources(ferry-sim PRIVATE freezes.cpp mixed_campaign.cpp one_crash.cpp)

# The lanes' code once more, with a call in each basic block (work_meter.h). The sanitizers bring their own versions of
# those calls, and are slow enough already.
if(NOT FERRY_SANITIZE)
  get_target_property(metered ferry_core SOURCES)
  list(FILTER metered INCLUDE REGEX "^(lane|replication)/")
  list(TRANSFORM metered PREPEND ${PROJECT_SOURCE_DIR}/src/core/)
  add_library(sim_metered OBJECT ${metered} ${PROJECT_SOURCE_DIR}/src/memory/node/heap.cpp)
  target_link_libraries(sim_metered PRIVATE ferry_core)
  target_compile_options(sim_metered PRIVATE -fsanitize-coverage=trace-pc)
  add_executable(sim_work work_test.cpp)
  target_link_libraries(sim_work PRIVATE sim_rig GTest::gtest_main)
  add_test(NAME sim.work COMMAND sim_work)
  foreach(program ferry-sim sim_work)
    target_sources(${program} PRIVATE work_meter.cpp $<TARGET_OBJECTS:sim_metered>)
    target_link_options(${program} PRIVATE LINKER:--wrap=memcpy,--wrap=memmove,--wrap=memset,--wrap=memcmp)
  endforeach()
endif()

# One seed in four aims at repairs, which leaves 300 or 5,000 for all other faults.
if(FERRY_SANITIZE)
  set(seeds 1..400)
  set(mixed_seeds 1..100)
  set(zone_seeds 1..20)
else()
  set(seeds 1..6700)
  set(mixed_seeds 1..1200)
  set(zone_seeds 1..300)
endif()
add_test(NAME sim.seeds COMMAND ferry-sim --seeds ${seeds} -j 4)
add_test(NAME sim.mixed COMMAND ferry-sim --seeds ${mixed_seeds} -j 4 --mixed)
add_test(NAME sim.machines COMMAND ferry-sim --seeds ${mixed_seeds} -j 4 --machines)
add_test(NAME sim.zones COMMAND ferry-sim --seeds ${zone_seeds} -j 4 --zones)
add_test(NAME sim.frozen COMMAND ferry-sim --seeds ${zone_seeds} -j 4 --frozen)
add_test(NAME sim.returns COMMAND ferry-sim --seeds ${mixed_seeds} -j 4 --returns)
add_test(NAME sim.newcomer_after_round_decided_afresh COMMAND ferry-sim --seeds 6227009..6227009 --returns)
add_test(NAME sim.seeds_without_datagrams COMMAND ferry-sim --seeds ${seeds} -j 4 --no-datagrams)
# A seed of the whole library takes five times as long.
if(NOT FERRY_SANITIZE)
  add_test(NAME sim.pools COMMAND ferry-sim --seeds 1..2000 -j 4 --pools)
  add_test(NAME sim.inexact_pools COMMAND ferry-sim --seeds 1000000..1000300 -j 4 --pools)
  add_test(NAME sim.pools_with_visitors COMMAND ferry-sim --seeds 2000000..2000300 -j 4 --pools)
  add_test(NAME sim.pools_running_ahead COMMAND ferry-sim --seeds 3000000..3000300 -j 4 --pools)
else()
  add_test(NAME sim.pools COMMAND ferry-sim --seeds 1..200 -j 4 --pools)
endif()

add_executable(sim_scenarios large_job_test.cpp lifetimes_test.cpp regressions_test.cpp room_test.cpp
               stalled_ranks_test.cpp traps_test.cpp)
target_sources(sim_scenarios PRIVATE default_lease_test.cpp shedding_test.cpp word_history_test.cpp)
target_link_libraries(sim_scenarios PRIVATE sim_rig GTest::gtest_main)
target_sources(sim_scenarios PRIVATE background_repair_test.cpp blame_test.cpp half_failures_test.cpp lending_test.cpp)
target_sources(sim_scenarios PRIVATE first_fence_test.cpp get_window_test.cpp news_of_failures_test.cpp sealed_gets_test.cpp)
target_sources(sim_scenarios PRIVATE firm_seals_test.cpp)
target_sources(sim_scenarios PRIVATE launchers.cpp overload_test.cpp probes_test.cpp canvass_test.cpp
  canvass_storms_test.cpp introductions_test.cpp)
target_sources(sim_scenarios PRIVATE conditional_puts_test.cpp returns_test.cpp)
target_sources(sim_scenarios PRIVATE holders_test.cpp moves_test.cpp refill_test.cpp)
target_sources(sim_scenarios PRIVATE repair_shares_test.cpp repair_order_test.cpp stragglers_test.cpp)
target_sources(sim_scenarios PRIVATE crowding_test.cpp strain_test.cpp exits_test.cpp)
target_sources(sim_scenarios PRIVATE blocks_test.cpp frozen_clocks_test.cpp placements_test.cpp zones_test.cpp)
target_sources(sim_scenarios PRIVATE expulsions_test.cpp machines_test.cpp service_test.cpp tail_bytes_test.cpp)
target_sources(sim_scenarios PRIVATE fleet.cpp fleet_test.cpp)
# In six parts of four processes each, since the sanitizers make them many times as slow.
foreach(part RANGE 5)
  set(scenarios sh -c "seq ${part} 6 23 | xargs -P 4 -I % env GTEST_TOTAL_SHARDS=24 GTEST_SHARD_INDEX=% \"$0\" --gtest_brief=1"
    $<TARGET_FILE:sim_scenarios>)
  add_test(NAME sim.scenarios.${part} COMMAND ${scenarios})
  add_test(NAME sim.scenarios_with_packed_sums.${part} COMMAND ${scenarios})
  set_tests_properties(sim.scenarios_with_packed_sums.${part} PROPERTIES ENVIRONMENT SIM_EXACT_SUMS=1)
endforeach()

# An expected failure. It counts only for old bytes, and not for a crash or a story that is missing.
add_test(NAME sim.trusted_clock_stands_still
         COMMAND sim_scenarios --gtest_also_run_disabled_tests --gtest_filter=*FrozenClock.DISABLED_*/0)
set_tests_properties(sim.trusted_clock_stands_still PROPERTIES PASS_REGULAR_EXPRESSION "is missing, though it had been confirmed")
# Another: a job that waits for good.
add_test(NAME sim.passing_strain_excuses_for_good
         COMMAND sim_scenarios --gtest_also_run_disabled_tests --gtest_filter=*Half.DISABLED_OneOfTwoStrangers*/0)
set_tests_properties(sim.passing_strain_excuses_for_good PROPERTIES PASS_REGULAR_EXPRESSION "both are still in the job")
add_test(NAME sim.doubted_clocks COMMAND ferry-sim --seeds ${mixed_seeds} -j 4)
set_tests_properties(sim.doubted_clocks PROPERTIES ENVIRONMENT SIM_DOUBT_CLOCKS=1)
foreach(campaign mixed machines returns)
  add_test(NAME sim.doubted_clocks.${campaign} COMMAND ferry-sim --seeds ${zone_seeds} -j 4 --${campaign})
  set_tests_properties(sim.doubted_clocks.${campaign} PROPERTIES ENVIRONMENT SIM_DOUBT_CLOCKS=1)
endforeach()

add_test(NAME sim.slow_links COMMAND ferry-sim --seeds ${mixed_seeds} -j 4)
add_test(NAME sim.slow_links.pools COMMAND ferry-sim --seeds ${zone_seeds} -j 4 --pools)
set_tests_properties(sim.slow_links sim.slow_links.pools PROPERTIES ENVIRONMENT SIM_SLOW_LINKS=1)
foreach(campaign machines zones frozen mixed)
  add_test(NAME sim.slow_links.${campaign} COMMAND ferry-sim --seeds ${zone_seeds} -j 4 --${campaign})
  set_tests_properties(sim.slow_links.${campaign} PROPERTIES ENVIRONMENT SIM_SLOW_LINKS=1)
endforeach()
add_test(NAME sim.slow_links.large_shards COMMAND ferry-sim --seeds ${mixed_seeds} -j 4)
set_tests_properties(sim.slow_links.large_shards PROPERTIES ENVIRONMENT "SIM_SLOW_LINKS=1;SIM_LARGE_SHARDS=1")

add_test(NAME sim.further_shards COMMAND ferry-sim --seeds ${mixed_seeds} -j 4)
add_test(NAME sim.further_shards.machines COMMAND ferry-sim --machines --seeds ${mixed_seeds} -j 4)
set_tests_properties(sim.further_shards sim.further_shards.machines PROPERTIES ENVIRONMENT SIM_FURTHER_SHARDS=1)

add_test(NAME sim.closed_groups COMMAND ferry-sim --seeds ${mixed_seeds} -j 4)
set_tests_properties(sim.closed_groups PROPERTIES ENVIRONMENT SIM_CLOSE_GROUPS=1)

add_test(NAME sim.seeds_with_packed_sums COMMAND ferry-sim --seeds ${seeds} -j 4)
set_tests_properties(sim.seeds_with_packed_sums PROPERTIES ENVIRONMENT SIM_EXACT_SUMS=1)
