add_test(NAME Bench.EveryBenchmarkRunsAndVerifies
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/bench_test.sh ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry)
