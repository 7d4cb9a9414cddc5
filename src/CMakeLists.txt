# Each folder may depend only on those above it.
add_subdirectory(base)
add_subdirectory(net)
add_subdirectory(store)
