punctual_tests(sim punctual_sim)
punctual_python_tests(sim)
