punctual_tests(manage punctual_mesh)
