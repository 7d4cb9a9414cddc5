set(run ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 2 --ranks-per-node 2 --)

# Passes if the command succeeds and prints exactly `line`.
function(add_example_test name line)
  add_test(NAME Example.${name} COMMAND sh -c "printed=$(\"$@\") && test \"$printed\" = \"$0\"" ${line} ${run} ${ARGN})
endfunction()

# The same on three nodes, of which the first crashes before the program has begun.
function(add_example_crash_test name line)
  add_test(NAME Example.${name} COMMAND sh -c "printed=$(\"$@\") && test \"$printed\" = \"$0\"" ${line}
    ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 3 --survive
    -- sh -c [[test "${FERRY_CONNECT%%@*}" = 0 && kill -KILL 0 || exec "$@"]] sh ${ARGN})
endfunction()

add_example_test(C "1 + ... + 4 = 10" $<TARGET_FILE:example_sum>)

if(TARGET ferry_fortran)
  add_example_test(Fortran "trace = 3003600" $<TARGET_FILE:example_gram>)
  add_example_crash_test(FortranSurvives "trace = 3003600" $<TARGET_FILE:example_gram>)
  add_executable(fortran_test fortran_test.f90)
  target_link_libraries(fortran_test PRIVATE ferry_fortran)
  add_test(NAME Bindings.Fortran COMMAND ${run} $<TARGET_FILE:fortran_test>)
  add_executable(fortran_survival_test fortran_survival_test.f90)
  target_link_libraries(fortran_survival_test PRIVATE ferry_fortran)
  add_test(NAME Bindings.FortranSurvives COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 3 --survive
    -- $<TARGET_FILE:fortran_survival_test> survivors-save)
  set_tests_properties(Bindings.FortranSurvives PROPERTIES PASS_REGULAR_EXPRESSION "refused once.*refused once")
  add_executable(fortran_lost_input_test fortran_lost_input_test.f90)
  target_link_libraries(fortran_lost_input_test PRIVATE ferry_fortran)
  add_test(NAME Bindings.FortranLostInput COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 3 --survive
    -- $<TARGET_FILE:fortran_lost_input_test>)
  set_tests_properties(Bindings.FortranLostInput PROPERTIES PASS_REGULAR_EXPRESSION "made up for.*made up for")
  add_executable(fortran_signals_test fortran_signals_test.f90)
  target_link_libraries(fortran_signals_test PRIVATE ferry_fortran)
  add_test(NAME Bindings.FortranSignals COMMAND ${run} $<TARGET_FILE:fortran_signals_test>)
  add_executable(fortran_collectives_test fortran_collectives_test.f90)
  target_link_libraries(fortran_collectives_test PRIVATE ferry_fortran)
  add_test(NAME Bindings.FortranCollectives COMMAND ${run} $<TARGET_FILE:fortran_collectives_test>)
  add_executable(fortran_rerun_test fortran_rerun_test.f90)
  target_link_libraries(fortran_rerun_test PRIVATE ferry_fortran)
  add_test(NAME Bindings.FortranRerun COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 3 --survive
    -- $<TARGET_FILE:fortran_rerun_test>)
  set_tests_properties(Bindings.FortranRerun PROPERTIES PASS_REGULAR_EXPRESSION "counted once.*counted once")
  add_executable(fortran_scatter_test fortran_scatter_test.f90)
  target_link_libraries(fortran_scatter_test PRIVATE ferry_fortran)
  add_test(NAME Bindings.FortranScatters COMMAND ${run} $<TARGET_FILE:fortran_scatter_test>)
  add_executable(fortran_patience_test fortran_patience_test.f90)
  target_link_libraries(fortran_patience_test PRIVATE ferry_fortran)
  add_test(NAME Bindings.FortranGivesUp COMMAND env FERRY_TIMEOUT=300ms FERRY_GIVE_UP=1.5s
    ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 2 -- $<TARGET_FILE:fortran_patience_test>)
  set_tests_properties(Bindings.FortranGivesUp PROPERTIES PASS_REGULAR_EXPRESSION "still waits.*gave up" TIMEOUT 120)
  add_executable(fortran_memory_test fortran_memory_test.f90)
  target_link_libraries(fortran_memory_test PRIVATE ferry_fortran)
  add_test(NAME Bindings.FortranWithoutMemory COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 1
    -- $<TARGET_FILE:fortran_memory_test>)
  set_tests_properties(Bindings.FortranWithoutMemory PROPERTIES LABELS unsanitized)
  add_executable(fortran_pause_test fortran_pause_test.f90)
  target_link_libraries(fortran_pause_test PRIVATE ferry_fortran)
  foreach(call accumulate vector flush fence next refused outage unwatched)
    add_test(NAME Bindings.FortranTaskInAPause.${call} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/fortran_pause_test.sh
      ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry $<TARGET_FILE:fortran_pause_test> ${call})
    set_tests_properties(Bindings.FortranTaskInAPause.${call} PROPERTIES TIMEOUT 120)
  endforeach()
  add_test(NAME Bindings.FortranPoolGivesUp COMMAND env FERRY_TIMEOUT=2s FERRY_GIVE_UP=3s FERRY_EXPEL=10min
    ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 2 -- $<TARGET_FILE:fortran_pause_test> next)
  set_tests_properties(Bindings.FortranPoolGivesUp PROPERTIES
    PASS_REGULAR_EXPRESSION "still waits: ferry_tasks_next.*gave up" TIMEOUT 120)
