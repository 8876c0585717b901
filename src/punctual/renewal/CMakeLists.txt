punctual_part(renewal punctual_live)
