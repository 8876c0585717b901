punctual_tests(store punctual_store REAL_TIME)
