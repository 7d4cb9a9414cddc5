add_test(NAME Bench.EveryBenchmarkRunsAndVerifies
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/bench_test.sh ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry)

# Python, MPI and preloading need a build without sanitizers.
if(NOT FERRY_SANITIZE)
  find_program(PYTHON python3 HINTS /usr/bin REQUIRED)
  add_library(short_transfers MODULE short_transfers.c)
  target_include_directories(short_transfers PRIVATE ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(short_transfers PRIVATE ${CMAKE_DL_LIBS})
  foreach(suite Coverage QuickRun)
    add_test(NAME Bench.Calls${suite}
      COMMAND ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/calls_test.py $<TARGET_FILE:ferry_cli> ${suite})
    set_tests_properties(Bench.Calls${suite} PROPERTIES
      ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;SHORT_TRANSFERS=$<TARGET_FILE:short_transfers>")
  endforeach()
endif()

add_test(NAME Bench.FloorFollowsTheJob
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/floor_test.sh ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/floor)
set_tests_properties(Bench.FloorFollowsTheJob PROPERTIES LABELS unsanitized)
