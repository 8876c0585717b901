# For the benchmark tools/time_history.py.
add_executable(fill_store fill_store.cpp)
target_link_libraries(fill_store PRIVATE punctual_gateway punctual_store)
