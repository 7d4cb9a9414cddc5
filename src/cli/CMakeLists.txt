pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(ncurses REQUIRED IMPORTED_TARGET ncursesw)

add_executable(ferry_cli
  main.cpp bench.cpp etcd_options.cpp info.cpp metrics.cpp observer.cpp run.cpp status.cpp top.cpp)
set_target_properties(ferry_cli PROPERTIES OUTPUT_NAME ferry)
target_compile_definitions(ferry_cli PRIVATE VERSION="${PROJECT_VERSION}")
target_link_libraries(ferry_cli PRIVATE ferry_launcher CLI11::CLI11 nlohmann_json::nlohmann_json
  PkgConfig::httplib PkgConfig::ncurses)
