#include "punctual/host/bequest_file.hpp"

#include <fmt/core.h>

#include "punctual/host/boot_counter_file.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/net/machine_clock.hpp"

namespace punctual::host {
namespace {

struct StoredBequest {
    static constexpr std::string_view heading = "punctual unreported actions 1\n";

    std::string machine_start;
    net::MachineTime left_at;
    Buffer bequest;
    static auto fields(auto& self) { return std::tie(self.machine_start, self.left_at, self.bequest); }
};

}  // namespace

BequestFile::BequestFile(const std::filesystem::path& folder, Address device)
    : path_(absolute(folder / fmt::format("{}-stop.note", number(device)))) {}

BequestFile::Found BequestFile::take() const {
    std::optional<StoredBequest> stored;
    try {
        stored = read_setup<StoredBequest>(path_);
    } catch (const std::runtime_error&) {
        // Mostly there is none.
    }
    // A file that stayed would hide what later starts forget.
    std::error_code failure;
    if (!remove(path_, failure) || !stored || stored->machine_start != machine_start()) return {};
    return {std::move(stored->bequest), net::machine_now() - stored->left_at};
}

void BequestFile::leave(const Buffer& bequest) const {
    if (bequest.empty()) return;
    try {
        net::write_private_file(path_, setup_text(StoredBequest{machine_start(), net::machine_now(), bequest}),
                                net::Sync::no);
    } catch (const std::system_error& error) {
        log_line(fmt::format("this device can't keep its unreported fail-safe actions: {}", error.what()));
    }
}

}  // namespace punctual::host
