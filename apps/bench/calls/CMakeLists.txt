# The programs behind `ferry bench calls`: one for each interface that is built, and one for MPI's references.
# It looks for them in ../libexec/ferry-calls, from its own folder.
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/libexec/ferry-calls)
set(destination ${CMAKE_INSTALL_BINDIR}/../libexec/ferry-calls)
cmake_path(SET installed NORMALIZE ${CMAKE_INSTALL_FULL_BINDIR}/../libexec/ferry-calls)
file(RELATIVE_PATH to_libraries ${installed} ${CMAKE_INSTALL_FULL_LIBDIR})

add_library(calls_harness STATIC main.cpp works.cpp)
target_include_directories(calls_harness PUBLIC ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(calls_harness PUBLIC apps_common PRIVATE nlohmann_json::nlohmann_json)
add_library(calls_on_ferry OBJECT on_ferry.cpp)
target_link_libraries(calls_on_ferry PUBLIC calls_harness ferry)

# add_calls(NAME COMPONENT SOURCES source... LIBRARIES library...)
function(add_calls name component)
  cmake_parse_arguments(PARSE_ARGV 2 its "" "" "SOURCES;LIBRARIES")
  add_executable(calls-${name} ${its_SOURCES})
  target_link_libraries(calls-${name} PRIVATE calls_harness ${its_LIBRARIES})
  set_target_properties(calls-${name} PROPERTIES LINKER_LANGUAGE CXX INSTALL_RPATH $ORIGIN/${to_libraries}
                                                 INSTALL_RPATH_USE_LINK_PATH ON)
  install(TARGETS calls-${name} DESTINATION ${destination} COMPONENT ${component})
  add_dependencies(ferry-bench calls-${name})
endfunction()

# add_scripts(COMPONENT FILE...)
function(add_scripts component)
  foreach(script ${ARGN})
    cmake_path(GET script FILENAME name)
    configure_file(${script} ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/${name} COPYONLY)
  endforeach()
  install(FILES ${ARGN} DESTINATION ${destination} COMPONENT ${component}
          PERMISSIONS OWNER_WRITE OWNER_READ GROUP_READ WORLD_READ OWNER_EXECUTE GROUP_EXECUTE WORLD_EXECUTE)
endfunction()

add_calls(c Unspecified SOURCES c_rows.cpp plain_rows.cpp LIBRARIES calls_on_ferry)
target_sources(calls-c PRIVATE collective_rows.cpp)
if(TARGET ferry_fortran)
  add_calls(fortran Unspecified SOURCES fortran_rows.f90 fortran_glue.cpp LIBRARIES calls_on_ferry ferry_fortran)
endif()
if(TARGET ferry-armci-openmpi)
  add_calls(armci armci SOURCES armci_rows.cpp LIBRARIES ferry-armci-openmpi)
  add_calls(mpi armci SOURCES mpi_rows.cpp LIBRARIES PkgConfig::openmpi)
  target_compile_definitions(calls-mpi PRIVATE OMPI_SKIP_MPICXX)
  add_scripts(armci on-nodes ${PROJECT_SOURCE_DIR}/bench/peers/emulate-nodes ${PROJECT_SOURCE_DIR}/bench/peers/settings.sh)
endif()

# The Python rows time the package of the same build or installation. The file python-path leads there.
file(GLOB python_sources CONFIGURE_DEPENDS python/*.py)
add_scripts(Unspecified ${python_sources})
cmake_path(SET packages NORMALIZE ${CMAKE_INSTALL_PREFIX}/${FERRY_PYTHON_DIR})
file(RELATIVE_PATH to_packages ${installed} ${packages})
file(GENERATE OUTPUT ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/python-path CONTENT ../../python)
file(GENERATE OUTPUT python-path CONTENT ${to_packages})
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/python-path DESTINATION ${destination})
