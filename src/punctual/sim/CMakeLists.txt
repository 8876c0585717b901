punctual_part(sim punctual_air punctual_controller punctual_gateway punctual_mesh punctual_report punctual_scenario
    Threads::Threads)
