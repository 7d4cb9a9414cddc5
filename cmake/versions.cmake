# Refuses here, by name, what would otherwise fail far into the build. docs/guide.md has the same list.
include(CheckCXXSourceCompiles)

# Clang usually borrows GCC's library, so the compiler's own version says too little.
check_cxx_source_compiles("
  #include <bit>
  #include <charconv>
  #include <memory>
  enum class Kind { only };
  int main() {
    using enum Kind;
    const auto text = std::make_unique_for_overwrite<char[]>(1);
    double value = 0;
    std::from_chars(text.get(), text.get(), value);
    return std::bit_cast<int>(only);
  }" FERRY_HAS_CXX20)
if(NOT FERRY_HAS_CXX20)
  unset(FERRY_HAS_CXX20 CACHE)
  message(FATAL_ERROR "ferry needs GCC 11 or later, or clang 14 or later with the C++ library of such a GCC. "
    "${CMAKE_CXX_COMPILER} is ${CMAKE_CXX_COMPILER_ID} ${CMAKE_CXX_COMPILER_VERSION}; choose another with -DCMAKE_CXX_COMPILER.")
endif()

# A version that is given to find_package also rules out later major versions of some of these.
macro(needed_package name least)
  find_package(${name} QUIET)
  if(NOT ${name}_FOUND)
    message(FATAL_ERROR "ferry needs ${name} ${least} or later, and finds none. -DCMAKE_PREFIX_PATH says where else to look.")
  elseif(${name}_VERSION VERSION_LESS ${least})
    message(FATAL_ERROR "ferry needs ${name} ${least} or later, and finds ${${name}_VERSION} in ${${name}_DIR}.")
  endif()
endmacro()
needed_package(CLI11 2.1)
needed_package(fmt 7.1)
needed_package(spdlog 1.8)
needed_package(nlohmann_json 3.9)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium>=1.0.18)
pkg_check_modules(xxhash REQUIRED libxxhash>=0.8)  # Only its header is used. XXH3's values differed before.

# ferry uses fmt beside spdlog, which by default brings its own copy of it.
get_target_property(spdlog_definitions spdlog::spdlog INTERFACE_COMPILE_DEFINITIONS)
if(NOT spdlog_definitions MATCHES SPDLOG_FMT_EXTERNAL)
  set(CMAKE_REQUIRED_LIBRARIES spdlog::spdlog fmt::fmt)
  check_cxx_source_compiles("
    #include <fmt/ranges.h>
    #include <spdlog/spdlog.h>
    int main() {}" FERRY_HAS_ONE_FMT)
  unset(CMAKE_REQUIRED_LIBRARIES)
  if(NOT FERRY_HAS_ONE_FMT)
    unset(FERRY_HAS_ONE_FMT CACHE)
    message(FATAL_ERROR "The spdlog in ${spdlog_DIR} has its own copy of fmt, which clashes with fmt ${fmt_VERSION}. "
      "ferry needs one that was built with -DSPDLOG_FMT_EXTERNAL=ON.")
  endif()
endif()
