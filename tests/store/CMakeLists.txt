add_library(test_processes STATIC child.cpp etcd_cluster.cpp)
target_include_directories(test_processes PUBLIC ..)
target_link_libraries(test_processes PUBLIC ferry_etcd fmt::fmt GTest::gmock)

add_executable(store_test embedded_test.cpp etcd_log_test.cpp etcd_meeting_test.cpp folder_log_test.cpp
  folder_meeting_test.cpp)
target_sources(store_test PRIVATE etcd_restore_test.cpp)
target_link_libraries(store_test PRIVATE ferry_store test_processes GTest::gtest_main ${CMAKE_DL_LIBS})
target_link_options(store_test PRIVATE LINKER:--wrap=link,--wrap=symlink,--wrap=open,--wrap=fsync)
gtest_discover_tests(store_test TEST_PREFIX store. DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 180)
