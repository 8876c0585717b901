punctual_tests(host punctual_host REAL_TIME)
