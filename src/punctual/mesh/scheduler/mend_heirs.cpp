#include "punctual/mesh/scheduler/mend_heirs.hpp"

#include <algorithm>

namespace punctual::mesh::scheduler {
namespace {

/// Of the load that a relay takes in. With less lost, it keeps its appointments for the children that are left.
constexpr double least_lost_share = 0.75;
/// As `LinkQuality::appointment_failure`. A whole plan takes no poorer link for a load's sake either.
constexpr double most_inherited_failure = 0.3;

class HeirSearch {
public:
    HeirSearch(const Draft& draft, const RunningPlan& running, std::span<const double> bits)
        : model_(draft.model), running_(running), bits_(bits), children_(model_.size()) {
        for (const RadioIndex device : model_.all()) {
            if (const std::optional<RadioIndex> parent = running.parent(device)) children_[*parent].push_back(device);
        }
    }

    /// From the gateways outwards, since an heir's parent may be an heir too.
    Seats run() {
        std::vector<RadioIndex> relays;
        for (const RadioIndex radio : model_.all()) {
            if (model_[radio].gateway) std::ranges::copy(children_[radio], std::back_inserter(relays));
        }
        for (std::size_t next = 0; next < relays.size(); ++next) {
            const RadioIndex relay = relays[next];
            if (needs_heir(relay)) choose_heir(relay);
            std::ranges::copy(children_[relay], std::back_inserter(relays));
        }
        return seats_;
    }

private:
    [[nodiscard]] bool needs_heir(RadioIndex relay) const {
        double all = 0;
        double lost = 0;
        for (const RadioIndex child : children_[relay]) {
            all += bits_[child];
            if (is_lost(model_, child, relay)) lost += bits_[child];
        }
        return lost > least_lost_share * all && !running_.part(relay).links.front().appointments.empty();
    }

    /// From 1 for a link that never fails, to 0 for one that is not worth taking.
    [[nodiscard]] double worth(RadioIndex from, RadioIndex to) const {
        const std::optional<LinkQuality> quality = model_.quality(from, to);
        return quality && quality->appointment_failure <= most_inherited_failure ? 1 - quality->appointment_failure : 0;
    }

    /// The load that would get through.
    [[nodiscard]] double gain(RadioIndex heir, RadioIndex relay, RadioIndex parent) const {
        double bits = 0;
        for (const RadioIndex child : children_[relay]) bits += bits_[child] * (child == heir ? 1 : worth(child, heir));
        const std::vector<Appointment>& appointments = running_.part(relay).links.front().appointments;
        double way_up = 1;
        for (const Appointment& appointment : appointments)
            way_up = std::min(way_up, worth(heir, running_.radio(parent, appointment.far_radio)));
        // The heir's own load is new on the links above, unless it is one of the children.
        return bits * way_up * way_up - (running_.parent(heir) == relay ? 0 : bits_[heir]);
    }

    void choose_heir(RadioIndex relay) {
        const RadioIndex former = running_.parent(relay).value();
        const RadioIndex parent = heirs_.contains(former) ? heirs_.at(former) : former;
        std::optional<RadioIndex> heir;
        double most = 0;
        for (const RadioIndex leaf : model_.all()) {
            const bool is_free = running_.parent(leaf) && children_[leaf].empty() &&
                                 running_.part(leaf).routes.empty() &&
                                 (!seats_.contains(leaf) || seats_.at(leaf).times_of == leaf);
            const double bits = is_free ? gain(leaf, relay, parent) : 0;
            if (bits > most) std::tie(most, heir) = std::pair(bits, leaf);
        }
        if (!heir) return;
        heirs_[relay] = *heir;
        seats_[relay] = {&model_.path(relay, *heir) != &model_.silence() ? *heir : former};
        for (const RadioIndex child : children_[relay]) {
            if (!seats_.contains(child) && worth(child, *heir) > 0) seats_[child] = {heir, child};
        }
        seats_[*heir] = {parent, relay};
    }

    const LinkModel& model_;
    const RunningPlan& running_;
    std::span<const double> bits_;
    std::vector<std::vector<RadioIndex>> children_;
    std::map<RadioIndex, RadioIndex> heirs_;  ///< By relay.
    Seats seats_;
};

}  // namespace

Seats seat_heirs(const Draft& draft, const RunningPlan& running, std::span<const double> bits) {
    return HeirSearch(draft, running, bits).run();
}

}  // namespace punctual::mesh::scheduler
