file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(punctual ${sources})
punctual_group_sources(punctual ${sources})
target_link_libraries(punctual PRIVATE punctual_all_parts)
set_source_files_properties(main.cpp opcua_command.cpp
    PROPERTIES COMPILE_DEFINITIONS PUNCTUAL_VERSION="${PROJECT_VERSION}")
# Parsing a command line needs no speed, and optimising CLI11 doubles these files' compile time.
set_source_files_properties(main.cpp arguments.cpp PROPERTIES COMPILE_OPTIONS -O1)
