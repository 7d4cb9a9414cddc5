# Saves that another version or another job has written. README.md says where the archives come from.
add_executable(write_samples write_samples.c)
target_link_libraries(write_samples PRIVATE ferry)

add_executable(stored_saves_test formats_test.cpp missed_saves_test.cpp)
target_compile_definitions(stored_saves_test PRIVATE ARCHIVES="${CMAKE_CURRENT_SOURCE_DIR}")
target_link_libraries(stored_saves_test PRIVATE ferry test_processes GTest::gtest_main)
gtest_discover_tests(stored_saves_test TEST_PREFIX saves. DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 180)

if(NOT FERRY_SANITIZE)
  find_program(PYTHON python3 HINTS /usr/bin REQUIRED)
  add_test(NAME saves.Python COMMAND ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/stored_saves_test.py)
  set_tests_properties(saves.Python PROPERTIES LABELS unsanitized TIMEOUT 180
    ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;OPENBLAS_NUM_THREADS=1;PYTHONDONTWRITEBYTECODE=1")
endif()

foreach(format 1 2)
  add_test(NAME saves.HalcyonResumes.${format} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/halcyon_test.sh
    $<TARGET_FILE:ferry_cli> $<TARGET_FILE:halcyon> ${CMAKE_CURRENT_SOURCE_DIR}/halcyon-${format}.tar.xz)
  set_tests_properties(saves.HalcyonResumes.${format} PROPERTIES TIMEOUT 180)
endforeach()