endif()

# The system's interpreter comes first, since that is the one for which its packages are installed.
find_program(PYTHON python3 HINTS /usr/bin REQUIRED)
add_example_test(Python "trace = 3003600" ${PYTHON} ${PROJECT_SOURCE_DIR}/examples/gram.py)
add_example_crash_test(PythonSurvives "trace = 3003600" ${PYTHON} ${PROJECT_SOURCE_DIR}/examples/gram.py)
set_tests_properties(Example.PythonSurvives PROPERTIES
  ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;OPENBLAS_NUM_THREADS=1" LABELS unsanitized)
add_test(NAME Bindings.Python COMMAND ${run} ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/python_test.py Interface)
add_test(NAME Bindings.PythonTraffic COMMAND env FERRY_LEASE=1h
  ${run} ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/python_test.py Traffic)
add_test(NAME Bindings.PythonValues COMMAND ${run} ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/python_values_test.py)
add_test(NAME Bindings.PythonSurvives COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 3 --ranks-per-node 1
  --survive -- ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/python_test.py Survival)
add_test(NAME Bindings.PythonLoss COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 2 --survive
  -- ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/python_test.py Loss)
add_test(NAME Bindings.PythonLossBeforeAPool COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 2 --survive
  -- ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/python_test.py LossBeforeAPool)
foreach(case LossWhileAPoolBegins LossBeforeAFill Failing InterruptedSurvival
  LossInALeftPool LossInALeftPoolBeforeASave LossUnderABlock)
  add_test(NAME Bindings.Python${case} COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 2 --survive
    -- ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/python_test.py ${case})
endforeach()
add_test(NAME Bindings.PythonCollectives COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 2 --ranks-per-node 2
  --survive -- ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/collectives_test.py)
set_tests_properties(Bindings.PythonCollectives PROPERTIES PASS_REGULAR_EXPRESSION "all is right.*all is right.*all is right"
  ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;OPENBLAS_NUM_THREADS=1" LABELS unsanitized)
add_test(NAME Bindings.PythonLossInAnArgument COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 3 --survive
  -- ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/python_test.py LossInAnArgument)
add_test(NAME Bindings.PythonSilence COMMAND env FERRY_TIMEOUT=300ms FERRY_EXPEL=5min
  ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 2 -- ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/python_test.py Silence)
add_test(NAME Bindings.PythonOutage COMMAND env FERRY_TIMEOUT=1s FERRY_EXPEL=6s
  ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 2 -- ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/python_test.py Outage)
add_test(NAME Bindings.PythonCommunicator COMMAND ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/python_test.py Communicator)
add_test(NAME Bindings.PythonArrays COMMAND ${run} ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/global_array_test.py LikeNumPy)
add_test(NAME Bindings.PythonArraysWithoutMemory COMMAND ${run} ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/global_array_test.py
  ShortOfMemory)
add_test(NAME Bindings.PythonPools COMMAND ${run} ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/pool_test.py)
set_tests_properties(Bindings.PythonPools Bindings.PythonArraysWithoutMemory PROPERTIES
  ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;OPENBLAS_NUM_THREADS=1" LABELS unsanitized)
add_test(NAME Bindings.PythonArraysSurvive COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 3
  --ranks-per-node 1 --survive -- ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/global_array_test.py Survival)
add_test(NAME Bindings.PythonInexactSums COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 1
  --ranks-per-node 3 --survive -- ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/global_array_test.py InexactSums)
add_test(NAME Bindings.PythonLostTiles COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 4 --survive
  -- ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/global_array_test.py LostTiles)
add_test(NAME Bindings.PythonTilesOfOneRankFail COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 3 --survive
  -- ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/global_array_test.py TilesOfOneRankFail)
add_test(NAME Bindings.PythonProperties COMMAND ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/properties_test.py)
add_test(NAME Bindings.PythonCrashAnywhere COMMAND ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/crash_anywhere_test.py 4)
set_tests_properties(Example.Python Bindings.PythonInexactSums Bindings.Python Bindings.PythonSurvives Bindings.PythonLoss
  Bindings.PythonValues Bindings.PythonCommunicator Bindings.PythonArrays Bindings.PythonArraysSurvive
  Bindings.PythonLostTiles Bindings.PythonProperties Bindings.PythonCrashAnywhere Bindings.PythonLossBeforeAPool
  Bindings.PythonLossWhileAPoolBegins Bindings.PythonLossBeforeAFill Bindings.PythonFailing Bindings.PythonSilence
  Bindings.PythonInterruptedSurvival Bindings.PythonTraffic Bindings.PythonOutage Bindings.PythonLossInAnArgument
  Bindings.PythonLossInALeftPool Bindings.PythonLossInALeftPoolBeforeASave Bindings.PythonLossUnderABlock
  Bindings.PythonTilesOfOneRankFail
  PROPERTIES
  ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;OPENBLAS_NUM_THREADS=1" LABELS unsanitized)

set(in_a_new_folder sh -c [[folder=$(mktemp -d) && cd "$folder" && "$@" && rm -r "$folder"]] sh)
add_test(NAME Bindings.PythonLoops COMMAND ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/loops_test.py)
add_test(NAME Bindings.PythonLikeNumPy COMMAND ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/like_numpy_test.py)
add_test(NAME Bindings.PythonLinearAlgebra COMMAND ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/linalg_test.py)
add_test(NAME Bindings.PythonAfterLosses COMMAND ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/after_losses_test.py)
set_tests_properties(Bindings.PythonLoops Bindings.PythonLikeNumPy Bindings.PythonLinearAlgebra Bindings.PythonAfterLosses
  PROPERTIES TIMEOUT 600
  ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;OPENBLAS_NUM_THREADS=1" LABELS unsanitized)
add_test(NAME Bindings.PythonEinsum COMMAND ${run} ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/einsum_test.py)
add_test(NAME Bindings.PythonEinsumSurvives COMMAND ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/einsum_crash_test.py 19)
add_test(NAME Bindings.PythonTiles COMMAND ${in_a_new_folder} ${run} ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/tiles_test.py Tiles)
add_test(NAME Bindings.PythonTilesForANewcomer COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 3 --survive
  -- ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/tiles_test.py Newcomer)
set_tests_properties(Bindings.PythonTilesForANewcomer PROPERTIES PASS_REGULAR_EXPRESSION "3 ranks were right"
  FAIL_REGULAR_EXPRESSION "Traceback")
set_tests_properties(Bindings.PythonEinsum Bindings.PythonEinsumSurvives Bindings.PythonTiles Bindings.PythonTilesForANewcomer
  PROPERTIES ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;OPENBLAS_NUM_THREADS=1" LABELS unsanitized)

foreach(suite Agreement Lending Exchange Names)
  string(TOLOWER ${suite} file)
  add_test(NAME Bindings.Python${suite} COMMAND ${in_a_new_folder} ${run} ${PYTHON} -B
    ${CMAKE_CURRENT_SOURCE_DIR}/${file}_test.py)
  set_tests_properties(Bindings.Python${suite} PROPERTIES TIMEOUT 300
    ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;OPENBLAS_NUM_THREADS=1" LABELS unsanitized)
endforeach()

add_test(NAME Example.PrintsThroughACrash COMMAND sh -c [[export SCRATCH=$(mktemp -d) && "$@" && rm -r "$SCRATCH"]] sh
  ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 3 --survive
  -- ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/example_crash_test.py ${PROJECT_SOURCE_DIR}/examples/power.py)
set_tests_properties(Example.PrintsThroughACrash PROPERTIES PASS_REGULAR_EXPRESSION "eigenvalue is 2.44315162"
  ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;OPENBLAS_NUM_THREADS=1" LABELS unsanitized)

foreach(case Calls Death)
  add_test(NAME Bindings.PythonSignals.${case} COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 3 --survive
    -- ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/signals_test.py ${case})
  set_tests_properties(Bindings.PythonSignals.${case} PROPERTIES FAIL_REGULAR_EXPRESSION "Traceback" TIMEOUT 120
    ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;OPENBLAS_NUM_THREADS=1" LABELS unsanitized)
endforeach()
add_test(NAME Bindings.PythonScatters COMMAND ${run} ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/scatter_test.py)
set_tests_properties(Bindings.PythonScatters PROPERTIES
  ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;OPENBLAS_NUM_THREADS=1" LABELS unsanitized)

set(blocks ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/blocks_test.py)
add_test(NAME Bindings.PythonBlocks COMMAND ${run} ${blocks} Ownership)
add_test(NAME Bindings.PythonBlocksOnOneNode COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 1
  --ranks-per-node 4 -- ${blocks} Ownership)
foreach(fault crash pause)
  add_test(NAME Bindings.PythonBlocksInA.${fault} COMMAND env FERRY_TIMEOUT=1min ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run
    --nodes 4 --survive -- ${blocks} Failover.test_a_${fault})
  set_tests_properties(Bindings.PythonBlocksInA.${fault} PROPERTIES PASS_REGULAR_EXPRESSION "every block counted once"
    FAIL_REGULAR_EXPRESSION "Traceback" PROCESSORS 4)
endforeach()
add_test(NAME Bindings.PythonBlocksInALoss COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 2 --survive
  -- ${blocks} LossAndConflict)
set_tests_properties(Bindings.PythonBlocksInALoss PROPERTIES PASS_REGULAR_EXPRESSION "the loss came first"
  FAIL_REGULAR_EXPRESSION "Traceback")
set_tests_properties(Bindings.PythonBlocks Bindings.PythonBlocksOnOneNode Bindings.PythonBlocksInA.crash
  Bindings.PythonBlocksInA.pause Bindings.PythonBlocksInALoss PROPERTIES
  ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;OPENBLAS_NUM_THREADS=1" LABELS unsanitized)

add_test(NAME Bindings.PythonDatasets COMMAND sh -c [[cd $(mktemp -d) && "$@" && rm -r "$PWD"]] sh
  ${run} ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/datasets_test.py)
add_test(NAME Bindings.PythonSaves COMMAND ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/saves_test.py)
set_tests_properties(Bindings.PythonSaves Bindings.PythonDatasets PROPERTIES LABELS unsanitized
  ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;OPENBLAS_NUM_THREADS=1;PYTHONDONTWRITEBYTECODE=1")

if(TARGET ferry_fortran)
  add_test(NAME Bindings.Installed COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/installed_test.sh ${PROJECT_BINARY_DIR}
    ${PROJECT_SOURCE_DIR}/examples ${CMAKE_INSTALL_LIBDIR} ${FERRY_PYTHON_DIR} ${CMAKE_Fortran_COMPILER} ${PYTHON})
  set_tests_properties(Bindings.Installed PROPERTIES LABELS unsanitized)
endif()

# This builds all of ferry once more.
add_test(NAME Bindings.Pip COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/pip_test.sh ${PROJECT_SOURCE_DIR} ${PYTHON})
set_tests_properties(Bindings.Pip PROPERTIES LABELS "unsanitized;no_faults" PROCESSORS 4 TIMEOUT 1200
  ENVIRONMENT CMAKE_BUILD_PARALLEL_LEVEL=4)

add_example_test(Ladder "the ladder agrees with NumPy" ${PYTHON} ${PROJECT_SOURCE_DIR}/examples/ccsd_ladder.py)
add_test(NAME Example.MP2 COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/df_mp2_test.sh ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry
  ${PYTHON} ${PROJECT_SOURCE_DIR}/examples/df_mp2.py)
add_test(NAME Example.CCD COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/ccd_test.sh ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry
  ${PYTHON} ${PROJECT_SOURCE_DIR}/examples/ccd.py)
set_tests_properties(Example.Ladder Example.MP2 Example.CCD PROPERTIES LABELS unsanitized PROCESSORS 4 SKIP_RETURN_CODE 77
  ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;OPENBLAS_NUM_THREADS=1;OMP_NUM_THREADS=1")

add_test(NAME Example.HartreeFock COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/hartree_fock_test.sh ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry
  ${PYTHON} ${PROJECT_SOURCE_DIR}/examples/hartree_fock.py)
set_tests_properties(Example.HartreeFock PROPERTIES LABELS unsanitized PROCESSORS 4 SKIP_RETURN_CODE 77
  ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;OPENBLAS_NUM_THREADS=1;OMP_NUM_THREADS=1")
