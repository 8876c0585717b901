punctual_tests(page punctual_page punctual_sim REAL_TIME)
punctual_python_tests(page REAL_TIME CORES 2)
