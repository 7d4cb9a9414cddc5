add_executable(example_sum sum.c)
target_link_libraries(example_sum PRIVATE ferry)

if(TARGET ferry_fortran)
  add_executable(example_gram gram.f90)
  target_link_libraries(example_gram PRIVATE ferry_fortran)
endif()
