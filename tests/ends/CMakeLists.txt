punctual_tests(ends punctual_mesh)
