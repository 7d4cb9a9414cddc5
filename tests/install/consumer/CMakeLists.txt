cmake_minimum_required(VERSION 3.22)
project(consumer C)

find_package(ferry 0.1 REQUIRED)
add_executable(hello hello.c)
target_link_libraries(hello PRIVATE ferry::ferry)
