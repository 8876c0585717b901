punctual_tests(air punctual_air)

add_executable(air_load load/air_load.cpp)
target_link_libraries(air_load PRIVATE punctual_air)

add_executable(window_load load/window_load.cpp)
target_link_libraries(window_load PRIVATE punctual_air)
