#include "punctual/live/provisioning/lists_in_force.hpp"

#include <fmt/format.h>

#include "punctual/core/lineage.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/provisioning/outside_records.hpp"
#include "punctual/live/provisioning/plant_numbers.hpp"
#include "punctual/wire/core_fields.hpp"

namespace punctual::live {
namespace {

struct ListsInForce {
    static constexpr std::string_view file = "lists.in-force";
    static constexpr std::string_view heading = "punctual lists in force 1\n";
    Directory lists;
    static auto fields(auto& self) { return std::tie(self.lists); }
};

}  // namespace

Directory lists_seen_in_force(const StateFolder& state) try {
    return host::read_setup<ListsInForce>(recorded_note(state, ListsInForce::file)).lists;
} catch (const std::runtime_error&) {
    return {.version = 0};  // It is absent or damaged, and the next gateway that answers renews it.
}

void note_in_force(const StateFolder& state, const Directory& lists) try {
    write_recorded_note(state, ListsInForce::file, host::setup_text(ListsInForce{lists}));
} catch (const std::system_error& error) {
    host::log_line(fmt::format("the state folder keeps no record of the lists in force: {}", error.what()));
}

std::string doubt_about_lists(const StateFolder& state, const Directory& seen, std::uint64_t gateways_version) {
    const Directory newest = plants_own_lists(state);
    if (newest.version <= std::max(seen.version, gateways_version) || same_lists(newest, seen)) return {};
    return fmt::format(
        "the gateways have been restored, and serve nobody yet. Version {} of the lists was provisioned, but never "
        "seen in force, so they may or may not have had it. Make sure that the plant's files say what should run, and "
        "run `punctual apply`",
        newest.version);
}

}  // namespace punctual::live
