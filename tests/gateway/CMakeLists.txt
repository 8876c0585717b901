punctual_tests(gateway punctual_gateway)

# docs/testing.md says how to run it.
punctual_fuzzer(wire punctual_gateway fuzz_input.cpp cluster.cpp)
