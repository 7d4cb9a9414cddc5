# The package is plain Python, and finds libferry by a path relative to itself, so an installation can be moved.
set(FERRY_PYTHON_DIR lib/python3/dist-packages CACHE STRING "Where the Python package goes, under the prefix")

file(GLOB sources RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS ferry/*.py ferry/py.typed)
foreach(source ${sources})
  configure_file(${source} ${PROJECT_BINARY_DIR}/python/${source} COPYONLY)
endforeach()

function(write_locations file library command)
  file(GENERATE OUTPUT ${file} CONTENT "PATH = '${library}'\nCOMMAND = '${command}'\nVERSION = '${PROJECT_VERSION}'\n")
endfunction()
write_locations(${PROJECT_BINARY_DIR}/python/ferry/_library.py $<TARGET_FILE:ferry> $<TARGET_FILE:ferry_cli>)

cmake_path(SET package NORMALIZE ${CMAKE_INSTALL_PREFIX}/${FERRY_PYTHON_DIR}/ferry)
file(RELATIVE_PATH to_libraries ${package} ${CMAKE_INSTALL_FULL_LIBDIR})
file(RELATIVE_PATH to_programs ${package} ${CMAKE_INSTALL_FULL_BINDIR})
write_locations(_library.py ${to_libraries}/$<TARGET_SONAME_FILE_NAME:ferry> ${to_programs}/ferry)
install(FILES ${sources} ${CMAKE_CURRENT_BINARY_DIR}/_library.py DESTINATION ${FERRY_PYTHON_DIR}/ferry)
