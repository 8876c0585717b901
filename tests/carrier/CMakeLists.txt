punctual_tests(carrier punctual_sim)
