# Global Arrays' CMake build knows no outside ARMCI. Where its folder comex is a link to this one, it uses ferry's.
get_filename_component(ferry_armci ${CMAKE_CURRENT_LIST_DIR} REALPATH)

# It takes its runtime from the objects of this target, which cannot be without a source.
file(CONFIGURE OUTPUT runtime.c CONTENT "const char ga_runtime_name[] = \"ferry\";\n")
add_library(armci_comex OBJECT ${CMAKE_CURRENT_BINARY_DIR}/runtime.c)
set_property(TARGET ga APPEND PROPERTY LINK_LIBRARIES ${ferry_armci}/lib/libarmci.so)
set_property(TARGET ga APPEND PROPERTY INTERFACE_LINK_LIBRARIES ${ferry_armci}/lib/libarmci.so)

set(GA_HEADER_PATHS ${GA_HEADER_PATHS} ${ferry_armci}/include PARENT_SCOPE)
install(DIRECTORY ${ferry_armci}/include/ DESTINATION include/ga)
