add_executable(packing_test packing_test.cpp stores_test.cpp)
target_link_libraries(packing_test PRIVATE ferry_memory GTest::gtest_main)
add_test(NAME packing COMMAND packing_test --gtest_brief=1)

# These copies of the sources go before the library's.
set(ops ${PROJECT_SOURCE_DIR}/src/memory/ops)
foreach(level O1 O2 Os)
  add_executable(loads_test_${level} loads_test.cpp ${ops}/packing.cpp ${ops}/packing_kernels.cpp)
  target_compile_options(loads_test_${level} PRIVATE -${level})
  target_link_libraries(loads_test_${level} PRIVATE ferry_memory GTest::gtest_main)
  add_test(NAME packing.loads.${level} COMMAND loads_test_${level} --gtest_brief=1)
endforeach()

add_executable(packing_speed speed.cpp)
target_link_libraries(packing_speed PRIVATE ferry_memory)
