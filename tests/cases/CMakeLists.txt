punctual_python_tests(cases PROCESSORS 5)
