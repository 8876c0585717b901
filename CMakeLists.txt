cmake_minimum_required(VERSION 3.25)
project(Punctual VERSION 0.4.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
    set(CMAKE_BUILD_TYPE Release)
endif()

include(cmake/unity.cmake)
include(cmake/parts.cmake)
find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)

punctual_add_folders(src/punctual)
include(cmake/device_groups.cmake)
add_library(Punctual::client ALIAS punctual_client)

# Inside another project, as by FetchContent, only what that project links is built.
if(NOT PROJECT_IS_TOP_LEVEL)
    set_property(DIRECTORY PROPERTY EXCLUDE_FROM_ALL ON)
    return()
endif()

find_package(GTest REQUIRED)
enable_testing()
include(cmake/install.cmake)
include(cmake/tests.cmake)
punctual_add_folders(examples)
punctual_add_folders(tests)
