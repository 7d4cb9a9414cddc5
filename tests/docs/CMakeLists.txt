if(FERRY_SANITIZE)
  return()
endif()

find_program(PYTHON python3 HINTS /usr/bin REQUIRED)
add_test(NAME docs.references COMMAND ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/references.py $<TARGET_FILE:ferry_cli>)
add_test(NAME docs.manual COMMAND ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/manual.py $<TARGET_FILE:ferry_cli>)
add_test(NAME docs.layers COMMAND ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/layers.py)
foreach(document README.md docs/guide.md docs/coming-back.md docs/collectives.md docs/clusters.md docs/slurm.md docs/spot.md
  docs/python.md docs/einsum.md docs/linalg.md docs/scatter.md docs/signals.md
  docs/global-arrays.md)
  cmake_path(GET document STEM name)
  add_test(NAME docs.${name} COMMAND ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/examples.py ${document} ${PROJECT_BINARY_DIR})
  set_tests_properties(docs.${name} PROPERTIES SKIP_RETURN_CODE 77 PROCESSORS 2)
endforeach()
