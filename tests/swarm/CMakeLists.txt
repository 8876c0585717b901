punctual_tests(swarm punctual_swarm)
punctual_python_tests(swarm CORES 8)

add_subdirectory(planted)
