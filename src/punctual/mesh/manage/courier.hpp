#pragma once

#include <map>
#include <set>

#include "punctual/core/random.hpp"
#include "punctual/mesh/manage/plant_view.hpp"

namespace punctual::mesh {

/// Sends grants, and sends each device of this gateway's tree its part of the plan until it has confirmed it.
class Courier {
public:
    Courier(const PlantView& view, Joining& joining, std::size_t radios, std::uint64_t random_seed);

    /// How long before they start these parts should be issued, for nearly all to have arrived.
    static Duration lead_time(const PlanUpdate& update, const Timing& timing);

    /// The device has a new part, or has lost the one that it had.
    void on_wanted(Instant now, Address device);
    /// It is alive and still lacks its part, so the next try need not wait long.
    void on_asked(Instant now, Address device);
    void send_grant(Instant now, Address device, const Grant& grant);
    void run(Instant now);
    [[nodiscard]] Instant next_wakeup() const;

private:
    struct Delivery {
        Instant due;
        std::size_t depth = 0;  ///< Relays go first, since a plan is of no use to a device before its parent has one.
        Address device{};

        auto operator<=>(const Delivery&) const = default;
    };
    struct Progress {
        Delivery next;
        int tries = 0;
    };

    /// Returns how many parcels that took.
    std::size_t deliver(Instant now, const Part& part, int tries);
    std::vector<Address> choose_way(Instant now, Address device, int tries);
    [[nodiscard]] std::vector<Address> planned_way(Address device) const;
    [[nodiscard]] std::vector<Address> way_in_force(Instant now, Address device) const;
    [[nodiscard]] bool starts_here(const std::vector<Address>& way) const;
    void send(Instant now, Address device, const std::vector<Address>& way, const ParcelKey& key,
              const ToDevice& contents);

    const PlantView& view_;
    Joining& joining_;
    std::size_t radios_;
    Random random_;
    std::set<Delivery> queue_;
    std::map<Address, Progress> progress_;
    /// The neighbour through which a device was last tried in place of its parent. Those behind it go that way too.
    std::map<Address, Address> bypasses_;
    Instant rests_until_ = Instant::min();
};

}  // namespace punctual::mesh
