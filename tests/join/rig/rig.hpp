#pragma once

#include <functional>
#include <map>
#include <set>

#include "join/rig/fake_runner.hpp"
#include "punctual/air/air.hpp"
#include "punctual/core/random.hpp"
#include "punctual/mesh/join/joining.hpp"
#include "support/first_seed.hpp"

namespace punctual::mesh {

inline constexpr Key rig_join_key{1, 2, 3};

/// A plant whose nodes run only `Joining`, on the real air, with a wire between its gateways. A node's address is its
/// place in the plant.
class Rig final : private AirListener {
public:
    struct Node final : JoiningListener {
        Node(Rig& owner, std::size_t node);
        void on_parcel_arrived(Instant now, const Parcel& parcel) override;
        void send_to_peer(Address gateway, ByteView bytes) override;

        Rig& rig;
        std::size_t place;
        FakeRunner runner;
        SharedRadios radios;
        Joining joining;
        TrueTime wakes_at = end_of_time;
        Duration wire_backlog{};  ///< Holds up all that it sends to its peers.
    };
    struct Arrival {
        std::size_t at = 0;
        Duration time{};
        Parcel parcel;
    };

    /// Every node has power from time 0.
    explicit Rig(Plant given, std::uint64_t seed = first_seed());

    void run_for(Duration duration);
    /// How long it took, or `limit` if it did not come true.
    Duration run_until(const std::function<bool()>& condition, Duration limit);
    /// Runs until every node is surveyed, and gives them plans. Returns their tree.
    std::vector<std::size_t> settle();
    [[nodiscard]] Duration now() const { return air.now().time_since_epoch(); }
    [[nodiscard]] Instant local(std::size_t node) const { return air.clock(node).local(air.now()); }

    void power_off(std::size_t node);
    void power_on(std::size_t node);
    /// As in a planned restart: the new start takes over the radios, and what the old one has saved.
    bool hand_over(std::size_t gateway);
    /// Cuts the wire between these gateways and the rest. An empty set heals it.
    void partition(const std::set<std::size_t>& side);
    void send(std::size_t node, const Parcel& parcel);
    /// As if its radio had just received it.
    void inject(std::size_t node, Reception reception);
    /// Calls `run`, as an owner does after it has used a node's `Joining`.
    void touch(std::size_t node);

    /// Gives each node that has the time a plan with this hop key, along the tree of its survey's best links.
    void give_plans(const Key& hop_key = {7});
    /// Each device's first link that leads to a gateway without a loop, or itself if it has none.
    [[nodiscard]] std::vector<std::size_t> tree() const;
    [[nodiscard]] static Parcel parcel_down(std::size_t device, const std::vector<std::size_t>& tree,
                                            std::size_t& gateway);

    [[nodiscard]] bool is_gateway(std::size_t node) const;
    [[nodiscard]] std::size_t size() const { return nodes.size(); }
    [[nodiscard]] std::optional<Epoch> epoch(std::size_t node) const;
    /// Whether every node that has power is of the same epoch.
    [[nodiscard]] bool shares_one_time() const;
    [[nodiscard]] bool all_surveyed() const;
    /// Both must have the time.
    [[nodiscard]] Duration clock_gap(std::size_t one, std::size_t other) const;
    /// Between any node and its parent in `tree`, and between any two gateways.
    [[nodiscard]] Duration widest_clock_gap(const std::vector<std::size_t>& tree) const;

    const Plant plant;
    Air air;
    std::vector<std::unique_ptr<Node>> nodes;  ///< Null without power.
    std::vector<Arrival> arrivals;
    std::uint64_t device_wakeups = 0;  ///< For any reason.
    /// Sees each frame that a node is about to be given.
    std::function<void(std::size_t node, const Reception& reception)> on_heard;

private:
    void on_frame(TrueTime now, RadioPlace place, const Reception& reception) override;
    void on_transmit_done(TrueTime now, RadioPlace place, const TransmitResult& result) override;
    void on_energy(TrueTime now, RadioPlace place, Channel channel, float dbm) override;
    void start(std::size_t node);
    void go_on_air(std::size_t gateway);
    void relink();

    Random random_;
    std::vector<Address> gateways_;
    std::set<std::pair<TrueTime, std::size_t>> timers_;
    std::multimap<TrueTime, std::function<void()>> wire_;
    std::set<std::size_t> side_;
    /// The links that are up, from each end, with a number for each connection and its last delivery.
    std::map<std::pair<std::size_t, std::size_t>, std::pair<std::uint64_t, TrueTime>> links_;
    std::uint64_t connections_ = 0;
};

/// `gateways` come first. There is no shadowing, so the positions say who hears whom: well at 20 m, and not at 70.
Plant plant_of(const std::vector<Position>& gateways, const std::vector<Position>& devices);
/// A line of devices 20 m apart, from gateways that stand together at its start.
Plant chain(std::size_t devices, std::size_t gateways = 1);
/// A square of devices 12 m apart, with gateways along its diagonal.
Plant grid(std::size_t side, std::size_t gateways = 1);

}  // namespace punctual::mesh
