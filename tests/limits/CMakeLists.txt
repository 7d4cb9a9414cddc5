# Sanitizers reserve terabytes of addresses, and ignore mlockall.
if(FERRY_SANITIZE)
  return()
endif()

add_executable(confined confined.cpp)
target_link_libraries(confined PRIVATE ferry)
add_executable(crowded crowded.cpp)
target_link_libraries(crowded PRIVATE ferry)
add_library(lock_everything MODULE lock_everything.c)
add_library(large_pages MODULE large_pages.c)
add_library(failing_malloc MODULE failing_malloc.c)
add_library(failing_threads MODULE failing_threads.c)
target_link_libraries(failing_threads PRIVATE ${CMAKE_DL_LIBS})

add_executable(limits_test control_groups_test.cpp limits_test.cpp machine_memory_test.cpp)
target_compile_definitions(limits_test PRIVATE FERRY_PROGRAM="$<TARGET_FILE:ferry_cli>"
                           CONFINED_PROGRAM="$<TARGET_FILE:confined>" LOCK_EVERYTHING="$<TARGET_FILE:lock_everything>"
                           FAILING_MALLOC="$<TARGET_FILE:failing_malloc>" LARGE_PAGES="$<TARGET_FILE:large_pages>"
                           CROWDED_PROGRAM="$<TARGET_FILE:crowded>"
                           RIG_PROGRAM="${PROJECT_SOURCE_DIR}/scripts/rig --build ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}"
                           FAILING_THREADS="$<TARGET_FILE:failing_threads>" BARRIERS_PROGRAM="$<TARGET_FILE:barriers>")
target_link_libraries(limits_test PRIVATE test_processes GTest::gtest_main)
add_dependencies(limits_test ferry_cli ferry_agent confined lock_everything large_pages failing_malloc failing_threads
                 barriers crowded)
gtest_discover_tests(limits_test TEST_PREFIX limits. DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 120 LABELS unsanitized)

add_executable(cramped_heap_test cramped_heap_test.cpp pages_test.cpp poller_test.cpp rank_listener_test.cpp
  surplus_test.cpp warm_blocks_test.cpp
  ${PROJECT_SOURCE_DIR}/src/lib/node/op_pool.cpp ${PROJECT_SOURCE_DIR}/src/agent/rank_listener.cpp)
target_link_libraries(cramped_heap_test PRIVATE ferry_net ferry_memory spdlog::spdlog GTest::gtest_main)
gtest_discover_tests(cramped_heap_test TEST_PREFIX limits. DISCOVERY_MODE PRE_TEST PROPERTIES LABELS unsanitized)
