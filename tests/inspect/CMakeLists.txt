add_executable(scenes scenes.cpp)
target_link_libraries(scenes PRIVATE ferry Threads::Threads)

add_executable(slow_programs slow_programs.cpp)
target_link_libraries(slow_programs PRIVATE ferry Threads::Threads)

add_executable(inspect_test copies_test.cpp counters_test.cpp profile_test.cpp status_test.cpp)
target_compile_definitions(inspect_test PRIVATE FERRY_PROGRAM="$<TARGET_FILE:ferry_cli>"
                           SCENES_PROGRAM="$<TARGET_FILE:scenes>" BARRIERS_PROGRAM="$<TARGET_FILE:barriers>"
                           SLOW_PROGRAM="$<TARGET_FILE:slow_programs>")
target_link_libraries(inspect_test PRIVATE ferry_inspect test_processes GTest::gtest_main)
add_dependencies(inspect_test ferry_cli scenes slow_programs)
gtest_discover_tests(inspect_test TEST_PREFIX inspect. DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 180)
