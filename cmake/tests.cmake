# All tests run side by side. Those marked REAL_TIME run against the wall clock, and mostly wait. The others run at the
# lowest nice level, so they use what is left of the cores. Only the linters yield to them.
include(GoogleTest)
set(punctual_nice nice -n 19)

# ctest starts the tests that took longest first. Before its first run, it goes by the times that `make durations` kept.
set(cost_data ${PROJECT_BINARY_DIR}/Testing/Temporary/CTestCostData.txt)
if(NOT EXISTS ${cost_data})
    file(READ ${PROJECT_SOURCE_DIR}/tests/durations.txt durations)
    file(WRITE ${cost_data} "${durations}")
endif()

# Makes the GoogleTest program test_NAME from the sources in this folder, labelled NAME for ctest.
# Further arguments are what it links, and REAL_TIME if it waits for real sockets, threads or disks.
function(punctual_tests name)
    cmake_parse_arguments(arg REAL_TIME "" "" ${ARGN})
    file(GLOB sources CONFIGURE_DEPENDS *.cpp)
    add_executable(test_${name} ${sources})
    punctual_group_sources(test_${name} ${sources})
    target_link_libraries(test_${name} PRIVATE GTest::gtest_main GTest::gmock ${arg_UNPARSED_ARGUMENTS})
    target_include_directories(test_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_compile_definitions(test_${name} PRIVATE PUNCTUAL_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
    # The product does nearly all of a test's work, and optimising the test further only takes longer.
    target_compile_options(test_${name} PRIVATE $<IF:$<BOOL:${PUNCTUAL_SANITIZE}>,-Og,-O1>)
    # In a group, a local name would shadow the other sources' constants. tools/lint checks each source by itself.
    target_compile_options(test_${name} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-shadow -Wshadow=local>)
    if(NOT arg_REAL_TIME)
        # gtest_discover_tests puts this before each command.
        set_target_properties(test_${name} PROPERTIES CROSSCOMPILING_EMULATOR "${punctual_nice}")
    endif()
    gtest_discover_tests(test_${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120 PROPERTIES LABELS ${name})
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

# Makes a test of each unittest method in this folder's test_*.py, labelled NAME and python. Further arguments:
#   REAL_TIME     the tests run against the wall clock
#   CORES N       each test reserves so many, unless `reserves_cores` says otherwise, and finds that in PUNCTUAL_JOBS
#   TIMEOUT S     for each test
#   IMPORTS PART  the tests import from tests/PART, besides tools/ and tests/support/
# The tests also find PUNCTUAL (the program) and PUNCTUAL_BUILD in their environment.
function(punctual_python_tests name)
    cmake_parse_arguments(arg REAL_TIME "CORES;TIMEOUT;IMPORTS" "" ${ARGN})
    if(NOT arg_CORES)
        set(arg_CORES 1)
    endif()
    if(NOT arg_TIMEOUT)
        set(arg_TIMEOUT 0)
    endif()
    if(NOT arg_REAL_TIME)
        list(JOIN punctual_nice " " launcher)
    endif()
    # Debian's own Python is the one that sees the packages of packages-test.txt.
    find_program(PUNCTUAL_PYTHON python3 HINTS /usr/bin REQUIRED)
    set(imports ${name} support ${arg_IMPORTS})
    list(TRANSFORM imports PREPEND ${PROJECT_SOURCE_DIR}/tests/)
    list(JOIN imports : imports)
    set(environment PUNCTUAL=${PROJECT_BINARY_DIR}/bin/punctual PUNCTUAL_BUILD=${PROJECT_BINARY_DIR}
        PYTHONPATH=${imports}:${PROJECT_SOURCE_DIR}/tools PYTHONDONTWRITEBYTECODE=1)
    list(TRANSFORM environment REPLACE ".+" "[[\\0]]" OUTPUT_VARIABLE quoted_environment)
    list(JOIN quoted_environment " " quoted_environment)
    configure_file(${PROJECT_SOURCE_DIR}/cmake/python_tests.cmake.in python_tests.cmake @ONLY)
    set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/python_tests.cmake)
endfunction()
