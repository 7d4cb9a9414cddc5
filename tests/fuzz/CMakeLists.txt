# libFuzzer comes with clang, so the targets are a project of their own, which scripts/fuzz builds and runs.
if(NOT CMAKE_CURRENT_SOURCE_DIR STREQUAL CMAKE_SOURCE_DIR)
  find_package(Python3 3.9 REQUIRED COMPONENTS Interpreter)
  add_test(NAME fuzz.bad_lifelines
           COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/bad_lifelines.py $<TARGET_FILE:ferry_agent>)
  find_program(CLANGXX clang++)
  if(CLANGXX)
    add_test(NAME fuzz COMMAND ${PROJECT_SOURCE_DIR}/scripts/fuzz 20 ${CMAKE_CURRENT_BINARY_DIR}/clang)
    set_tests_properties(fuzz PROPERTIES LABELS "unsanitized;no_faults")
  endif()
  return()
endif()

cmake_minimum_required(VERSION 3.22)
project(ferry_fuzz LANGUAGES CXX)
set(CMAKE_CXX_STANDARD 20)
set(root ${PROJECT_SOURCE_DIR}/../..)
add_compile_options(-O1 -gline-tables-only -fsanitize=address,undefined,fuzzer-no-link -fno-sanitize-recover=all)
add_link_options(-fsanitize=address,undefined,fuzzer)
include_directories(${root}/src ${root}/include ${root}/tests)

file(GLOB_RECURSE shipped CONFIGURE_DEPENDS ${root}/src/core/*.cpp ${root}/src/memory/*.cpp
     ${root}/src/wire/*.cpp)
list(FILTER shipped EXCLUDE REGEX "/pages.cpp$")
add_library(core OBJECT ${shipped} ${root}/src/base/data/checksum.cpp input.cpp)
target_link_libraries(core PUBLIC sodium)
add_library(victim OBJECT ../sim/pages.cpp victim.cpp)
foreach(target wire ops events packing)
  add_executable(${target} ${target}.cpp)
  target_link_libraries(${target} PRIVATE core victim)
endforeach()

# The shell, on the sockets of caller.cpp in place of TCP.
find_package(spdlog REQUIRED)
file(GLOB shell CONFIGURE_DEPENDS ${root}/src/net/*.cpp ${root}/src/agent/*.cpp ${root}/src/store/log_*.cpp
     ${root}/src/store/memory_log.cpp ${root}/src/base/config/other_launchers.cpp)
list(FILTER shell EXCLUDE REGEX "/(socket|main).cpp$")
set(tls ${root}/src/net/tls)
add_library(shell OBJECT ${shell} ${tls}/records.cpp ${tls}/without_tls.cpp caller.cpp)
target_link_libraries(shell PUBLIC spdlog::spdlog sodium)
foreach(target handshake own_sockets reception log)
  add_executable(${target} ${target}.cpp)
  target_link_libraries(${target} PRIVATE core victim shell)
endforeach()

add_executable(records records.cpp ${tls}/records.cpp ${tls}/cipher.cpp ${tls}/tls.cpp ${tls}/without_ipsec_mb.cpp)
target_link_libraries(records PRIVATE ${CMAKE_DL_LIBS})

# These have a real file as the node's memory.
foreach(target links lifeline)
  add_executable(${target} ${target}.cpp ${root}/src/memory/pages/pages.cpp)
  target_link_libraries(${target} PRIVATE core shell)
endforeach()
