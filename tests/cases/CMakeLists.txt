punctual_python_tests(cases CORES 5)
