# Each folder may depend only on those above it.
add_subdirectory(base)
add_subdirectory(memory)
add_subdirectory(core)
add_subdirectory(net)
add_subdirectory(store)
add_subdirectory(agent)
add_subdirectory(lib)
add_subdirectory(inspect)
add_subdirectory(launcher)
add_subdirectory(cli)
if(NOT FERRY_SANITIZE)  # The MPIs are not built with the sanitizers.
  add_subdirectory(armci)
endif()
