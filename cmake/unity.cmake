# Unity builds. Most of a source's compile time goes to its headers, so the sources of a folder are compiled in groups.
# The private names of a folder's sources must therefore differ. tools/lint checks that each source also compiles alone.

option(PUNCTUAL_UNITY "Compile the sources of a folder in groups" ON)
# A folder is split into groups of about this many sources, so that an edit rebuilds quickly and all cores have work.
set(punctual_group_size 12)

# Keeps the given sources of `target` out of its groups.
function(punctual_compile_alone target)
    set_source_files_properties(${ARGN} TARGET_DIRECTORY ${target} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
endfunction()

# Gives the given sources of the product, such as mesh/device.cpp, objects of their own. A test program that defines
# their symbols itself then links, since the linker has no need of those objects.
function(punctual_replaceable)
    foreach(source IN LISTS ARGN)
        string(REGEX MATCH "^[a-z_]+" part ${source})
        punctual_compile_alone(punctual_${part} ${PROJECT_SOURCE_DIR}/src/punctual/${source})
    endforeach()
endfunction()

# Makes one group of the given sources of a part, so that a program can link them without the rest of their folders.
function(punctual_group_apart group part)
    list(TRANSFORM ARGN REPLACE ".+" "${PROJECT_SOURCE_DIR}/src/punctual/${part}/\\0.cpp" OUTPUT_VARIABLE sources)
    set_source_files_properties(${sources} TARGET_DIRECTORY punctual_${part} PROPERTIES UNITY_GROUP ${group})
endfunction()

# Groups the given sources of `target` by folder. A source's name decides its group, so a new file moves no other one
# until its folder needs a further group. CMake leaves out the sources that have compile options of their own.
function(punctual_group_sources target)
    set_target_properties(${target} PROPERTIES UNITY_BUILD ${PUNCTUAL_UNITY} UNITY_BUILD_MODE GROUP)
    # GCC takes an included source for a header, where a class must not have members of a private type.
    target_compile_options(${target} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
    # A group includes its sources by their full paths, which would end up in messages and defeat a compiler cache.
    target_compile_options(${target} PRIVATE -fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)
    foreach(source IN LISTS ARGN)
        cmake_path(ABSOLUTE_PATH source NORMALIZE)
        cmake_path(GET source PARENT_PATH folder)
        cmake_path(GET source FILENAME name)
        file(GLOB neighbours ${folder}/*.cpp)
        list(LENGTH neighbours count)
        string(MD5 hash ${name})
        string(SUBSTRING ${hash} 0 6 hash)
        math(EXPR number "0x${hash} % (1 + ${count} / (${punctual_group_size} + 1))")
        cmake_path(GET folder FILENAME group)
        set_source_files_properties(${source} TARGET_DIRECTORY ${target} PROPERTIES UNITY_GROUP ${group}_${number})
    endforeach()
endfunction()
