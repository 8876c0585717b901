#pragma once

#include <fmt/core.h>

#include <algorithm>

#include "punctual/sim/addressees.hpp"
#include "watcher.hpp"

namespace punctual::time_spent {

/// Adds up how long each node's radios send and receive in the scored seconds. In the rest they listen in vain.
class RadioUse final : public Watcher {
public:
    RadioUse(const Plant& plant, Span scored)
        : Watcher(plant), plant_(plant), scored_(scored), nodes_(plant.directory.devices.size()) {}

    void print() const {
        std::vector<Use> devices, gateways;
        for (const DeviceEntry& entry : plant_.directory.devices)
            (entry.role == Role::gateway ? gateways : devices).push_back(nodes_[number(entry.address)]);
        fmt::print("| radios, by use | sending | sending in vain | receiving | waiting |\n|---|---|---|---|---|\n");
        print_ranks("device", devices, 1);
        print_ranks("gateway", gateways, static_cast<double>(plant_.radio.gateway_radios));
    }

private:
    struct Use {
        Duration sending{}, failing{}, receiving{};

        [[nodiscard]] Duration total() const { return sending + failing + receiving; }
    };

    void on_try(const Try& attempt) override {
        if (!scored_.holds(attempt.air.from)) return;
        Use& sender = nodes_[attempt.sender.device];
        const bool has_failed = !attempt.is_acknowledged && attempt.destination != broadcast;
        (has_failed ? sender.failing : sender.sending) += attempt.air.length();
        if (attempt.is_acknowledged)
            nodes_.at(number(addressees_.node_of(attempt.destination))).receiving += attempt.air.length();
    }

    void print_ranks(std::string_view kind, std::vector<Use>& uses, double radios) const {
        std::ranges::sort(uses, {}, &Use::total);
        const auto percent = [&](Duration time) {
            return 100 * to_seconds(time) / to_seconds(scored_.length()) / radios;
        };
        for (const auto& [rank, share] : {std::pair{"median", 0.5}, {"90%", 0.9}, {"99%", 0.99}, {"busiest", 1.0}}) {
            if (share > 0.5 && share < 1 && uses.size() < 100) continue;
            const Use& use = uses[static_cast<std::size_t>(share * static_cast<double>(uses.size() - 1))];
            fmt::print("| {}, {} | {:.1f}% | {:.1f}% | {:.1f}% | {:.1f}% |\n", kind, rank, percent(use.sending),
                       percent(use.failing), percent(use.receiving), 100 - percent(use.total()));
        }
    }

    const Plant& plant_;
    Span scored_;
    sim::Addressees addressees_{plant_.directory};
    std::vector<Use> nodes_;
};

}  // namespace punctual::time_spent
