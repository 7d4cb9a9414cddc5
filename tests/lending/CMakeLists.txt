add_executable(lending_test lending_test.cpp)
target_link_libraries(lending_test PRIVATE ferry_core ferry_net GTest::gtest_main)
gtest_discover_tests(lending_test TEST_PREFIX lending. DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 120)
