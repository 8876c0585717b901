#include "punctual/controller/history/given_commands.hpp"

#include "punctual/wire/history_rows.hpp"

namespace punctual::control {
namespace {

/// For each valve. The rows of a dead issuer never come, and a follower may run for years.
constexpr std::size_t most_early = 1'000;

}  // namespace

bool GivenCommands::add(const HistoryRow& command, Source source) {
    auto& [serials, early] = valves_[command.flow];
    const bool is_stand_in = source == Source::stand_in;
    if (source != Source::own_row && serials.contains(command.serial)) return false;
    // Two controllers may have chosen one serial, so a stand-in answers for only one row, which has its value.
    if (const auto found = early.find(command.serial); found != early.end()) {
        Early& given = found->second;
        if (given.is_stand_in ? given.command.payload == command.payload : wire::is_copy(given.command, command)) {
            given = {command};
            return false;
        }
    }
    serials.add(command.serial);
    if (source != Source::own_row) early.insert_or_assign(command.serial, Early{command, is_stand_in});
    if (early.size() > most_early) early.erase(early.begin());
    return true;
}

}  // namespace punctual::control
