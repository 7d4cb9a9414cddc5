add_executable(links_test decoder_test.cpp flow_control_test.cpp links_test.cpp scouts_test.cpp unreachable_test.cpp
               silent_machine_test.cpp)
target_sources(links_test PRIVATE exit_watch_test.cpp ${PROJECT_SOURCE_DIR}/src/agent/exit_watch.cpp)
target_link_libraries(links_test PRIVATE ferry_net ferry_store GTest::gtest_main)
add_test(NAME links COMMAND links_test --gtest_brief=1)
