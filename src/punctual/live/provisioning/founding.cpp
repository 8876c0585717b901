#include "punctual/live/provisioning/founding.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "punctual/core/lineage.hpp"
#include "punctual/core/membership.hpp"
#include "punctual/live/provisioning/folder_mark.hpp"
#include "punctual/plant/mistakes.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

Path mark_file(const StateFolder& state) { return state.root / "new.mark"; }

std::string mark_text(const Path& file) {
    const FileIdentity identity = identity_of(file);
    return fmt::format("{} {}.{:09}\n", identity.inode, identity.born_s, identity.born_ns);
}

/// The state's file `founded` has one name a line. That of 0.3.0 is empty.
std::set<std::string> noted_gateways(const StateFolder& state) {
    std::set<std::string> names;
    std::ifstream lines(state.root / founded_file);
    for (std::string name; std::getline(lines, name);) names.insert(name);
    return names;
}

/// Their names are folded.
std::set<std::string> gateways_that_ran(const StateFolder& state) {
    std::set<std::string> names = noted_gateways(state);
    std::error_code no_folder;
    for (const Path& gateway : fs::directory_iterator(state.gateways(), no_folder)) {
        for (const Path& file : fs::directory_iterator(gateway, no_folder)) {
            std::error_code unreadable;  // Its size is then not 0.
            if (file.extension() == ".boot" && fs::file_size(file, unreadable) != 0)
                names.insert(folded(gateway.filename().native()));
        }
    }
    return names;
}

/// A gateway that starts from a first folder takes all gateways in its lists for founders.
bool has_first_gateways(const Directory& lists) {
    const auto was_added = [&](const DeviceEntry& node) {
        return node.role == Role::gateway && node.address >= lists.past.named_from.value_or(broadcast);
    };
    return lists.past.departures.empty() && std::ranges::none_of(lists.devices, was_added);
}

}  // namespace

void note_new_plant(const StateFolder& state) {
    net::write_private_file(mark_file(state), "");
    std::ofstream(mark_file(state)) << mark_text(mark_file(state));
    net::require_success(fsync(net::open_file(mark_file(state), O_WRONLY).number()) == 0, mark_file(state).native());
}

void note_founded(const StateFolder& state, const std::set<std::string>& answered) {
    if (!exists(state.root / founded_file)) net::write_private_file(state.root / founded_file, "");
    fs::remove(mark_file(state));
    std::set<std::string> names = gateways_that_ran(state);
    for (const std::string& name : answered) names.insert(folded(name));
    if (names == noted_gateways(state)) return;
    try {
        net::write_private_file(state.root / founded_file, fmt::format("{}\n", fmt::join(names, "\n")));
    } catch (const std::system_error&) {
        return;  // The names only check the operator's word, so a full disk need not stop the command.
    }
}

bool is_founded(const StateFolder& state) {
    return exists(state.root / founded_file) || !gateways_that_ran(state).empty();
}

bool is_new_plant(const StateFolder& state) {
    const Path mark = mark_file(state);
    return !is_founded(state) && exists(mark) && net::read_file(mark) == mark_text(mark);
}

std::vector<std::string> unseen_founders(const StateFolder& state, const Directory& lists) {
    const std::set<std::string> ran = gateways_that_ran(state);
    std::vector<std::string> unseen;
    if (ran.empty() || !has_first_gateways(lists)) return unseen;
    for (const std::string& name : gateway_names(lists)) {
        if (!ran.contains(folded(name))) unseen.push_back(name);
    }
    return unseen;
}

void check_never_ran(const StateFolder& state, const Directory& lists, const std::vector<std::string>& gateways) {
    for (const std::string& name : gateways) {
        if (!gateway_names(lists).contains(name))
            throw BadInput(fmt::format("--never-ran: the plant has no gateway {}", shown(name)));
        if (gateways_that_ran(state).contains(folded(name)))
            throw BadInput(fmt::format("--never-ran: gateway {} has run", shown(name)));
        if (is_founded(state) && !has_first_gateways(lists))
            throw BadInput("--never-ran is only for a plant in which no gateway has been added, renamed or removed");
    }
}

}  // namespace punctual::live
