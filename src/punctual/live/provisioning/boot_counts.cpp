#include "punctual/live/provisioning/boot_counts.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <charconv>
#include <set>

#include "punctual/core/boot_margin.hpp"
#include "punctual/host/boot_counter_file.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/provisioning/outside_records.hpp"

namespace punctual::live {
namespace {

/// More counts than a node can use between two looks of the watch. Each that is skipped costs an assumed miss.
constexpr std::uint64_t unseen_counts = 4;

struct BootCounts {
    static constexpr std::string_view heading = "punctual boot counts 1\n";
    std::vector<std::uint64_t> by_address;
    static auto fields(auto& self) { return std::tie(self.by_address); }
};

/// When the file was last written, or put there. No program that copies files can set this time. 0 if it is absent.
std::pair<time_t, long> changed_at(const Path& file) {
    struct stat status {};
    std::ignore = stat(file.c_str(), &status);
    return {status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

void update_copy(const StateFolder& state, const std::vector<DeviceEntry>& nodes, const Path& copy,
                 const auto& update) {
    const BootCounts before = exists(copy) ? host::read_setup<BootCounts>(copy) : BootCounts{};
    BootCounts counts = before;
    const auto copied_at = changed_at(copy);
    bool any_is_newer = false;
    for (const DeviceEntry& node : nodes) {
        counts.by_address.resize(std::max<std::size_t>(counts.by_address.size(), number(node.address) + 1));
        const Path folder = node.role == Role::gateway ? state.gateway(node.name) : state.devices();
        const Path counter = host::boot_counter_path(folder, node.address);
        update(node, counter, counts.by_address[number(node.address)]);
        any_is_newer = any_is_newer || changed_at(counter) >= copied_at;
    }
    net::make_private_folder(copy.parent_path());
    if (any_is_newer || counts.by_address != before.by_address) net::write_private_file(copy, host::setup_text(counts));
}

/// `work` is given the copy, and a file that is there from a run's start until its orderly end. False if it has failed.
bool with_copy(const StateFolder& state, const std::vector<DeviceEntry>& nodes, bool tells_of_failure,
               const auto& work) {
    try {
        const auto copy = record_to_write(state, "boots", "");
        if (copy && !nodes.empty()) work(*copy, Path(*copy) += ".running");
        return true;
    } catch (const std::runtime_error& error) {
        if (tells_of_failure)
            host::log_line(
                fmt::format("no copy of the boot counts is kept outside the state folder: {}", error.what()));
        return false;
    }
}

/// With those that have a counter in the state folder, since `apply` may have added them.
std::vector<DeviceEntry> with_added(const StateFolder& state, std::vector<DeviceEntry> nodes) {
    std::set<Address> known;
    for (const DeviceEntry& node : nodes) known.insert(node.address);
    std::error_code absent;
    const auto add_from = [&](const Path& folder, Role role) {
        for (const Path& file : std::filesystem::directory_iterator(folder, absent)) {
            const std::string name = file.filename();
            std::uint16_t address = 0;
            std::from_chars(name.data(), name.data() + name.size(), address);
            if (file == host::boot_counter_path(folder, Address{address}) && known.insert(Address{address}).second)
                nodes.push_back({folder.filename(), Address{address}, role});
        }
    };
    add_from(state.devices(), Role::sensor);
    for (const Path& folder : std::filesystem::directory_iterator(state.gateways(), absent))
        add_from(folder, Role::gateway);
    return nodes;
}

void follow(const DeviceEntry& /*node*/, const Path& counter, std::uint64_t& known) {
    known = std::max(known, host::read_boot_count(counter));
}

}  // namespace

void advance_boot_counts(const StateFolder& state, const std::vector<DeviceEntry>& nodes) {
    with_copy(state, nodes, true, [&](const Path& copy, const Path& running) {
        const bool was_killed = exists(running);
        update_copy(state, nodes, copy, [&](const DeviceEntry& node, const Path& counter, std::uint64_t& known) {
            const std::uint64_t count = host::read_boot_count(counter);
            // A gateway with a count and a blank disk takes its store for lost.
            const bool may_have_run = node.role != Role::gateway || count > 0;
            if (count < known) {
                host::BootCounterFile(counter).write(known + boot_margin);
            } else if (was_killed && may_have_run && (count == 0 || changed_at(counter) >= changed_at(copy))) {
                host::BootCounterFile(counter).write(count + unseen_counts);
            }
            follow(node, counter, known);
        });
        net::write_private_file(running, "");
    });
}

void note_boot_counts(const StateFolder& state, const std::vector<DeviceEntry>& nodes) {
    with_copy(state, nodes, true, [&](const Path& copy, const Path& running) {
        update_copy(state, with_added(state, nodes), copy, follow);
        remove(running);
    });
}

bool follow_boot_counts(const StateFolder& state, const std::vector<DeviceEntry>& nodes, bool tells_of_failure) {
    return with_copy(state, nodes, tells_of_failure, [&](const Path& copy, const Path& /*running*/) {
        update_copy(state, with_added(state, nodes), copy, follow);
    });
}

}  // namespace punctual::live
