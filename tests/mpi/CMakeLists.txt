# The MPIs and Global Arrays are not built with the sanitizers.
if(FERRY_SANITIZE)
  return()
endif()

set(openmpi_options --allow-run-as-root --oversubscribe --bind-to none)
execute_process(COMMAND unshare --map-root-user --net ip link set lo up RESULT_VARIABLE no_namespaces ERROR_QUIET)

# mpi_test(NAME [NODE_SIZE n] [SETTINGS NAME=VALUE...] [WRAPPER word...] [PRINTS pattern] RUN program arguments...)
function(mpi_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "" "NODE_SIZE;PRINTS" "SETTINGS;WRAPPER;RUN")
  if(NOT test_NODE_SIZE)
    set(test_NODE_SIZE 2)
  endif()
  list(POP_FRONT test_RUN program)
  add_test(NAME ${mpi}.${name} COMMAND ${test_WRAPPER} ${${mpi}_launcher} ${${mpi}_options} -n 4
                                       $<TARGET_FILE:${program}-${mpi}> --gtest_brief=1 --gtest_color=no ${test_RUN})
  set_tests_properties(${mpi}.${name} PROPERTIES ENVIRONMENT "FERRY_RANKS_PER_NODE=${test_NODE_SIZE};${test_SETTINGS}")
  if(test_PRINTS)
    set_tests_properties(${mpi}.${name} PROPERTIES PASS_REGULAR_EXPRESSION "${test_PRINTS}" FAIL_REGULAR_EXPRESSION
                                                                                            "Failure")
  endif()
endfunction()

foreach(mpi openmpi mpich)
  find_program(${mpi}_launcher mpirun.${mpi})
  find_library(${mpi}_ga libga-${mpi}.a)
  find_library(${mpi}_scalapack scalapack-${mpi})
  if(NOT TARGET ferry-armci-${mpi} OR NOT ${mpi}_launcher)
    continue()
  endif()

  add_executable(armci_test-${mpi} main.cpp armci_test.cpp)
  add_executable(bootstrap_test-${mpi} main.cpp bootstrap_test.cpp)
  add_executable(newer_clients_test-${mpi} main.cpp newer_clients_test.cpp)
  add_executable(slabs_test-${mpi} main.cpp slabs_test.cpp)
  add_executable(progress_test-${mpi} main.cpp progress_test.cpp)
  foreach(program armci_test bootstrap_test newer_clients_test progress_test slabs_test)
    target_link_libraries(${program}-${mpi} ferry-armci-${mpi} ferry GTest::gmock)
  endforeach()

  mpi_test(bootstrap RUN bootstrap_test)
  mpi_test(progress SETTINGS FERRY_TIMEOUT=1h RUN progress_test)
  mpi_test(armci.halves NODE_SIZE 1 RUN newer_clients_test --gtest_filter=*Half*)
  mpi_test(armci.progress_alone NODE_SIZE 1 RUN armci_test --gtest_filter=Armci.MpiMakesProgress*)
  mpi_test(armci.misaligned RUN newer_clients_test --gtest_filter=*Misaligned*)
  set(program $<TARGET_FILE:newer_clients_test-${mpi}> --gtest_brief=1 --gtest_filter=*Misaligned*)
  add_test(NAME ${mpi}.armci.setting_of_one_machine
           COMMAND ${${mpi}_launcher} ${${mpi}_options} -n 2 env FERRY_SUMS=relaxed ${program} : -n 2 ${program})
  set_tests_properties(${mpi}.armci.setting_of_one_machine PROPERTIES ENVIRONMENT FERRY_RANKS_PER_NODE=2)
  mpi_test(armci.profile WRAPPER ${CMAKE_CURRENT_SOURCE_DIR}/profiled.sh $<TARGET_FILE:ferry_cli>
           RUN newer_clients_test --gtest_filter=*LongMisalignedRow*)
  mpi_test(armci.fork RUN newer_clients_test --gtest_filter=*Forked*)
  foreach(size 2 3 4)
    mpi_test(armci.nodes_of_${size} NODE_SIZE ${size} RUN armci_test --gtest_filter=Armci.*)
  endforeach()
  mpi_test(armci.wild_pointer PRINTS "is not in memory that ARMCI_Malloc gave" RUN armci_test --gtest_filter=*WildPointer)
  foreach(mixup OnOneNode BetweenNodes)
    mpi_test(armci.mixup.${mixup} PRINTS "are in different collectives" RUN armci_test --gtest_filter=Mixup.${mixup})
  endforeach()
  mpi_test(armci.slabs RUN slabs_test --gtest_filter=Slabs.*)
  mpi_test(armci.slabs_beyond_their_share SETTINGS FERRY_MEMORY=192MiB RUN slabs_test --gtest_filter=TinyMemory.*)
  mpi_test(armci.slabs_give_way SETTINGS FERRY_MEMORY=256MiB RUN slabs_test --gtest_filter=LittleMemory.*)
  foreach(overrun OnThisNode OnAnotherNode)
    mpi_test(armci.overrun.${overrun} PRINTS "is not in memory that ARMCI_Malloc gave"
             RUN slabs_test --gtest_filter=Overrun.${overrun})
  endforeach()
  mpi_test(armci.pause SETTINGS FERRY_TIMEOUT=300ms PRINTS "still waiting[^\n]*node 1.*PASSED  . 1 test"
           RUN armci_test --gtest_filter=*Pause)
  mpi_test(armci.suspension SETTINGS FERRY_TIMEOUT=300ms FERRY_GIVE_UP=8s RUN armci_test --gtest_filter=*Suspension)
  mpi_test(armci.cpu_limit WRAPPER prlimit --cpu=3600 RUN newer_clients_test --gtest_filter=*Misaligned*)
  mpi_test(armci.selection RUN armci_test --gtest_filter=*ASelection*)
  mpi_test(armci.give_up SETTINGS FERRY_TIMEOUT=500ms FERRY_GIVE_UP=3s PRINTS "ends the job: gave up[^\n]*node 1"
           RUN armci_test --gtest_filter=*SilentNode*)
  if(NOT no_namespaces)
    mpi_test(armci.resets SETTINGS FERRY_PORT=7000 PRINTS "ESTAB.*PASSED  . 1 test"
             WRAPPER unshare --map-root-user --net sh -c "ip link set lo up && exec \"$@\"" sh
             RUN armci_test --gtest_filter=*Resets)
  endif()

  if(${mpi}_ga AND ${mpi}_scalapack)
    add_executable(ga_test-${mpi} main.cpp ga_test.cpp)
    target_link_libraries(ga_test-${mpi} ${${mpi}_ga} ferry-armci-${mpi} ${${mpi}_scalapack} lapack blas gfortran
                          GTest::gtest)
    mpi_test(global_arrays RUN ga_test)
  endif()
endforeach()
