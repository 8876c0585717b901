# Another project may have another compiler, with other warnings.
if(PROJECT_IS_TOP_LEVEL)
    add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
endif()

option(PUNCTUAL_SANITIZE "Build with the address and undefined-behaviour sanitizers" OFF)
if(PUNCTUAL_SANITIZE)
    set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1")
    # GCC's flow-based warnings misfire on instrumented code. The ordinary build has them.
    add_compile_options(-fsanitize=address,undefined,vptr -fno-sanitize-recover=all -fno-omit-frame-pointer -w)
    add_compile_definitions(_GLIBCXX_ASSERTIONS)
    add_link_options(-fsanitize=address,undefined,vptr)
endif()

# Everything but the tests.
add_custom_target(product)

# Every part, for the command line. Nothing else links it.
add_library(punctual_all_parts INTERFACE)

# Adds every folder under `parent` that has a CMakeLists.txt.
function(punctual_add_folders parent)
    file(GLOB lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
    foreach(list IN LISTS lists)
        cmake_path(GET list PARENT_PATH folder)
        add_subdirectory(${folder})
        get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
        if(targets AND NOT parent STREQUAL "tests")
            add_dependencies(product ${targets})
        endif()
    endforeach()
endfunction()

# Makes the library punctual_NAME from the sources in this folder. Further arguments are what it may depend on.
function(punctual_part name)
    file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
    add_library(punctual_${name} STATIC ${sources})
    punctual_group_sources(punctual_${name} ${sources})
    target_compile_features(punctual_${name} INTERFACE cxx_std_20)
    target_include_directories(punctual_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
    target_link_libraries(punctual_${name} PUBLIC ${ARGN})
    target_link_libraries(punctual_all_parts INTERFACE punctual_${name})
endfunction()
