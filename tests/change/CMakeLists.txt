punctual_tests(change punctual_change punctual_swarm)
target_sources(test_change PRIVATE ../stories/story.cpp)

# Measures what restarting each gateway in turn costs a plant.
add_executable(gateway_restarts restarts/main.cpp)
target_include_directories(gateway_restarts PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(gateway_restarts PRIVATE punctual_sim)
