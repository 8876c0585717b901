#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <map>

#include "punctual/air/air.hpp"
#include "punctual/core/random.hpp"
#include "punctual/mesh/forward/data_plane.hpp"

namespace punctual::mesh {

constexpr Address node(std::size_t index) { return static_cast<Address>(index); }

/// Builds a plan by hand. Node 0 is the gateway, and no two slots should overlap.
class Sketch {
public:
    explicit Sketch(std::size_t nodes, const Hardware& hardware = {});

    /// A device's first link up is to its parent.
    Link& link(std::size_t from, std::size_t to, Link::Use use);
    /// `onward` is in ticks, from the slot's end.
    void appoint(std::size_t child, std::size_t parent, Tick start, int onward, Tick length = 56);
    /// `onward` is in ticks, from the slot's start. `clear` is the length that preempts nothing.
    void window(std::size_t from, std::size_t to, Link::Use use, Tick start, int onward = 0, Tick clear = 40,
                std::uint8_t radio = 0);
    /// The flow's commands take this path.
    void route(FlowId flow, const std::vector<std::size_t>& path);

    Plan plan;

private:
    Timing timing_;
    std::vector<Channel> channels_;
};

/// Data planes on the real air, in one spot, with steady links. It gives each its network time.
class Rig final : private AirListener {
public:
    struct Terms {
        Duration deadline = 250ms;
        std::uint8_t q_class = 1;
        std::uint8_t priority = 2;
        Kind kind = Kind::reading;
    };
    struct Sent {
        FlowId flow{};
        TrueTime at;
        Duration deadline{};
        std::optional<TrueTime> arrived;
        int copies = 0;
        std::optional<Address> weak_hop;
    };
    class Node;

    Rig(std::size_t nodes, const std::function<void(RadioSettings&)>& adjust = {}, std::uint64_t seed = 1);
    ~Rig() override;

    /// It starts at the first cycle after `delay`.
    void adopt(const Plan& plan, Duration delay = {}, std::uint8_t key = 1);
    void adopt(const NodePlan& part, Duration delay = {}, std::uint8_t key = 1);
    /// Adopts it, and waits for the clocks to be exchanged.
    void start(const Plan& plan);
    void run_for(Duration time);

    /// A reading from a device, or a command from the gateway.
    void send(std::size_t from, FlowId flow, Terms terms);
    /// Calls `offer` at this pace for so long, and then lets the last messages arrive.
    void repeat(Duration pace, Duration time, const std::function<void()>& offer);
    /// Of the flow's messages that were sent from then on.
    [[nodiscard]] double on_time(FlowId flow, TrueTime since = {}) const;

    void power_off(std::size_t index);
    /// A fresh start, with no plan.
    void restart(std::size_t index);
    void set_paused(std::size_t index, bool paused);
    /// From now on.
    void schedule(Event event);

    /// The node runs after whatever is done to it.
    DataPlane& operator[](std::size_t index);
    [[nodiscard]] Instant now(std::size_t index) const { return air.clock(index).local(air.now()); }
    [[nodiscard]] int drops(std::size_t index, DropReason reason) const;
    [[nodiscard]] int wakeups(std::size_t index) const;
    [[nodiscard]] int frames_heard(std::size_t index) const;

    Plant plant;
    Air air;
    std::vector<Sent> sent;  ///< By serial.
    std::vector<std::pair<Address, Parcel>> parcels;
    std::vector<Parcel> returned;
    std::map<FlowId, FlowSpec> valves;
    std::map<FlowId, std::optional<PathReport>> ways_down;
    /// Every wake-up comes up to this late.
    Duration late_wakeups{};
    /// A gateway finds this flow's tags wrong.
    std::optional<FlowId> forged;

private:
    void on_frame(TrueTime time, RadioPlace place, const Reception& reception) override;
    void on_transmit_done(TrueTime time, RadioPlace place, const TransmitResult& result) override;
    void on_energy(TrueTime /*time*/, RadioPlace /*place*/, Channel /*channel*/, float /*dbm*/) override {}
    void run(std::size_t index);

    Random random_;
    std::vector<std::unique_ptr<Node>> nodes_;
};

}  // namespace punctual::mesh
