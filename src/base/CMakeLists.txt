add_library(ferry_base STATIC programs.cpp settings.cpp)
target_include_directories(ferry_base PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(ferry_base PUBLIC Threads::Threads)

set(FERRY_PLANT "" CACHE STRING "A bug to build in on purpose; see plant.h")
if(FERRY_PLANT)
  target_compile_definitions(ferry_base PUBLIC FERRY_PLANT=${FERRY_PLANT})
endif()
