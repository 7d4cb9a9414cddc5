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
endif()
