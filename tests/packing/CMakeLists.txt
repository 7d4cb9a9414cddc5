add_executable(packing_test packing_test.cpp stores_test.cpp)
target_link_libraries(packing_test PRIVATE ferry_memory GTest::gtest_main)
add_test(NAME packing COMMAND packing_test --gtest_brief=1)

add_executable(packing_speed speed.cpp)
target_link_libraries(packing_speed PRIVATE ferry_memory)
