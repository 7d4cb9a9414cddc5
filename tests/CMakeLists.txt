find_package(GTest REQUIRED)
include(GoogleTest)

add_subdirectory(store)
add_subdirectory(halcyon)
if(TARGET ferry)
  add_subdirectory(behaviour)
  add_subdirectory(faults)
endif()
