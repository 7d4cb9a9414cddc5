add_executable(ferry-check-client client/atomics.cpp client/blocks.cpp client/chatter.cpp client/holder.cpp
                                  client/late_gets.cpp client/load.cpp client/main.cpp client/phases.cpp
                                  client/pools.cpp client/record.cpp client/rounds.cpp client/saves.cpp client/vectors.cpp
                                  client/mixed.cpp client/nested.cpp client/owning.cpp client/rest.cpp client/scatters.cpp
                                  client/firm.cpp client/signals.cpp client/still.cpp client/tips.cpp client/worker.cpp)
target_include_directories(ferry-check-client PRIVATE ${PROJECT_SOURCE_DIR}/src)  # For lib/api/for_python.h alone.
target_link_libraries(ferry-check-client PRIVATE ferry CLI11::CLI11 nlohmann_json::nlohmann_json Threads::Threads)
add_executable(ferry-check-arrivals arrivals/client/cells.cpp arrivals/client/main.cpp arrivals/client/tasks.cpp
                                    arrivals/client/mail.cpp client/record.cpp)
target_link_libraries(ferry-check-arrivals PRIVATE ferry CLI11::CLI11 nlohmann_json::nlohmann_json Threads::Threads)

# All that the check runs.
add_custom_target(ferry-check DEPENDS ferry-check-client ferry-check-arrivals ferry_cli)

if(FERRY_TESTS)
  find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
  add_test(NAME check.rules COMMAND Python3::Interpreter -m unittest discover -s check/tests -t .
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  find_program(PYTHON python3 HINTS /usr/bin REQUIRED)  # Debian's, which has its NumPy.
  add_test(NAME check.rules_of_contractions COMMAND ${PYTHON} -m unittest check.tests.contractions_test
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(check.rules_of_contractions PROPERTIES LABELS unsanitized ENVIRONMENT OPENBLAS_NUM_THREADS=1)
  foreach(mode local machines)
    add_test(NAME check.${mode} COMMAND Python3::Interpreter -m check short --mode ${mode} --build ${PROJECT_BINARY_DIR}
             WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
    set_tests_properties(check.${mode} PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 900 PROCESSORS 2)
  endforeach()
  add_test(NAME check.arrivals COMMAND Python3::Interpreter -m check arrivals --build ${PROJECT_BINARY_DIR} --faults 0
                                       --first come_late restart_rank kill_newcomer restart_node replace_warned replace_cut
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  add_test(NAME check.heirs COMMAND Python3::Interpreter -m check heirs --build ${PROJECT_BINARY_DIR} --per-job 0 --count 2
                                    --jobs 1 --endings die_beside_silence
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(check.arrivals check.heirs PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 600 PROCESSORS 2)
  set_tests_properties(check.rules check.local check.machines check.arrivals check.heirs PROPERTIES LABELS unsanitized)

  # The rig that the check's machines stand on.
  add_test(NAME rig COMMAND Python3::Interpreter -m unittest discover -v -s rig/tests -t .
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(rig PROPERTIES TIMEOUT 600 PROCESSORS 2 LABELS unsanitized
                                      ENVIRONMENT RIG_BUILD=${PROJECT_BINARY_DIR})
endif()
