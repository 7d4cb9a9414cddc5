# One script for each bug that is still open. Each test is expected to fail; README.md explains.
if(FERRY_SANITIZE)
  return()
endif()

set(prefix ${CMAKE_CURRENT_BINARY_DIR}/prefix)
add_test(NAME open.install COMMAND ${CMAKE_COMMAND} --install ${PROJECT_BINARY_DIR} --prefix ${prefix})
set_tests_properties(open.install PROPERTIES FIXTURES_SETUP installed LABELS open)

file(GLOB scripts CONFIGURE_DEPENDS *.sh)
foreach(script ${scripts})
  get_filename_component(name ${script} NAME_WE)
  add_test(NAME open.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/show ${prefix} ${script})
  set_tests_properties(open.${name} PROPERTIES WILL_FAIL ON SKIP_RETURN_CODE 77 FIXTURES_REQUIRED installed LABELS open
                                               TIMEOUT 300)
endforeach()

# A story of the simulator, which counts only for its own symptom.
if(TARGET sim_scenarios)
  add_test(NAME open.eviction_without_host
           COMMAND sim_scenarios --gtest_also_run_disabled_tests --gtest_filter=*AnEvictionThatFoundNoHost*/0)
  set_tests_properties(open.eviction_without_host PROPERTIES PASS_REGULAR_EXPRESSION "the get waits for the paused node"
                                                             LABELS open)
  add_test(NAME open.mild_spells_move_shards
           COMMAND sim_scenarios --gtest_also_run_disabled_tests --gtest_filter=*NothingMovesWhenAllAreEquallyNoisy*)
  set_tests_properties(open.mild_spells_move_shards PROPERTIES PASS_REGULAR_EXPRESSION "a mild spell has cost a shard"
                                                               LABELS open)
endif()

# Of two nodes, one has a stuck lane for good, and their link is slow for a while. Strain in a silence excuses all of it
# (Expulsions::must_give_way), and a node with a dormant copy does not expel itself. A change can give the seed another story.
if(TARGET ferry-sim)
  add_test(NAME open.stuck_lane_after_strain COMMAND ferry-sim --seeds 13679..13679)
  set_tests_properties(open.stuck_lane_after_strain PROPERTIES ENVIRONMENT SIM_SLOW_LINKS=1 LABELS open
                       PASS_REGULAR_EXPRESSION "hangs in" SKIP_REGULAR_EXPRESSION ", 0 failed")
endif()
