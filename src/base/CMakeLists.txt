add_library(ferry_base STATIC settings.cpp)
target_include_directories(ferry_base PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(ferry_base PUBLIC Threads::Threads)
