# The processes of a benchmark, which tools/complex_bench.py starts. The model of the mesh is complex_load's.
set(model ../complex_load/modelled_mesh.cpp ../complex_load/plant.cpp ../complex_load/traffic.cpp)
add_executable(complex_bench client.cpp gateway.cpp main.cpp measures.cpp ${model})
target_include_directories(complex_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(complex_bench PRIVATE punctual_live punctual_sim)
punctual_python_tests(complex_bench REAL_TIME CORES 2)
