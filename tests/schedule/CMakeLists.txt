# How scripts/test runs the tests of several builds together. plan.py explains.
find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
add_test(NAME schedule COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/schedule_test.py)
set_tests_properties(schedule PROPERTIES LABELS unsanitized)

# The runtime need not be the compiler's own (cmake/thread_sanitizer.cmake), and a wrong one might just say nothing.
if(FERRY_SANITIZE MATCHES thread)
  add_executable(planted_race planted_race.cpp)
  target_link_libraries(planted_race PRIVATE Threads::Threads)
  add_test(NAME planted_race COMMAND sh -c [["$0"; test $? = 66]] $<TARGET_FILE:planted_race>)
endif()
