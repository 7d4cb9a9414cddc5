add_library(ferry_fortran SHARED arrays.F90 c_interface.f90 core.f90 saves.f90 typed.F90 ferry.f90
  sections.cpp signals.F90)
target_sources(ferry_fortran PRIVATE allocation.F90 collectives.F90 collective_sections.cpp)
# The layout of an array's descriptor is the Fortran compiler's own, so the C++ compiler's header will not do.
find_file(FERRY_FORTRAN_DESCRIPTORS ISO_Fortran_binding.h REQUIRED NO_DEFAULT_PATH
  PATHS ${CMAKE_Fortran_IMPLICIT_INCLUDE_DIRECTORIES} ${CMAKE_Fortran_IMPLICIT_LINK_DIRECTORIES}
  PATH_SUFFIXES include ../include ../include/flang)
set_source_files_properties(collective_sections.cpp sections.cpp PROPERTIES
  COMPILE_DEFINITIONS FERRY_FORTRAN_DESCRIPTORS="${FERRY_FORTRAN_DESCRIPTORS}")
target_link_libraries(ferry_fortran PUBLIC ferry)
set(module_dir ${CMAKE_INSTALL_LIBDIR}/fortran/ferry)
target_include_directories(ferry_fortran PUBLIC
  $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}/modules> $<INSTALL_INTERFACE:${module_dir}>)
set_target_properties(ferry_fortran PROPERTIES Fortran_MODULE_DIRECTORY modules EXPORT_NAME fortran
  SOVERSION 1 INSTALL_RPATH "$ORIGIN")

configure_file(ferry-fortran.pc.in ferry-fortran.pc @ONLY)
install(TARGETS ferry_fortran EXPORT ferry)
install(DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/modules/ DESTINATION ${module_dir})
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/ferry-fortran.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
