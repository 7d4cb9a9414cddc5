# The problem and its right answer. This library does not link ferry, so it cannot share a mistake with it.
add_library(halcyon_problem STATIC zipf.cpp problem.cpp)
target_link_libraries(halcyon_problem PUBLIC apps_common)

add_library(halcyon_job OBJECT main.cpp options.cpp arrays.cpp check.cpp checkpoint.cpp entry_point.cpp fetcher.cpp
            worker.cpp meter.cpp timeline.cpp)
target_link_libraries(halcyon_job PUBLIC halcyon_problem ferry CLI11::CLI11 Threads::Threads)
add_executable(halcyon)
target_link_libraries(halcyon PRIVATE halcyon_job)
set_target_properties(halcyon PROPERTIES INSTALL_RPATH "$ORIGIN/../${CMAKE_INSTALL_LIBDIR}")
install(TARGETS halcyon)
