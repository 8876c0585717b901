punctual_part(host punctual_net punctual_radio punctual_wire)
target_sources(punctual_host PRIVATE ../migration/fence_files.cpp)
