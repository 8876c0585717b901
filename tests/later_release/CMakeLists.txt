# punctual-later stands for the next release. It is the product's objects, but for a few that are compiled again with
# one more field in their messages. The linker takes those first, and then has no need of the libraries' own.
set(changed gateway/checkpoint_feed gateway/client_messages gateway/clients gateway/gateway gateway/peer_messages
    live/gateway/rehearsal live/process/supervisor_link)
list(TRANSFORM changed APPEND .cpp)
punctual_replaceable(${changed})
list(TRANSFORM changed PREPEND ${PROJECT_SOURCE_DIR}/src/punctual/)
add_executable(punctual-later ${changed} $<TARGET_OBJECTS:punctual>)
target_link_libraries(punctual-later PRIVATE punctual_all_parts)
target_compile_definitions(punctual-later PRIVATE PUNCTUAL_RELEASE="99.0")
target_compile_options(punctual-later PRIVATE -O1 -include ${CMAKE_CURRENT_SOURCE_DIR}/later_fields.hpp)
