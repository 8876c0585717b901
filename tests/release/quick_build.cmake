# Is read into the released project, to compile its unchanged sources in groups and with less optimisation.
include(${CMAKE_CURRENT_LIST_DIR}/../../cmake/unity.cmake)
set(CMAKE_CXX_FLAGS_RELEASE "-Og -w -DNDEBUG")

function(group_released_sources)
    get_target_property(parts punctual_all_parts INTERFACE_LINK_LIBRARIES)
    list(FILTER parts INCLUDE REGEX "^punctual_")
    foreach(target IN LISTS parts ITEMS punctual)
        get_target_property(folder ${target} SOURCE_DIR)
        file(GLOB_RECURSE sources ${folder}/*.cpp)
        punctual_group_sources(${target} ${sources})
        # The private names or the headers of these clash with those of their neighbours.
        list(FILTER sources INCLUDE REGEX "/(checkpoint_feed|command_routes|downward|init_command|join_frames|link_report|local_socket|\
lost_links|merging|misdating|note_writer|others|peer_ways|repair|repeats|scrape_server|settings|strays|tcp_watch|\
tree|windows|cell_watch)\\.cpp$")
        if(sources)
            punctual_compile_alone(${target} ${sources})
        endif()
    endforeach()
    # Nearly every command has a constant of this name.
    set_target_properties(punctual PROPERTIES UNITY_BUILD_UNIQUE_ID registration)
endfunction()
cmake_language(DEFER CALL group_released_sources)
