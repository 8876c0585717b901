punctual_tests(old_mesh punctual_mesh)

# docs/testing.md says how to run it.
punctual_fuzzer(old_mesh punctual_mesh fuzz_input.cpp rig.cpp)
