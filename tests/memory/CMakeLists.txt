punctual_tests(memory punctual_sim)
