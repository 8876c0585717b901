punctual_tests(join punctual_mesh punctual_air)
target_sources(test_join PRIVATE rig/rig.cpp)

# Prints how a plant's cold start goes: `join_bench PLANT [SEED [OVERRIDE...]]`.
add_executable(join_bench EXCLUDE_FROM_ALL rig/join_bench.cpp rig/rig.cpp)
target_include_directories(join_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(join_bench PRIVATE punctual_mesh punctual_air)

# docs/developing.md says how to run a fuzz target.
punctual_fuzzer(join "punctual_mesh;punctual_air" fuzz_input.cpp rig/rig.cpp)
