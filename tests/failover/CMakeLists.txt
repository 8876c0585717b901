add_executable(measure_failover measure_failover.cpp)
target_link_libraries(measure_failover PRIVATE punctual_swarm)

set(pilot ${PROJECT_SOURCE_DIR}/plants/pilot)
foreach(scenario herd crash-in-alarm)
    add_test(NAME failover.${scenario}
             COMMAND measure_failover ${pilot} ${pilot}/scenarios/${scenario}.toml 1 2 3 4 5)
    set_tests_properties(failover.${scenario} PROPERTIES LABELS failover)
endforeach()

punctual_python_tests(failover)
