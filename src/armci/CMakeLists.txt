# One libarmci for each MPI, since their communicators differ in size and meaning: ferry-armci for the MPI of the
# `mpicc` on the path (or of -DMPI_C_COMPILER), and ferry-armci-openmpi and -mpich for those that pkg-config knows.

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME armci)

# add_armci(SUFFIX MPI_TARGET MPI_PKG_CONFIG_MODULE)
function(add_armci suffix mpi_target mpi_module)
  set(target ferry-armci${suffix})
  add_library(${target}-objects OBJECT
    atomics.cpp completion.cpp groups.cpp in_flight.cpp job.cpp meeting.cpp memory.cpp messages.cpp slabs.cpp transfers.cpp
    waiting.cpp watch.cpp)
  target_link_libraries(${target}-objects PRIVATE ferry_base)

  # Global Arrays' --with-armci=PREFIX links with -larmci, and records no path for the loader. So the libarmci.so in
  # that prefix is a linker script that names a copy without a soname, which programs then know by its full path.
  add_library(${target} SHARED $<TARGET_OBJECTS:${target}-objects>)
  add_library(${target}-by-path SHARED $<TARGET_OBJECTS:${target}-objects>)
  foreach(library ${target}-objects ${target} ${target}-by-path)
    target_include_directories(${library} PUBLIC include)
    target_compile_definitions(${library} PUBLIC OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
    target_link_libraries(${library} PUBLIC ${mpi_target} PRIVATE ferry ferry_memory)
    target_link_options(${library} PRIVATE LINKER:--no-undefined)
    set_target_properties(${library} PROPERTIES INSTALL_RPATH $ORIGIN INSTALL_RPATH_USE_LINK_PATH ON)
  endforeach()
  set_target_properties(${target} PROPERTIES SOVERSION 0)
  set_target_properties(${target}-by-path PROPERTIES NO_SONAME ON)

  file(RELATIVE_PATH prefix_from_pkgconfig /${CMAKE_INSTALL_LIBDIR}/pkgconfig /)
  configure_file(ferry-armci.pc.in ${target}.pc @ONLY)
  install(TARGETS ${target} ${target}-by-path)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${target}.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
  install(DIRECTORY include/ DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/ferry-armci)
  install(DIRECTORY include DESTINATION armci${suffix})
  # That prefix can also take the place of the folder comex in Global Arrays' sources, for their CMake build.
  install(DIRECTORY include/ DESTINATION armci${suffix}/src-armci)
  install(FILES in_place_of_comex.cmake DESTINATION armci${suffix} RENAME CMakeLists.txt)
  install(CODE "
    get_filename_component(prefix \"\${CMAKE_INSTALL_PREFIX}\" ABSOLUTE)
    get_filename_component(libdir \"${CMAKE_INSTALL_LIBDIR}\" ABSOLUTE BASE_DIR \"\${prefix}\")
    file(WRITE \"\$ENV{DESTDIR}\${prefix}/armci${suffix}/lib/libarmci.so\"
         \"INPUT(\\\"\${libdir}/lib${target}-by-path.so\\\")\\n\")")
endfunction()

# Debian packs Open MPI's mpicc apart from its headers, and FindMPI stops CMake if a wrapper names a missing folder.
find_program(wrapper NAMES ${MPI_C_COMPILER} mpicc HINTS ${MPI_HOME} ENV MPI_HOME ENV I_MPI_ROOT PATH_SUFFIXES bin NO_CACHE)
execute_process(COMMAND ${wrapper} --showme:incdirs OUTPUT_VARIABLE folders ERROR_QUIET RESULT_VARIABLE failed)
string(REGEX MATCH "^/[^ \n]*" folder "${folders}")
if(NOT failed AND folder AND NOT EXISTS "${folder}")
  message(STATUS "${wrapper} has no mpi.h, so no libferry-armci")
else()
  find_package(MPI QUIET COMPONENTS C)
  if(MPI_C_FOUND)
    add_armci("" MPI::MPI_C "")
  else()
    message(STATUS "No mpicc, so no libferry-armci")
  endif()
endif()

pkg_check_modules(openmpi QUIET IMPORTED_TARGET GLOBAL ompi-c)
pkg_check_modules(mpich QUIET IMPORTED_TARGET GLOBAL mpich)
foreach(mpi openmpi mpich)
  if(${mpi}_FOUND)
    add_armci(-${mpi} PkgConfig::${mpi} ${${mpi}_MODULE_NAME})
  endif()
endforeach()
