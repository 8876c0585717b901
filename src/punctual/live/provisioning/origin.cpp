#include "punctual/live/provisioning/origin.hpp"

namespace punctual::live {
namespace {

Path origin_file(const StateFolder& state) { return state.root / "origin.txt"; }
std::string origin_text(const Path& plant_folder) { return weakly_canonical(plant_folder).string() + '\n'; }

}  // namespace

void note_origin(const StateFolder& state, const Path& plant_folder) {
    if (!has_origin(state, plant_folder)) net::write_private_file(origin_file(state), origin_text(plant_folder));
}

Path origin_of(const StateFolder& state) {
    const std::string line = exists(origin_file(state)) ? net::read_file(origin_file(state)) : "";
    return line.substr(0, line.size() - 1);
}

bool has_origin(const StateFolder& state, const Path& plant_folder) {
    return exists(origin_file(state)) && net::read_file(origin_file(state)) == origin_text(plant_folder);
}

}  // namespace punctual::live
