punctual_python_tests(sparkplug REAL_TIME TIMEOUT 300 IMPORTS live)
