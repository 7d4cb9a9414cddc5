# Real jobs whose processes are stopped and killed, and whose connections are reset. job.h explains the harness.
add_library(resets MODULE resets.cpp)
target_include_directories(resets PRIVATE ..)
target_link_libraries(resets PRIVATE ${CMAKE_DL_LIBS})

add_library(missed_outcomes MODULE missed_outcomes.cpp)
target_include_directories(missed_outcomes PRIVATE ..)
target_link_libraries(missed_outcomes PRIVATE ferry_wire ${CMAKE_DL_LIBS})

add_library(failing_heap MODULE failing_heap.cpp)

file(GLOB scenarios CONFIGURE_DEPENDS *.cpp)
list(FILTER scenarios EXCLUDE REGEX "/(failing_heap|resets|missed_outcomes).cpp$")
add_executable(faults_test ${scenarios} ${PROJECT_SOURCE_DIR}/src/agent/crew.cpp)
target_include_directories(faults_test PRIVATE .. ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(faults_test PRIVATE BINARY_DIRECTORY="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}"
                           WITHOUT_DESCRIPTORS="${without_descriptors}" RESETS_LIBRARY="$<TARGET_FILE:resets>")
target_link_libraries(faults_test PRIVATE ferry ferry_memory GTest::gmock nlohmann_json::nlohmann_json fmt::fmt)
target_compile_definitions(faults_test PRIVATE MISSED_OUTCOMES_LIBRARY="$<TARGET_FILE:missed_outcomes>")
target_compile_definitions(faults_test PRIVATE FAILING_HEAP_LIBRARY="$<TARGET_FILE:failing_heap>")
add_dependencies(faults_test failing_heap resets missed_outcomes)
gtest_discover_tests(faults_test TEST_PREFIX faults. DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES
                     PROPERTIES TIMEOUT 600 PROCESSORS 2)
# The scenarios with exact sums in a phase, once more with partial sums.
add_test(NAME faults.exact_partial_sums
         COMMAND faults_test --gtest_filter=*PoolOfShapes*/3:*InexactSums*/3:InexactPool.WarnsThoughTheRankDiesAfterItsLoop)
set_tests_properties(faults.exact_partial_sums PROPERTIES TIMEOUT 600 PROCESSORS 2 ENVIRONMENT FERRY_PHASE_EXACT=on)
# Pools once more, with nearly all tallies on their way to archives.
add_test(NAME faults.pools_with_visitors
         COMMAND faults_test --gtest_filter=PoolOnNodes.*Die*:Pool.ReceiptsSurvive*:Pool.Threads*:Newcomer.*Load*)
set_tests_properties(faults.pools_with_visitors PROPERTIES TIMEOUT 600 PROCESSORS 2
                     ENVIRONMENT "FERRY_TALLIES=2;FERRY_LANES=1")
# And their pauses, errors and deaths, with every task but rank 0's a visitor.
function(add_visitors_test name filter)
  add_test(NAME faults.visitors.${name} COMMAND faults_test --gtest_filter=${filter})
  set_tests_properties(faults.visitors.${name} PROPERTIES TIMEOUT 600 PROCESSORS 2 ENVIRONMENT FERRY_TALLIES=1)
endfunction()
add_visitors_test(pauses TasksInAPause.*:ATaskBehindAStuckPut.*:TaskBehindAStoppedRank.*:RunningAhead.*)
add_visitors_test(errors *AMarkedRank*:TaskWith*:TaskThat*:*RunsOfATask*:*PoolOfShapes*)

find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
add_test(NAME faults.stalled_connections COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/stalled_connections.py
                                                 ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_tests_properties(faults.stalled_connections PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 600 PROCESSORS 2 LABELS unsanitized)

add_executable(allocate_twice allocate_twice.c)
target_link_libraries(allocate_twice PRIVATE ferry)
add_test(NAME faults.allocation_waits_for_slow_moves
         COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/slow_way_home.py ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_tests_properties(faults.allocation_waits_for_slow_moves PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 600 LABELS unsanitized)

# Four machines behind capped links, of which one is made worse. Each test names the changes that `ferry status` must show.
function(add_shedding_test name expected)
  add_test(NAME faults.shedding.${name}
           COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/shedding.py ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} --machines=4
                   --ranks-per-node=3 --mib-per-rank=1 --mbit=240 --queue-ms=100
                   --set=FERRY_LEASE=500ms --expect=${expected} ${ARGN})
  set_tests_properties(faults.shedding.${name} PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 600 PROCESSORS 2 LABELS unsanitized)
endfunction()
add_shedding_test(slow_and_mended slow,well --worse-mbit=40 --mend-after=6 --seconds=22)
add_shedding_test(even_links "" --seconds=8)
add_shedding_test(half_as_fast "" --worse-mbit=120 --seconds=8)
add_shedding_test(lossy slow --worse-loss=10 --mtu=9000 --seconds=12)

# Jobs on the rig, judged by what it counts.
function(add_rig_test name)
  add_test(NAME faults.${name}
           COMMAND ${PROJECT_SOURCE_DIR}/scripts/rig --build ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} ${ARGN})
  set_tests_properties(faults.${name} PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 600 PROCESSORS 2 LABELS unsanitized)
endfunction()
add_rig_test(full_link_expels_nobody --machines 4 --nodes 16 --ranks-per-node 1 --set FERRY_EXPEL=10s --at 2:link=20:3
             --timeout 150 --expect expelled==0 -- halcyon --mib-per-rank 2 --seconds 20 --prefetch 15)
add_rig_test(loss_beside_a_slow_tunnel_feeds_on_nothing --machines 8 --nodes 8 --ranks-per-node 4 --mbit 400 --mtu 60000
             --packet-cost 9000 --queue-packets 250 --set FERRY_EXPEL=15s --at 1:link=120:5 --at 3:cut:7 --timeout 200
             --expect expelled==0 --expect dials<15000 -- halcyon --mib-per-rank 1 --seconds 8 --prefetch 15)
add_rig_test(killed_machine_is_not_waited_for --machines 4 --nodes 2 --ranks-per-node 1 --set FERRY_EXPEL=1h
             --at 1:kill:2 --timeout 120 --expect expelled==0 -- halcyon --mib-per-rank 1 --seconds 5)
