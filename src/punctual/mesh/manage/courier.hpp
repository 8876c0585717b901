#pragma once

#include <deque>
#include <map>

#include "punctual/core/fading_rate.hpp"
#include "punctual/core/random.hpp"
#include "punctual/mesh/manage/delivery_list.hpp"
#include "punctual/mesh/manage/surge.hpp"

namespace punctual::mesh {

/// Sends grants, and sends each device of this gateway's tree its parts of the plans until it has confirmed them.
class Courier {
public:
    Courier(const PlantView& view, Joining& joining, std::size_t radios, std::uint64_t random_seed);

    /// The plans have changed, or the gateways that are ready.
    void reconsider(Instant now);
    /// Call it whenever the device's `Holding` changes.
    void on_holding(Address device) { list_.on_holding(device); }
    /// It is alive and still lacks its part, so the next try need not wait long.
    void on_asked(Instant now, Address device);
    /// The gateway has received a data frame, or is to send a command. The more there are, the less air is left for
    /// plans.
    void on_traffic(Instant now, std::size_t body_bytes);
    /// These two are for `GatewayLoad`.
    [[nodiscard]] bool is_full(Instant now) const { return fullness(now) > 0.5; }
    [[nodiscard]] bool has_an_alarm(Instant now) const { return surge_.at(now) > 0.5; }
    void send_grant(Instant now, Address device, const Grant& grant);
    /// Does a bounded amount of work. Returns false if more is due at once.
    bool run(Instant now);
    [[nodiscard]] Instant next_wakeup() const;

private:
    using Need = DeliveryList::Need;
    using Delivery = DeliveryList::Delivery;
    using enum DeliveryList::Need;
    /// A part that has been sent, and is neither confirmed nor given up.
    struct Flight {
        Edition edition = 0;
        Address device{};
        std::size_t pieces = 0;
        Instant lost_at;
    };
    /// What goes through one of the gateway's neighbours.
    struct Branch {
        std::deque<Parcel> pieces;  ///< The rest of the part that is being sent.
        Need need = in_force;       ///< Of that part.
        std::vector<Flight> flights;
        /// How many pieces may be in flight. As TCP's window, it grows with each success and halves at a loss.
        std::size_t credit = 8;
        Instant rests_until = Instant::min();

        [[nodiscard]] Instant due_at(Need wanted, const std::set<Delivery>& queue) const;
    };

    /// Returns whether the list is up to date.
    bool list_deliveries(Instant now);
    [[nodiscard]] bool awaits_relay(Instant now, Address neighbour, Address device) const;
    void serve(Instant now, Address neighbour, Need need);
    void load(Instant now, Branch& branch, const Part& part, Need need, int tries);
    [[nodiscard]] std::optional<NodePlan> plan_of(Address node) const;
    [[nodiscard]] std::size_t content_room(Address device, const std::vector<Address>& way,
                                           std::size_t header_hops) const;
    bool has_credit(Instant now, Branch& branch) const;
    Few<Opening, most_openings> choose_openings(Address device, const std::vector<Address>& way);
    [[nodiscard]] bool is_settled(Instant now, Address device) const;
    std::vector<Address> choose_way(Instant now, const Part& part, int tries);
    [[nodiscard]] std::optional<Address> live_parent(Instant now, Address node, std::optional<Address> parent) const;
    [[nodiscard]] std::vector<Address> way_by_bypasses(Instant now, Address device, Edition edition) const;
    /// From 0 in light traffic to 1.
    [[nodiscard]] double fullness(Instant now) const;
    [[nodiscard]] bool has_hop_key(Address device) const;
    [[nodiscard]] Parcel seal(Instant now, Address device, const std::vector<Address>& way, const ParcelKey& key,
                              const ToDevice& contents) const;

    const PlantView& view_;
    Joining& joining_;
    std::size_t radios_;
    Timing timing_;
    Random random_;
    FadingRate traffic_;  ///< How many radios' time it takes.
    Surge surge_;
    Edition surge_edition_ = 0;
    DeliveryList list_;
    bool is_listing_ = false;
    std::map<Address, Branch> branches_;
    /// The neighbour through which a device was last tried in place of its parent. Those behind it go that way too.
    std::map<Address, Address> bypasses_;
    Instant list_at_ = never;
    Instant due_at_ = never;
    Instant rests_until_ = Instant::min();
};

}  // namespace punctual::mesh
