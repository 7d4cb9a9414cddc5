if(FERRY_SANITIZE)
  return()
endif()

set(binaries $<TARGET_FILE:ferry> $<TARGET_FILE:ferry_agent> $<TARGET_FILE:ferry_cli> $<TARGET_FILE:halcyon>)
if(TARGET ferry-armci)
  list(APPEND binaries $<TARGET_FILE:ferry-armci>)
endif()
find_program(PYTHON python3 HINTS /usr/bin REQUIRED)
add_test(NAME old_glibc COMMAND ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/old_glibc.py ${binaries})
add_test(NAME unknown_package COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/unknown-package)
add_test(NAME clashing_fmt COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/clashing-fmt)
add_test(NAME mpi_without_headers COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/mpi-without-headers)
add_test(NAME new_fmt COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/new-fmt)

# Other suites again. Every allocation and every wait takes a fallback, and so does every death of a rank.
add_executable(old_linux old_linux.c)
add_test(NAME old_linux.behaviour COMMAND old_linux $<TARGET_FILE:ferry_cli> run --nodes 2 --ranks-per-node 2 --
                                          $<TARGET_FILE:behaviour_test> --gtest_filter=InJob.*:*/other_node*)
add_test(NAME old_linux.lifetime COMMAND old_linux $<TARGET_FILE:lifetime_test>)
add_test(NAME old_linux.deaths COMMAND old_linux $<TARGET_FILE:launcher_test> --gtest_filter=*Killed*-*Stopped*:*Sigterm*)
set_tests_properties(old_linux.behaviour PROPERTIES PROCESSORS 2)

add_executable(example_sum_as_cpp sum.cpp)
target_compile_options(example_sum_as_cpp PRIVATE -pedantic-errors)
target_link_libraries(example_sum_as_cpp PRIVATE ferry)
add_test(NAME example_as_cpp COMMAND ferry_cli run --nodes 2 -- $<TARGET_FILE:example_sum_as_cpp>)
set_tests_properties(example_as_cpp PROPERTIES PASS_REGULAR_EXPRESSION "2 = 3")

# Rank 0 is on the same node, which keeps the launcher from ending that node's processes.
add_executable(forked_rank forked_rank.c)
target_link_libraries(forked_rank PRIVATE ferry)
add_test(NAME old_linux.forked_rank COMMAND old_linux $<TARGET_FILE:ferry_cli> run --ranks-per-node 2 --survive --
                                            $<TARGET_FILE:forked_rank>)
set_tests_properties(old_linux.forked_rank PROPERTIES TIMEOUT 60 PASS_REGULAR_EXPRESSION "gives FERRY_ERR_RANKS_FAILED")
