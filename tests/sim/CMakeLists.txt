punctual_tests(sim punctual_sim)
punctual_python_tests(sim)
punctual_start_first(sim.test_sim_command)
