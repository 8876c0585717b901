punctual_tests(live punctual_live REAL_TIME)
punctual_python_tests(live REAL_TIME TIMEOUT 300)
