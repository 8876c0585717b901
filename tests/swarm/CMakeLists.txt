punctual_tests(swarm punctual_swarm)

foreach(first 1 11 21 31)
    add_test(NAME swarm.seeds_from_${first} COMMAND punctual swarm --from ${first} --count 10 --jobs 1)
    set_tests_properties(swarm.seeds_from_${first} PROPERTIES LABELS swarm)
endforeach()

# The first two seeds that give devices outdated files.
foreach(seed 2000006 2000009)
    add_test(NAME swarm.seed_${seed} COMMAND punctual swarm --from ${seed} --count 1)
    set_tests_properties(swarm.seed_${seed} PROPERTIES LABELS swarm)
endforeach()

add_subdirectory(planted)
