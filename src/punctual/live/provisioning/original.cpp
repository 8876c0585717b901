#include "punctual/live/provisioning/original.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/client/access.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/gateway/restart.hpp"
#include "punctual/live/provisioning/folder_mark.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

struct Original {
    static constexpr std::string_view heading = "punctual original 1\n";
    std::string path;
    std::uint64_t first_born_ns = 0;  ///< Of the oldest folder that has been the original.

    bool operator==(const Original&) const = default;
    static auto fields(auto& self) { return std::tie(self.path, self.first_born_ns); }
};

/// In each folder that this release has recorded as an original, and so in the backups of one.
constexpr std::string_view recorded_file = ".recorded";

std::optional<Path> record_of(const StateFolder& state) { return outside_copy(state, "originals", ""); }

std::optional<Original> read_original(const Path& record) try {
    return host::read_setup<Original>(record);
} catch (const std::runtime_error&) {
    return std::nullopt;
}

/// The plant key is written once, and no folder is without it. 0 on a file system that keeps no times of birth.
std::uint64_t born_ns(const StateFolder& state) {
    const FileIdentity key = identity_of(state.plant_key());
    return key.born_s * std::nano::den + key.born_ns;
}

bool is_in_place(const StateFolder& original, const Path& record) try {
    return fs::exists(original.plant_key()) && !is_drill(original) && record_of(original) == record;
} catch (const std::system_error&) {
    return false;
}

/// Releases up to 0.3.0 recorded no original, so a copy on which the upgrade was tried has passed for it.
void set_aside_records(const StateFolder& state, const std::string& copy) {
    for (const std::string_view kind : {renewals_kind, notes_kind}) {
        const Path record = outside_copy(state, kind, "").value();
        if (!fs::exists(record)) continue;
        const Path aside = record.string() + ".set-aside";
        fs::remove_all(aside);
        fs::rename(record, aside);
        net::sync_folder_of(aside);
        if (kind != renewals_kind) continue;
        host::log_line(
            fmt::format("this state folder is older than {}, so what was renewed there counts as a rehearsal. If the "
                        "plant itself ran from there, rename {} to {}, and start again",
                        copy, aside.string(), record.string()));
    }
}

bool reaches_gateways_of(const StateFolder& copy, const StateFolder& original) {
    const auto theirs = client::read_addresses(original.root / client::addresses_file).gateways;
    const auto own = client::read_addresses(copy.root / client::addresses_file).gateways;
    const auto runs_from_copy = [&](const auto& gateway) { return gateway_runs(copy.gateway(gateway.first)); };
    const auto is_shared = [&](const auto& gateway) {
        return theirs.contains(gateway.first) && to_string(theirs.at(gateway.first)) == to_string(gateway.second);
    };
    return std::ranges::any_of(own, is_shared) && std::ranges::none_of(own, runs_from_copy);
}

}  // namespace

std::optional<StateFolder> find_original(const StateFolder& state) try {
    const std::optional<Path> record = record_of(state);
    if (!record || is_drill(state)) return std::nullopt;
    const std::optional<Original> before = read_original(*record);
    Original own{fs::canonical(state.root), born_ns(state)};
    if (std::error_code gone; before && !fs::equivalent(before->path, state.root, gone)) {
        const bool is_older = own.first_born_ns != 0 && own.first_born_ns < before->first_born_ns;
        if (is_older && !fs::exists(state.root / recorded_file)) {
            set_aside_records(state, before->path);
        } else if (is_in_place({before->path}, *record)) {
            return StateFolder{before->path};
        }
    }
    if (before) own.first_born_ns = std::min(own.first_born_ns, before->first_born_ns);
    if (own != before) {
        net::make_private_folder(record->parent_path());
        net::write_private_file(*record, host::setup_text(own));
    }
    if (!fs::exists(state.root / recorded_file)) net::write_private_file(state.root / recorded_file, "");
    return std::nullopt;
} catch (const std::system_error&) {
    // The folder is not yet provisioned, or nothing can be recorded outside it, and so nothing reaches another.
    return std::nullopt;
}

void refuse_undeclared_copy(const StateFolder& state) {
    const std::optional<StateFolder> original = find_original(state);
    if (!original || reaches_gateways_of(state, *original)) return;
    throw BadInput(
        fmt::format("{0} is a copy of {1}, so say which of them is the plant's. If this is a rehearsal, make the empty "
                    "file {2}. If the plant has moved here, rename or delete {1}. Then run this again",
                    state.root.string(), original->root.string(), (state.root / drill_file).string()));
}

}  // namespace punctual::live
