add_executable(barriers barriers.c)
target_link_libraries(barriers PRIVATE ferry)
add_executable(admits admits.c)
target_link_libraries(admits PRIVATE ferry)
add_executable(first_segment first_segment.c)
target_link_libraries(first_segment PRIVATE ferry)

add_executable(launcher_test one_machine_test.cpp survival_test.cpp machines_test.cpp folder_test.cpp leaving_test.cpp
  stand_in_test.cpp newcomers_test.cpp repair_gate_test.cpp)
target_compile_definitions(launcher_test PRIVATE FERRY_PROGRAM="$<TARGET_FILE:ferry_cli>"
                           BARRIERS_PROGRAM="$<TARGET_FILE:barriers>" HALCYON_PROGRAM="$<TARGET_FILE:halcyon>"
                           ADMITS_PROGRAM="$<TARGET_FILE:admits>"
                           FIRST_SEGMENT_PROGRAM="$<TARGET_FILE:first_segment>")
target_link_libraries(launcher_test PRIVATE ferry_inspect ferry_launcher PkgConfig::ssl test_processes GTest::gtest_main)
gtest_discover_tests(launcher_test TEST_PREFIX launcher. DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 180)
