# libferry from its own sources, with system_calls.cpp in place of the kernel. They are compiled with a call in each basic
# block, so that a thread can be stopped there; and so is the arithmetic, so that it can be stopped in mid-write.
get_target_property(sources ferry SOURCES)
list(REMOVE_ITEM sources tasks/unheard.cpp)
list(TRANSFORM sources PREPEND ${PROJECT_SOURCE_DIR}/src/lib/)
list(APPEND sources ${PROJECT_SOURCE_DIR}/src/memory/ops/arithmetic.cpp)
set_source_files_properties(${sources} PROPERTIES COMPILE_OPTIONS "-O1;-fsanitize-coverage=trace-pc")

add_library(ferry_simulated SHARED system_calls.cpp ${sources})
target_include_directories(ferry_simulated PRIVATE ../..)
get_target_property(libraries ferry LINK_LIBRARIES)
target_link_libraries(ferry_simulated PRIVATE ${libraries})
target_compile_definitions(ferry_simulated PRIVATE FERRY_INSTALLED_PROGRAMS="")
target_link_options(ferry_simulated PRIVATE -Wl,--version-script=${PROJECT_SOURCE_DIR}/src/lib/exports.map)

add_library(sim_library OBJECT fiber.cpp pool_script.cpp pool_user.cpp threads.cpp variables.cpp)
target_link_libraries(sim_library PUBLIC sim_rig ferry_simulated)

add_executable(sim_pool_stories allocation_stories_test.cpp pool_stories_test.cpp)
target_link_libraries(sim_pool_stories PRIVATE sim_library sim_rig GTest::gtest_main)
add_test(NAME sim.pool_stories COMMAND sim_pool_stories --gtest_brief=1)
if(FERRY_SANITIZE)  # Each is ten times as slow there.
  set_tests_properties(sim.pool_stories PROPERTIES TIMEOUT 900)
endif()

target_sources(ferry-sim PRIVATE pool_load.cpp)
target_link_libraries(ferry-sim PRIVATE sim_library)
