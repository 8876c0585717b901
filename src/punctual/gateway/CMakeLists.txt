find_package(ZLIB REQUIRED GLOBAL)
punctual_part(gateway punctual_wire punctual_mesh ZLIB::ZLIB)
target_sources(punctual_gateway PRIVATE ../migration/adoption.cpp ../migration/kinship.cpp ../migration/store_notes.cpp)
