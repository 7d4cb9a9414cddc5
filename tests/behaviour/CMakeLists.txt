# One suite on the public interface, run in jobs of several shapes.
add_executable(behaviour_test main.cpp fixture.cpp access.cpp atomics.cpp collectives.cpp limits.cpp phases.cpp refusals.cpp
               fills.cpp nested_accesses.cpp overlap.cpp blocks.cpp packing.cpp pools.cpp requests.cpp sealing.cpp sums.cpp
               crowds.cpp distance.cpp signals.cpp tearing.cpp transfers.cpp visibility.cpp)
target_include_directories(behaviour_test PRIVATE .. ${PROJECT_SOURCE_DIR}/src)
target_sources(behaviour_test PRIVATE extremes.cpp scatters.cpp short_rows.cpp)
target_link_libraries(behaviour_test PRIVATE ferry GTest::gtest)
target_sources(behaviour_test PRIVATE vectors.cpp)

# Further arguments are the job's settings.
function(behaviour_job name nodes ranks_per_node filter)
  add_test(NAME behaviour.${name}
           COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes ${nodes} --ranks-per-node ${ranks_per_node} --
                   $<TARGET_FILE:behaviour_test> --gtest_filter=${filter})
  set_tests_properties(behaviour.${name} PROPERTIES TIMEOUT 900 PROCESSORS 2 ENVIRONMENT "${ARGN}")
endfunction()

set(fill_traffic *OnlyTheElementOfAFillTravels*)
add_test(NAME behaviour.no_launcher COMMAND behaviour_test --gtest_filter=-With*)
behaviour_job(one_node 1 3 -With*)
# These two run nearly all cases, which is too much for one test under ThreadSanitizer.
foreach(part 0 1 2)
  set(third GTEST_TOTAL_SHARDS=3 GTEST_SHARD_INDEX=${part})
  behaviour_job(two_nodes.${part} 2 2 -With*:${fill_traffic} FERRY_DIRECT_GETS=64 ${third})
  # Gets then take the way that they take between machines.
  behaviour_job(doubted_clocks.${part} 2 2 -With*:${fill_traffic} FERRY_TRUST_CLOCK=off ${third})
endforeach()
behaviour_job(two_nodes_relayed 2 2 InJob.*:*/other_node*-${fill_traffic} FERRY_DIRECT_GETS=0)
behaviour_job(three_nodes_small_buffers 3 2 InJob.*:*/other_node*-${fill_traffic}
              FERRY_STAGING=1MiB FERRY_LANES=2 FERRY_SPIN=0)
behaviour_job(partial_sums 4 2 InPhase.*:InPool.* FERRY_PHASE_NODES=2 FERRY_PHASE_EXACT=on)
behaviour_job(direct_exact_sums 4 2 InPhase.*:InPool.* FERRY_PHASE_NODES=2 FERRY_PACK=on)
behaviour_job(no_partial_sums 2 2 InPhase.*:InPool.* FERRY_PHASE_NODES=8)
behaviour_job(packed 3 2 *Exact*:Precision.*:*HotBlock*:InPhase.*:InPool.*-With* FERRY_PACK=on FERRY_DIRECT_GETS=0 FERRY_PHASE_EXACT=on)
# These count the bytes sent. Once in a lease a collective brings probes of the paths, which must not count as data.
behaviour_job(fill_traffic 2 2 ${fill_traffic} FERRY_DIRECT_GETS=64 FERRY_LEASE=1h)
behaviour_job(fill_traffic_relayed 2 2 ${fill_traffic}/other_node* FERRY_DIRECT_GETS=0 FERRY_LEASE=1h)
behaviour_job(fill_traffic_small_buffers 3 2 ${fill_traffic}/other_node*
              FERRY_STAGING=1MiB FERRY_LANES=2 FERRY_SPIN=0 FERRY_LEASE=1h)
behaviour_job(packed_traffic 3 2 WithPack* FERRY_PACK=on FERRY_DIRECT_GETS=0 FERRY_LEASE=1h)
behaviour_job(packed_by_default 2 2 WithPacking.* FERRY_LEASE=1h)
behaviour_job(not_packed 2 2 *Exact*:WithoutPacking.* FERRY_PACK=off FERRY_DIRECT_GETS=0)
behaviour_job(own_cores 3 1 WithOwnCores.*)
add_test(NAME behaviour.one_core
         COMMAND sh -c "exec taskset -c $(taskset -cp $$ | grep -o '[0-9]*$') \"$@\"" sh
                 ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ferry run --nodes 3 --ranks-per-node 2 --
                 $<TARGET_FILE:behaviour_test> --gtest_filter=WithOneCore.*)
set_tests_properties(behaviour.one_core PROPERTIES TIMEOUT 900 ENVIRONMENT FERRY_LEASE=1h)
behaviour_job(long_vectors 11 3 *AnyLength*:*AllgatherOf*:*TheirOwnColl*)
behaviour_job(long_sums_in_one_cluster 7 1 *AFloatSumOfAnyLength*)
behaviour_job(long_vectors_in_rounds 3 2 *AnyLength*:*AllgatherOf*:*TheirOwnColl*:*AllreduceOf* FERRY_MEMORY=64MiB)
behaviour_job(many_ranks 4 20 *EverySize*)
behaviour_job(crowd_of_ranks 2 80 WithManyRanks.*)
behaviour_job(crowded_rank 2 1 WithACrowdedRank.*)
set_tests_properties(behaviour.crowd_of_ranks behaviour.crowded_rank PROPERTIES LABELS unsanitized)
behaviour_job(little_memory 2 2 WithLittleMemory.* FERRY_MEMORY=64MiB)
behaviour_job(above_4GiB 2 1 WithMuchMemory.*)
set_tests_properties(behaviour.above_4GiB PROPERTIES LABELS unsanitized)

add_executable(lifetime_test lifetime.cpp)
target_include_directories(lifetime_test PRIVATE .. ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(lifetime_test PRIVATE ferry GTest::gtest_main)
gtest_discover_tests(lifetime_test TEST_PREFIX behaviour. DISCOVERY_MODE PRE_TEST)

add_executable(orderless_sum_test orderless_sum.cpp)
target_include_directories(orderless_sum_test PRIVATE ..)
target_link_libraries(orderless_sum_test PRIVATE ferry_base GTest::gtest_main)
gtest_discover_tests(orderless_sum_test TEST_PREFIX behaviour. DISCOVERY_MODE PRE_TEST)
