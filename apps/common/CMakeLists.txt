add_library(apps_common INTERFACE)
target_include_directories(apps_common INTERFACE ${PROJECT_SOURCE_DIR}/apps ${PROJECT_SOURCE_DIR}/common)
target_link_libraries(apps_common INTERFACE fmt::fmt Threads::Threads)
