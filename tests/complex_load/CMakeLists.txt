# A benchmark, not a test: journal/benchmarks.md has its commands.
add_executable(complex_load main.cpp machine.cpp modelled_gateway.cpp modelled_mesh.cpp plant.cpp room.cpp
               traffic.cpp)
target_include_directories(complex_load PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(complex_load PRIVATE punctual_sim)
# Optimising CLI11 only doubles the time to compile it.
set_source_files_properties(main.cpp PROPERTIES COMPILE_OPTIONS -O1)
