# Each folder may depend only on those above it.
add_subdirectory(base)
add_subdirectory(net)
add_subdirectory(store)
if(TARGET ferry_core)
  add_subdirectory(launcher)
  add_subdirectory(cli)
endif()
