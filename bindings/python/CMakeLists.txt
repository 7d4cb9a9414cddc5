# The package is plain Python, and finds libferry by a path relative to itself, so an installation can be moved.
set(FERRY_PYTHON_DIR lib/python3/dist-packages CACHE STRING "Where the Python package goes, under the prefix")

set(sources __init__.py _c.py errors.py global_array.py job.py remote.py request.py segment.py selection.py survival.py
  tiling.py)
list(TRANSFORM sources PREPEND ferry/)
foreach(source ${sources})
  configure_file(${source} ${PROJECT_BINARY_DIR}/python/${source} COPYONLY)
endforeach()
file(GENERATE OUTPUT ${PROJECT_BINARY_DIR}/python/ferry/_library.py CONTENT "PATH = '$<TARGET_FILE:ferry>'\n")

file(RELATIVE_PATH to_libraries ${CMAKE_INSTALL_PREFIX}/${FERRY_PYTHON_DIR}/ferry ${CMAKE_INSTALL_FULL_LIBDIR})
file(GENERATE OUTPUT _library.py CONTENT "PATH = '${to_libraries}/$<TARGET_SONAME_FILE_NAME:ferry>'\n")
install(FILES ${sources} ${CMAKE_CURRENT_BINARY_DIR}/_library.py DESTINATION ${FERRY_PYTHON_DIR}/ferry)
