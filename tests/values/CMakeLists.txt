punctual_tests(values punctual_plant)
