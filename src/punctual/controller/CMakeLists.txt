punctual_part(controller punctual_wire)
target_sources(punctual_controller PRIVATE ../migration/checkpoints.cpp ../migration/exit_dating.cpp)
