foreach(program skid batch)
    add_executable(instrument_${program} ${program}.cpp)
    target_link_libraries(instrument_${program} PRIVATE Punctual::client)
endforeach()
