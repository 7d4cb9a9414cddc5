add_library(ferry_fortran SHARED c_interface.f90 core.f90 typed.F90 ferry.f90)
target_link_libraries(ferry_fortran PUBLIC ferry)
set(module_dir ${CMAKE_INSTALL_LIBDIR}/fortran/ferry)
target_include_directories(ferry_fortran PUBLIC
  $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}/modules> $<INSTALL_INTERFACE:${module_dir}>)
set_target_properties(ferry_fortran PROPERTIES Fortran_MODULE_DIRECTORY modules EXPORT_NAME fortran
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR} INSTALL_RPATH "$ORIGIN")

configure_file(ferry-fortran.pc.in ferry-fortran.pc @ONLY)
install(TARGETS ferry_fortran EXPORT ferry)
install(DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/modules/ DESTINATION ${module_dir})
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/ferry-fortran.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
