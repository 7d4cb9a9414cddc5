# What ferry's programs make of command lines and variables, and of a standard error that is not being read.
add_executable(last_words last_words.cpp)
target_link_libraries(last_words PRIVATE ferry_base)

add_executable(cli_test numbers_test.cpp variables_test.cpp rank_output_test.cpp rank_threads_test.cpp
  unread_stderr_test.cpp)
target_compile_definitions(cli_test PRIVATE
  FERRY_PROGRAM="$<TARGET_FILE:ferry_cli>" BARRIERS_PROGRAM="$<TARGET_FILE:barriers>"
  HALCYON_PROGRAM="$<TARGET_FILE:halcyon>" LAST_WORDS_PROGRAM="$<TARGET_FILE:last_words>")
target_link_libraries(cli_test PRIVATE ferry_memory test_processes nlohmann_json::nlohmann_json fmt::fmt GTest::gtest_main)
gtest_discover_tests(cli_test TEST_PREFIX cli. DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 180)
add_dependencies(cli_test ferry_cli ferry_agent barriers halcyon last_words)

foreach(kind idle_bridge link_local no_ipv4)
  add_test(NAME cli.addresses.${kind} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/addresses.sh ${kind} $<TARGET_FILE:ferry_cli>
                                              $<TARGET_FILE:example_sum>)
  set_tests_properties(cli.addresses.${kind} PROPERTIES LABELS unsanitized SKIP_RETURN_CODE 77)
endforeach()

if(FERRY_SANITIZE MATCHES thread)
  foreach(program ferry_agent ferry_cli)
    target_sources(${program} PRIVATE ../support/no_sleep_at_exit.cpp)
  endforeach()
endif()

if(NOT FERRY_SANITIZE)  # Their libraries must be loaded first.
  add_library(hung_rename MODULE hung_rename.c)
  target_sources(cli_test PRIVATE hung_pid_file_test.cpp)
  target_compile_definitions(cli_test PRIVATE HUNG_RENAME_LIBRARY="$<TARGET_FILE:hung_rename>")
  add_dependencies(cli_test hung_rename)
endif()
