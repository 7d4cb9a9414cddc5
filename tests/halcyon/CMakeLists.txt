add_executable(halcyon_problem_test problem_test.cpp)
target_link_libraries(halcyon_problem_test PRIVATE halcyon_problem GTest::gtest_main)
gtest_discover_tests(halcyon_problem_test)

add_executable(halcyon_sabotaged sabotage.cpp)
target_link_libraries(halcyon_sabotaged PRIVATE halcyon_job)
foreach(call admit alloc put fill seal barrier allreduce finalize accumulate tasks_begin tasks_next tasks_end save save_all)
  target_link_options(halcyon_sabotaged PRIVATE LINKER:--wrap=ferry_${call})
endforeach()

add_executable(halcyon_job_test job_test.cpp)
target_link_libraries(halcyon_job_test PRIVATE fmt::fmt GTest::gmock GTest::gtest_main)
target_compile_definitions(halcyon_job_test PRIVATE FERRY_PROGRAM="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry"
  HALCYON_PROGRAM="$<TARGET_FILE:halcyon>" SABOTAGED_PROGRAM="$<TARGET_FILE:halcyon_sabotaged>")
gtest_discover_tests(halcyon_job_test NO_PRETTY_VALUES PROPERTIES TIMEOUT 120)
gtest_discover_tests(halcyon_job_test TEST_PREFIX no_partial_sums. NO_PRETTY_VALUES
  PROPERTIES TIMEOUT 120 ENVIRONMENT FERRY_PHASE_NODES=8)
