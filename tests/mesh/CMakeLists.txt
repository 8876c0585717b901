punctual_tests(mesh punctual_mesh)
