find_package(nlohmann_json REQUIRED GLOBAL)
punctual_part(links punctual_mesh punctual_record nlohmann_json::nlohmann_json)
