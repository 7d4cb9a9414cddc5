# When a job's processes begin and end: proof of a node's death, agents that end with their job, and the wrong launcher.
foreach(program late_rank stale_reader unlaunched_rank word)
  add_executable(${program} ${program}.c)
  target_link_libraries(${program} PRIVATE ferry)
endforeach()

add_executable(lifetimes_test launched_test.cpp standby_test.cpp unlaunched_test.cpp wrong_launcher_test.cpp)
target_compile_definitions(lifetimes_test PRIVATE
  FERRY_PROGRAM="$<TARGET_FILE:ferry_cli>" AGENT_PROGRAM="$<TARGET_FILE:ferry_agent>"
  BARRIERS_PROGRAM="$<TARGET_FILE:barriers>" STALE_READER_PROGRAM="$<TARGET_FILE:stale_reader>"
  WITHOUT_DESCRIPTORS="${without_descriptors}" RANK_PROGRAM="$<TARGET_FILE:unlaunched_rank>")
target_link_libraries(lifetimes_test PRIVATE ferry_store test_processes GTest::gtest_main)
gtest_discover_tests(lifetimes_test TEST_PREFIX lifetimes. DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 180)
add_dependencies(lifetimes_test ferry_cli ferry_agent barriers stale_reader unlaunched_rank)

add_test(NAME lifetimes.firewall COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/firewall.sh $<TARGET_FILE:unlaunched_rank> reject)
add_test(NAME lifetimes.forged_resets
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/firewall.sh $<TARGET_FILE:unlaunched_rank> "reject with tcp reset")
add_test(NAME lifetimes.blackout
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/blackout.sh $<TARGET_FILE:ferry_cli> $<TARGET_FILE:barriers>)
add_test(NAME lifetimes.late_cut
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/late_cut.sh $<TARGET_FILE:ferry_cli> $<TARGET_FILE:late_rank>)
if(curl_FOUND AND crypto_FOUND AND ssl_FOUND)
  add_test(NAME lifetimes.lost_etcd
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/lost_etcd.sh $<TARGET_FILE:ferry_cli> $<TARGET_FILE:barriers>)
  set_tests_properties(lifetimes.lost_etcd PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 180)
endif()
foreach(story in_turn after_the_repair beside_a_cut beside_resets only_resets crowded_resets rejoin_behind_resets)
  add_test(NAME lifetimes.power_cuts.${story}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/power_cuts.sh $<TARGET_FILE:ferry_cli> $<TARGET_FILE:barriers> ${story})
  set_tests_properties(lifetimes.power_cuts.${story} PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 180)
endforeach()
add_library(slow_syncs MODULE slow_syncs.c)
if(NOT FERRY_SANITIZE)  # Their runtimes must be loaded first.
  add_test(NAME lifetimes.power_cuts.slow_folder
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/power_cuts.sh $<TARGET_FILE:ferry_cli> $<TARGET_FILE:barriers> slow_folder)
  set(stories fourth_machine without_etcd spare_steps_in sixth_machine)
  foreach(story ${stories})
    add_test(NAME lifetimes.power_cuts.${story}
      COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/power_cuts.sh $<TARGET_FILE:ferry_cli> $<TARGET_FILE:word> ${story})
  endforeach()
  list(TRANSFORM stories PREPEND lifetimes.power_cuts.)
  set_tests_properties(lifetimes.power_cuts.slow_folder ${stories}
    PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 180 ENVIRONMENT SLOW_SYNCS=$<TARGET_FILE:slow_syncs>)
endif()
foreach(story outage expulsion short_pause gone rejoin sleeper)
  add_test(NAME lifetimes.older_folder.${story}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/older_folder.sh $<TARGET_FILE:ferry_cli> $<TARGET_FILE:word> ${story})
  set_tests_properties(lifetimes.older_folder.${story} PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 180)
endforeach()
foreach(story cut killed early power idle)
  add_test(NAME lifetimes.last_holders.${story}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/last_holders.sh $<TARGET_FILE:ferry_cli> $<TARGET_FILE:barriers> ${story})
  set_tests_properties(lifetimes.last_holders.${story} PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 180)
endforeach()
foreach(story cut deserted filtered proxied unread host holders rankless mpich)
  add_test(NAME lifetimes.unlaunched_cuts.${story}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/unlaunched_cuts.sh $<TARGET_FILE:unlaunched_rank> ${story})
  set_tests_properties(lifetimes.unlaunched_cuts.${story} PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 180)
endforeach()
set_tests_properties(lifetimes.blackout lifetimes.firewall lifetimes.forged_resets lifetimes.late_cut
  PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 180)
