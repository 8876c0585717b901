punctual_python_tests(opcua REAL_TIME TIMEOUT 300 IMPORTS live)
