punctual_python_tests(install REAL_TIME TIMEOUT 600)
