punctual_tests(store punctual_store REAL_TIME)
target_sources(test_store PRIVATE ../gateway/cluster.cpp)
