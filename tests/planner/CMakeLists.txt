punctual_tests(planner punctual_planner)
punctual_python_tests(planner CORES 2)
