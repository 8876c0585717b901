punctual_part(values punctual_core)
