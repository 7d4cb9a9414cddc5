add_executable(halcyon_problem_test problem_test.cpp)
target_link_libraries(halcyon_problem_test PRIVATE halcyon_problem GTest::gtest_main)
gtest_discover_tests(halcyon_problem_test)

add_executable(halcyon_sabotaged sabotage.cpp)
target_link_libraries(halcyon_sabotaged PRIVATE halcyon_job)
foreach(call admit alloc put fill seal_firmly barrier allreduce finalize accumulate tasks_begin tasks_next tasks_end
             save save_all get)
  target_link_options(halcyon_sabotaged PRIVATE LINKER:--wrap=ferry_${call})
endforeach()

add_executable(halcyon_job_test job_test.cpp)
target_link_libraries(halcyon_job_test PRIVATE fmt::fmt GTest::gmock GTest::gtest_main)
target_compile_definitions(halcyon_job_test PRIVATE FERRY_PROGRAM="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry"
  HALCYON_PROGRAM="$<TARGET_FILE:halcyon>" SABOTAGED_PROGRAM="$<TARGET_FILE:halcyon_sabotaged>")
gtest_discover_tests(halcyon_job_test NO_PRETTY_VALUES PROPERTIES TIMEOUT 120)
gtest_discover_tests(halcyon_job_test TEST_PREFIX no_partial_sums. NO_PRETTY_VALUES
  PROPERTIES TIMEOUT 120 ENVIRONMENT FERRY_PHASE_NODES=8)

# Seeds 33 and 44 once gave wrong answers. The script says how to run more.
find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
foreach(seeds 1..6 7..12 13..18 19..24 33 44)
  add_test(NAME halcyon.drawn_options.${seeds} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
           COMMAND Python3::Interpreter -m tests.halcyon.drawn_options ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} ${seeds})
  set_tests_properties(halcyon.drawn_options.${seeds} PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 600 PROCESSORS 2
                       LABELS unsanitized)
endforeach()

# If every block travels, and each sum twice, a task of nine operations sends 640 KiB. That is 71 for each.
add_test(NAME halcyon.starts_each_get_once
         COMMAND ${PROJECT_SOURCE_DIR}/scripts/rig --build ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} --machines 6
                 --ranks-per-node 1 --delay-ms 1 --set FERRY_PACK=off --expect wire_kib_per_op<80
                 -- halcyon --no-cache --zipf 0 --gets-per-task 8 --mib-per-rank 2 --tasks 192 --prefetch 0)
set_tests_properties(halcyon.starts_each_get_once PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 600 PROCESSORS 2
                     LABELS unsanitized)
