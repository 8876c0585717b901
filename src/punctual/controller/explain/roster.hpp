#pragma once

#include <optional>
#include <string>
#include <vector>

#include "punctual/controller/gateway_links.hpp"
#include "punctual/core/directory.hpp"
#include "punctual/core/evidence.hpp"

namespace punctual::control {

/// Each device's name, first hop and last sign of life: enough to trace many silent devices to one dead relay.
class Roster {
public:
    void set_directory(const Directory& directory);
    void heard(Address device, Instant at) { entry(device).heard = std::max(entry(device).heard, at); }
    void set_via(Address device, Address via);
    /// A client that is turned away gets no directory, so it has only the name that the gateway's link gave.
    void introduce(Address gateway, const std::string& name);
    /// The gateways' record of the counts may have gone back with the device's, so this keeps one of its own.
    void on_boot_report(Instant now, Address device, const BootReport& report, Instant sent_after);
    [[gnu::always_inline]] void prefetch(Address device) const {
        if (number(device) < entries_.size()) __builtin_prefetch(&entries_[number(device)]);
    }

    [[nodiscard]] std::ptrdiff_t gateways() const { return gateways_; }
    [[nodiscard]] std::string name(Address device) const;
    [[nodiscard]] std::uint32_t hardware(Address device) const;
    [[nodiscard]] std::optional<Address> via(Address device) const {
        const Entry* found = find(device);
        return found != nullptr ? found->via : std::nullopt;
    }
    /// What to set the device's boot counter to, if its last report showed that to have gone back.
    [[nodiscard]] std::optional<std::uint64_t> safe_boot_count(Address device) const {
        const Entry* found = find(device);
        return found != nullptr ? found->safe_boot_count : std::nullopt;
    }
    [[nodiscard]] bool is_repeater(Address device) const;
    /// The last silent device or gateway on the way up from a silent device. A repeater is never heard, so it is taken
    /// for silent when all that it carried is, and two of those fell silent together.
    [[nodiscard]] Address first_silent(Instant now, Address device, const GatewayLinks& gateways) const;
    /// The device's first hop, if that is a repeater through which nothing has been heard lately.
    [[nodiscard]] std::optional<Address> doubtful_repeater(Instant now, Address device) const;

private:
    struct Entry {
        Instant heard = long_ago;
        std::optional<Address> via;
        std::vector<Address> children;  ///< Whose first hop it is.
        std::optional<std::uint64_t> safe_boot_count;
        BootReport highest_boot;
        Instant highest_boot_at = long_ago;
        DeviceEntry listed;
    };

    Entry& entry(Address device);
    [[nodiscard]] Instant last_heard_through(const Entry& relay) const;
    [[nodiscard]] bool is_silent(Instant now, const Entry& relay) const;
    [[nodiscard]] const Entry* find(Address device) const;

    std::vector<Entry> entries_;  ///< By address.
    std::ptrdiff_t gateways_ = 0;
};

}  // namespace punctual::control
