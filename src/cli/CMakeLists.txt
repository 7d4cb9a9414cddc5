add_executable(ferry_cli main.cpp bench.cpp info.cpp run.cpp)
set_target_properties(ferry_cli PROPERTIES OUTPUT_NAME ferry)
target_compile_definitions(ferry_cli PRIVATE VERSION="${PROJECT_VERSION}")
target_link_libraries(ferry_cli PRIVATE ferry_launcher CLI11::CLI11 nlohmann_json::nlohmann_json)
