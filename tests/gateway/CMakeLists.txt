punctual_tests(gateway punctual_gateway)

# docs/developing.md says how to run a fuzz target.
punctual_fuzzer(wire punctual_gateway fuzz_input.cpp cluster.cpp)
