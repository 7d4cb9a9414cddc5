# Nobody on the path between two machines can read or change what a job sends.
add_executable(encryption_test datagrams_test.cpp inquiry_test.cpp openssl_peer_test.cpp protection_test.cpp
                               records_test.cpp riding_test.cpp tls_test.cpp)
target_include_directories(encryption_test PRIVATE ..)
target_link_libraries(encryption_test PRIVATE ferry_inspect ferry_store PkgConfig::ssl PkgConfig::crypto GTest::gtest_main)
add_test(NAME encryption.parts COMMAND encryption_test --gtest_brief=1)

find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
add_executable(exchanges exchanges.c)
target_link_libraries(exchanges PRIVATE ferry)
foreach(story meddled plain disagreeing strict_policy refusing_policy)
  add_test(NAME encryption.${story} COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/on_the_path.py
                                            ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} ${story})
  set_tests_properties(encryption.${story} PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 400)
endforeach()
