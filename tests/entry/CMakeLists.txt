set(run ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --survive --restart-agents)
set(check ${CMAKE_CURRENT_SOURCE_DIR}/run_story.sh)

add_executable(entry_stories stories.cpp)
target_link_libraries(entry_stories PRIVATE ferry)
function(add_story story variant nodes ranks_per_node right)
  add_test(NAME Entry.${story}.${variant} COMMAND ${check} ${right} ${run} --nodes ${nodes}
    --ranks-per-node ${ranks_per_node} -- $<TARGET_FILE:entry_stories> ${story} ${variant})
endfunction()

add_story(steps rank 2 2 4)
add_story(pool rank 2 2 4)
add_story(pool one_node 1 2 2)
add_story(write_before_pool rank 2 1 2)
add_story(write_before_pool pointer 2 1 2)
add_story(early_store rank 1 2 2)
add_story(groups rank 5 1 5)
foreach(death rank node)
  add_story(mutexes ${death} 3 1 3)
  add_story(unmirrored ${death} 3 1 3)
  add_story(firm_seals ${death} 3 1 3)
  add_story(vectors ${death} 3 1 3)
endforeach()
foreach(mistake write collective state)
  add_test(NAME Entry.mistake.${mistake} COMMAND ${check} 2 sh -c [["$@" || test $? = 3]] sh
    ${run} --nodes 1 --ranks-per-node 3 -- $<TARGET_FILE:entry_stories> mistake ${mistake})
endforeach()
add_story(first_day unprepared 1 2 2)
add_story(first_day arguments 1 3 3)
add_test(NAME Entry.missed_save COMMAND ${check} 4 sh -c [["$@" elsewhere && "$@" rank]] sh
  ${run} --nodes 2 -- $<TARGET_FILE:entry_stories> missed_save)

if(TARGET ferry_fortran)
  add_executable(entry_fortran_story story.f90)
  target_link_libraries(entry_fortran_story PRIVATE ferry_fortran)
  add_test(NAME Entry.Fortran COMMAND ${check} 3 ${run} --nodes 3 -- $<TARGET_FILE:entry_fortran_story>)
  add_executable(entry_fortran_shares shares.f90)
  target_link_libraries(entry_fortran_shares PRIVATE ferry_fortran)
  add_test(NAME Entry.FortranShares COMMAND ${check} 1 sh -c [[! "$@" 2>errors && grep ERR_RANKS_FAILED errors]] sh
    ${run} --ranks-per-node 3 -- $<TARGET_FILE:entry_fortran_shares>)
endif()

find_program(PYTHON python3 HINTS /usr/bin REQUIRED)
add_test(NAME Entry.Python COMMAND ${check} 6 sh -c [["$@" && "$@"]] sh
  ${run} --nodes 3 -- ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/story.py)
set(shares ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/shares.py)
add_test(NAME Entry.PythonShares COMMAND ${check} 9 sh -c [["$@" death && "$@" passed_over && "$@" in_place]] sh
  ${run} --ranks-per-node 3 -- ${shares})
add_test(NAME Entry.ShortStart COMMAND ${check} 2 sh -c [["$@" short && "$@" unprepared]] sh
  env FERRY_KEEPERS=one ${run} --job short --meet-in . --interface lo --machines 1..2 -- ${shares})
set_tests_properties(Entry.Python Entry.PythonShares Entry.ShortStart PROPERTIES LABELS unsanitized
  ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;OPENBLAS_NUM_THREADS=1")

add_executable(entry_mixed_steps mixed_steps.cpp)
target_link_libraries(entry_mixed_steps PRIVATE ferry)
set(mixed ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/mixed_programs.py)
add_test(NAME Entry.Mixed.C COMMAND ${mixed} 1 40 ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry $<TARGET_FILE:entry_mixed_steps>)
add_test(NAME Entry.Mixed.Python COMMAND ${mixed} 1 24 ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry
  ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/mixed_steps.py)
set_tests_properties(Entry.Mixed.C Entry.Mixed.Python PROPERTIES TIMEOUT 900 PROCESSORS 3)
set_tests_properties(Entry.Mixed.Python PROPERTIES LABELS unsanitized ENVIRONMENT PYTHONPATH=${PROJECT_BINARY_DIR}/python)

get_directory_property(tests TESTS)
set_property(TEST ${tests} APPEND PROPERTY ENVIRONMENT FERRY_INPUTS=none)
