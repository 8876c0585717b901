# A project of its own: copy this folder anywhere.
cmake_minimum_required(VERSION 3.25)
project(MinimalController LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
    find_package(Punctual 0.4 REQUIRED)
endif()
add_executable(minimal_controller main.cpp)
target_link_libraries(minimal_controller PRIVATE Punctual::client)
