#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "punctual/mesh/manage/parcel_contents.hpp"

namespace punctual::mesh {

/// The devices that are likely to be dead: a neighbour has lost them, and they have sent no report since.
class Silences {
public:
    void on_report(Instant now, Address node, const DeviceReport& report) {
        using enum DeviceReport::Purpose;
        // A device whose first word is a confirmation may have lost only one link.
        if (const auto loss = lost_.extract(node);
            loss && now >= loss.mapped().at + time_to_restart && report.purpose != confirm)
            returned_at_[node] = now + time_to_mend;
        const bool complains =
            report.purpose == ask || report.purpose == plea || std::ranges::any_of(report.losses, &LinkLoss::is_used);
        complains ? void(complaining_.insert(node)) : void(complaining_.erase(node));
        if (report.purpose != news) return;
        std::erase_if(lost_, [&](const auto& entry) {
            return entry.second.by == node && std::ranges::count(report.losses, entry.first, &LinkLoss::neighbour) == 0;
        });
        for (const LinkLoss& loss : report.losses) {
            if (loss.is_used) lost_.try_emplace(loss.neighbour, Loss{node, now});
        }
    }

    [[nodiscard]] bool contains(Instant now, Address device) const {
        const auto loss = lost_.find(device);
        // One that was complaining is more likely to be jammed or cut off, and needs the next plan most.
        return loss != lost_.end() && now >= loss->second.at + time_to_restart && !complaining_.contains(device);
    }
    /// Whether a device that was lost for long has come back since then. That includes the time for its
    /// neighbours to find their links mended.
    [[nodiscard]] bool has_returned(Instant now, Address device, Instant since) const {
        const auto returned = returned_at_.find(device);
        return returned != returned_at_.end() && returned->second > since && returned->second <= now;
    }
    /// How many nodes last reported that they have no plan, or have lost one of its links.
    [[nodiscard]] std::size_t complaints() const { return complaining_.size(); }

private:
    struct Loss {
        Address by{};
        Instant at;
    };
    static constexpr Duration time_to_restart = 5s;
    static constexpr Duration time_to_mend = 3s;

    std::map<Address, Loss> lost_;
    std::map<Address, Instant> returned_at_;
    std::set<Address> complaining_;
};

}  // namespace punctual::mesh
