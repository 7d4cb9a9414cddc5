# Real jobs whose processes are stopped and killed, and whose connections are reset. job.h explains the harness.
add_library(resets MODULE resets.cpp)
target_include_directories(resets PRIVATE ..)
target_link_libraries(resets PRIVATE ${CMAKE_DL_LIBS})

file(GLOB scenarios CONFIGURE_DEPENDS *.cpp)
list(FILTER scenarios EXCLUDE REGEX /resets.cpp$)
add_executable(faults_test ${scenarios})
target_include_directories(faults_test PRIVATE ..)
target_compile_definitions(faults_test PRIVATE BINARY_DIRECTORY="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}"
                           WITHOUT_DESCRIPTORS="${without_descriptors}" RESETS_LIBRARY="$<TARGET_FILE:resets>")
target_link_libraries(faults_test PRIVATE ferry GTest::gmock nlohmann_json::nlohmann_json fmt::fmt)
add_dependencies(faults_test resets)
gtest_discover_tests(faults_test TEST_PREFIX faults. DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES
                     PROPERTIES TIMEOUT 600 PROCESSORS 2)

find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
add_test(NAME faults.stalled_connections COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/stalled_connections.py
                                                 ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_tests_properties(faults.stalled_connections PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 600 PROCESSORS 2 LABELS unsanitized)
