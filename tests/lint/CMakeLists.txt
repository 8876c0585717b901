punctual_python_tests(lint)
