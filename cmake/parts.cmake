# Another project may have another compiler, with other warnings.
if(PROJECT_IS_TOP_LEVEL)
    add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
endif()

option(PUNCTUAL_SANITIZE "Build with the address and undefined-behaviour sanitizers" OFF)
if(PUNCTUAL_SANITIZE)
    set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1")
    # GCC's flow-based warnings misfire on instrumented code. The ordinary build has them.
    add_compile_options(-fsanitize=address,undefined -fno-sanitize-recover=all -fno-omit-frame-pointer -w)
    add_compile_definitions(_GLIBCXX_ASSERTIONS)
    add_link_options(-fsanitize=address,undefined)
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

# Makes the GoogleTest program test_NAME from the sources in this folder, labelled NAME for ctest.
function(punctual_tests name)
    file(GLOB sources CONFIGURE_DEPENDS *.cpp)
    add_executable(test_${name} ${sources})
    punctual_group_sources(test_${name} ${sources})
    target_link_libraries(test_${name} PRIVATE GTest::gtest_main GTest::gmock ${ARGN})
    target_include_directories(test_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_compile_definitions(test_${name} PRIVATE PUNCTUAL_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
    # The product does nearly all of a test's work, and optimising the test further only takes longer.
    target_compile_options(test_${name} PRIVATE -O1)
    # In a group, a local name would shadow the other sources' constants. tools/lint checks each source by itself.
    target_compile_options(test_${name} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-shadow -Wshadow=local>)
    include(GoogleTest)
    gtest_discover_tests(test_${name} DISCOVERY_MODE PRE_TEST PROPERTIES LABELS ${name})
endfunction()

# Makes `output`, a copy of the product's `source` with `wrong` in place of `right`. Several changes are parted by |.
# The linker takes the copy among a program's own sources, and so never looks for the file in its library.
function(punctual_changed_source output source right wrong)
    punctual_replaceable(${source})
    set(original ${PROJECT_SOURCE_DIR}/src/punctual/${source})
    set(script ${PROJECT_SOURCE_DIR}/cmake/change_source.cmake)
    add_custom_command(OUTPUT ${output} DEPENDS ${original} ${script} VERBATIM
        COMMAND ${CMAKE_COMMAND} -DORIGINAL=${original} -DCHANGED=${CMAKE_CURRENT_BINARY_DIR}/${output}
            -DRIGHT=${right} -DWRONG=${wrong} -P ${script})
endfunction()

# Makes fuzz_NAME, which fuzzes the library `part` from this folder's fuzz/entry_point.cpp and the further sources given.
# Only clang links the fuzzer, but its entry point is always there for the linter.
function(punctual_fuzzer name part)
    add_library(fuzz_${name}_entry OBJECT EXCLUDE_FROM_ALL fuzz/entry_point.cpp)
    target_include_directories(fuzz_${name}_entry PUBLIC ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(fuzz_${name}_entry PUBLIC ${part})
    if(CMAKE_CXX_FLAGS MATCHES "fuzzer-no-link")
        add_executable(fuzz_${name} ${ARGN})
        target_link_libraries(fuzz_${name} PRIVATE fuzz_${name}_entry -fsanitize=fuzzer)
    endif()
endfunction()

# Makes each test_*.py in this folder a unittest test labelled NAME and python. Further arguments are ctest properties.
# The tests can import from tools/ and tests/support/, and find PUNCTUAL (the program) and PUNCTUAL_BUILD in their environment.
function(punctual_python_tests name)
    # Debian's own Python is the one that sees the packages of packages-test.txt.
    find_program(PUNCTUAL_PYTHON python3 HINTS /usr/bin REQUIRED)
    file(GLOB scripts CONFIGURE_DEPENDS test_*.py)
    set(environment PUNCTUAL=${PROJECT_BINARY_DIR}/bin/punctual PUNCTUAL_BUILD=${PROJECT_BINARY_DIR}
        PYTHONPATH=${PROJECT_SOURCE_DIR}/tools:${PROJECT_SOURCE_DIR}/tests/support PYTHONDONTWRITEBYTECODE=1)
    foreach(script IN LISTS scripts)
        cmake_path(GET script STEM module)
        add_test(NAME ${name}.${module} COMMAND ${PUNCTUAL_PYTHON} -m unittest -v ${module}
            WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
        set_tests_properties(${name}.${module} PROPERTIES LABELS "${name};python"
            ENVIRONMENT "${environment}" ${ARGN})
    endforeach()
endfunction()

# For the longest tests, which would otherwise run on alone at the end.
function(punctual_start_first)
    set_tests_properties(${ARGN} PROPERTIES COST 1000)
endfunction()
