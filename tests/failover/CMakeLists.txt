add_executable(measure_failover measure_failover.cpp)
target_link_libraries(measure_failover PRIVATE punctual_swarm)

set(pilot ${PROJECT_SOURCE_DIR}/plants/pilot)
add_test(NAME failover.crash-in-alarm
    COMMAND ${punctual_nice} $<TARGET_FILE:measure_failover> ${pilot} ${pilot}/scenarios/crash-in-alarm.toml 1 2 3 4 5)
set_tests_properties(failover.crash-in-alarm PROPERTIES LABELS failover)

punctual_python_tests(failover)
