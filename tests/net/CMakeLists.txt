punctual_tests(net punctual_net REAL_TIME)
