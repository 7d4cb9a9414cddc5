cmake_minimum_required(VERSION 3.22)
project(ferry VERSION 0.1.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()

# Finds bad accesses and races; there is no gain to measure. It is off because it slows everything. `scripts/test asan
# tsan` turns it on, and is worth running after any change to the C++. See journal/real-process-tests.md.
set(FERRY_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")

# No fused multiply-add: every path and every processor must round alike.
add_compile_options("$<$<COMPILE_LANGUAGE:C,CXX>:-Wall;-Wextra;-Wno-missing-field-initializers;-ffp-contract=off;-g1>")
if(FERRY_SANITIZE)
  add_compile_options("$<$<COMPILE_LANGUAGE:C,CXX>:-fsanitize=${FERRY_SANITIZE};-fno-sanitize-recover=all;-O1>")
  add_link_options(-fsanitize=${FERRY_SANITIZE})
  # ThreadSanitizer ignores the fences of lock-free reads, and GCC says so at each one.
  add_compile_options("$<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-tsan>")
endif()

include(GNUInstallDirs)
find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
include(cmake/versions.cmake)

# optional_package(NAME PKG_CONFIG_MODULE WHAT_NEEDS_IT)
# Gives a build with fewer dependencies; the gain was not measured. It is off because what needs them is then missing.
# Set it to build for machines that lack those packages. It has no journal entry.
set(FERRY_WITHOUT "" CACHE STRING "Optional packages to leave out even if they are there, such as libcurl;ncursesw")
set(has_all_packages ON)
macro(optional_package name module purpose)
  if("${module}" IN_LIST FERRY_WITHOUT)
    set(${name}_FOUND OFF)
  else()
    pkg_check_modules(${name} QUIET IMPORTED_TARGET ${module})
  endif()
  if(NOT ${name}_FOUND)
    message(NOTICE "Without ${module}, ferry is built without ${purpose}.")
    set(has_all_packages OFF)
  endif()
endmacro()
optional_package(curl libcurl "etcd")
optional_package(crypto libcrypto "etcd")
optional_package(ssl libssl "etcd")
optional_package(ncurses ncursesw "`ferry top`")
optional_package(httplib cpp-httplib "`ferry metrics --port`")

find_package(GTest QUIET)
if(NOT GTest_FOUND)
  set(has_all_packages OFF)
endif()
option(FERRY_TESTS "Build the tests, which need GoogleTest and all optional packages" ${has_all_packages})

add_subdirectory(src)

# The Fortran module is built if there is a compiler for it, which may have been installed since the last time.
include(CheckLanguage)
if(NOT CMAKE_Fortran_COMPILER)
  unset(CMAKE_Fortran_COMPILER CACHE)
endif()
check_language(Fortran)
if(CMAKE_Fortran_COMPILER)
  enable_language(Fortran)
endif()
add_subdirectory(bindings)
add_subdirectory(apps)
add_subdirectory(examples)
include(cmake/install.cmake)
include(cmake/packages.cmake)

if(FERRY_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
if(NOT FERRY_SANITIZE)
  add_subdirectory(check)
endif()
