add_subdirectory(python)
if(CMAKE_Fortran_COMPILER)
  add_subdirectory(fortran)
endif()
