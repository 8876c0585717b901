add_executable(measure_failover measure_failover.cpp)
target_link_libraries(measure_failover PRIVATE punctual_swarm)

set(pilot ${PROJECT_SOURCE_DIR}/plants/pilot)
# Seed 2 shows the open bug of journal/bug-herd-way-out-unknown.md.
set(herd_seeds 1 2=3 3 4 5)
set(crash-in-alarm_seeds 1 2 3 4 5)
foreach(scenario herd crash-in-alarm)
    add_test(NAME failover.${scenario}
             COMMAND measure_failover ${pilot} ${pilot}/scenarios/${scenario}.toml ${${scenario}_seeds})
    set_tests_properties(failover.${scenario} PROPERTIES LABELS failover)
endforeach()
