#include "punctual/live/provisioning/boot_counts.hpp"

#include <fmt/format.h>

#include "punctual/core/boot_margin.hpp"
#include "punctual/host/boot_counter_file.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/host/setup_file.hpp"

namespace punctual::live {
namespace {

struct BootCounts {
    static constexpr std::string_view heading = "punctual boot counts 1\n";
    std::vector<std::uint64_t> by_address;
    static auto fields(auto& self) { return std::tie(self.by_address); }
};

void update_copy(const StateFolder& state, const std::vector<DeviceEntry>& nodes, const auto& update) {
    const auto copy = outside_copy(state, "boots", "");
    if (!copy || nodes.empty()) return;
    try {
        BootCounts counts = std::filesystem::exists(*copy) ? host::read_setup<BootCounts>(*copy) : BootCounts{};
        for (const DeviceEntry& node : nodes) {
            counts.by_address.resize(std::max<std::size_t>(counts.by_address.size(), number(node.address) + 1));
            const Path folder = node.role == Role::gateway ? state.gateway(node.name) : state.devices();
            update(node, host::boot_counter_path(folder, node.address), counts.by_address[number(node.address)]);
        }
        net::make_private_folder(copy->parent_path());
        net::write_private_file(*copy, host::setup_text(counts));
    } catch (const std::runtime_error& error) {
        host::log_line(fmt::format("no copy of the boot counts is kept outside the state folder: {}", error.what()));
    }
}

}  // namespace

void advance_boot_counts(const StateFolder& state, const std::vector<DeviceEntry>& nodes) {
    update_copy(state, nodes, [](const DeviceEntry& node, const Path& counter, std::uint64_t& known) {
        if (host::read_boot_count(counter) < known) host::BootCounterFile(counter).write(known + boot_margin);
        // This run may be killed. A gateway whose counter is raised doubts its disk, so that takes more than a guess.
        known = host::read_boot_count(counter) + (node.role == Role::gateway ? 0 : 1);
    });
}

void note_boot_counts(const StateFolder& state, const std::vector<DeviceEntry>& nodes) {
    update_copy(state, nodes, [](const DeviceEntry& /*node*/, const Path& counter, std::uint64_t& known) {
        known = host::read_boot_count(counter);
    });
}

}  // namespace punctual::live
