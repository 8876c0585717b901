# A benchmark, not a test: journal/benchmarks.md has its commands.
add_executable(gateway_load fed_gateway.cpp main.cpp tally.cpp workload.cpp)
target_include_directories(gateway_load PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(gateway_load PRIVATE punctual_live)
