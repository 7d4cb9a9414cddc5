# ThreadSanitizer's runtime is LLVM's, and GCC 12 has an old copy of it, under which the tests take twice as long. Where
# clang's is installed, the linker finds that under the same name. See journal/ci-time.md.
find_program(CLANGXX clang++)
if(NOT CLANGXX OR NOT CMAKE_CXX_COMPILER_ID STREQUAL GNU OR CMAKE_CXX_COMPILER_VERSION VERSION_GREATER_EQUAL 13)
  return()
endif()

execute_process(COMMAND ${CLANGXX} -print-file-name=libclang_rt.tsan-${CMAKE_SYSTEM_PROCESSOR}.so
                OUTPUT_VARIABLE tsan_runtime OUTPUT_STRIP_TRAILING_WHITESPACE)
if(EXISTS ${tsan_runtime})
  cmake_path(GET tsan_runtime PARENT_PATH tsan_folder)
  file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/tsan)
  file(CREATE_LINK ${tsan_runtime} ${PROJECT_BINARY_DIR}/tsan/libtsan.so SYMBOLIC)
  add_link_options(-L${PROJECT_BINARY_DIR}/tsan LINKER:-rpath,${tsan_folder})
endif()
