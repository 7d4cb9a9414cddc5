# Programs that run as ranks. They see the public interface and nothing else of ferry.
add_subdirectory(common)
add_subdirectory(halcyon)
add_subdirectory(bench)
