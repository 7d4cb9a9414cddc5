add_executable(ferry-bench main.cpp arena.cpp transfers.cpp collectives.cpp agent.cpp hot.cpp)
target_link_libraries(ferry-bench PRIVATE apps_common ferry CLI11::CLI11 nlohmann_json::nlohmann_json)
set_target_properties(ferry-bench PROPERTIES INSTALL_RPATH "$ORIGIN/../${CMAKE_INSTALL_LIBDIR}")
install(TARGETS ferry-bench)
if(NOT FERRY_SANITIZE)  # Python and the MPIs are not built with the sanitizers.
  add_subdirectory(calls)
endif()
