#pragma once

#include "punctual/mesh/link/objections.hpp"
#include "punctual/mesh/old/admission/grant_carrier.hpp"
#include "punctual/mesh/old/evidence/prober.hpp"
#include "punctual/mesh/old/forwarder.hpp"
#include "punctual/mesh/old/graph/census.hpp"
#include "punctual/mesh/old/link/acknowledgements.hpp"
#include "punctual/mesh/old/link/noise_floor.hpp"

namespace punctual::mesh::old {

/// What devices and gateways share. It passes radio events to the topology and the forwarder, and shares the radios
/// between the one's chores and the other's messages.
///
/// Its owner passes events in, and then calls `run`.
class Station {
public:
    enum class Role : std::uint8_t { device, root };

    /// False if the flow is not this device's.
    using TakeGrant = std::function<bool(Instant now, const Grant& grant)>;

    Station(Instant now, const StationConfig& config, Role role, const DeviceKeys& keys,
            const std::vector<Radio*>& radios, Blocks& blocks, DropSink& drops, Forwarder::Deliver deliver,
            TakeGrant take_grant = {});

    void on_frame(Instant now, std::size_t radio, const Reception& reception);
    void on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result);
    void on_energy(Instant now, Channel channel, float dbm);
    void on_window_failed(const WindowFailure& failure) {
        if (backbone_ && failure.cause == WindowFailure::Cause::too_late) backbone_->lateness().on_missed_order();
    }
    /// While it is off the air, it starts nothing and takes no frame. It begins on it.
    void set_on_air(Instant now, bool on_air);
    /// At a gateway, from hearing a reading until the controller has it.
    void set_wired_time(Moments time) {
        if (backbone_) backbone_->set_wired_time(time);
    }
    /// Lets a gateway take merged tags.
    void use(Objections& objections);
    void use(Census& census) { census_ = &census; }
    /// Starts whatever is due.
    void run(Instant now);
    [[nodiscard]] Instant next_wakeup() const { return wakeup_; }

    Forwarder& forwarder() { return forwarder_; }
    Topology& topology() { return topology_; }
    GrantCarrier& grants() { return grants_; }
    FrameGuard& guard() { return guard_; }
    [[gnu::always_inline]] void prefetch_tables() {
        forwarder_.prefetch_tables();
        radios_.prefetch_tables();
        guard_.prefetch_tables();
        prefetch_bytes(std::as_bytes(topology_.neighbours().all()));
    }
    [[nodiscard]] const HopWatch& watch() const { return watch_; }

private:
    [[nodiscard]] Instant measuring_due() const { return std::min(next_survey_, topology_.watch_due()); }
    [[nodiscard]] Instant chore_due(Instant now) const;
    /// When a chore that is due could begin without crossing an appointment.
    [[nodiscard]] Instant chore_opening(Instant now) const;
    bool send_chore(Instant now);
    void keep_appointment(Instant now);
    Channel channel_for(Instant now, const Neighbour& to, Packet& packet) const;
    bool send_errand(Instant now);
    void send_grants(Instant now);
    void on_grant(Instant now, const Grant& grant);
    void on_damaged(Instant now, const Reception& reception, const Packet& packet);
    /// To a node whose life this one may not know.
    void send_back(Instant now, Address address, Channel channel, Packet& packet);
    void advertise(Instant now, bool new_second);
    void load_acks(Instant now, bool changed);

    Random random_;
    FrameGuard guard_;
    Radios radios_;
    std::unique_ptr<Router> router_;
    Topology topology_;
    HopWatch watch_;
    Prober prober_{watch_, topology_, radios_};
    Forwarder forwarder_;
    std::optional<Backbone> backbone_;
    GrantCarrier grants_;
    TakeGrant take_grant_;
    Census* census_ = nullptr;
    RepeatRequests requests_;
    ChannelSet band_;
    Acknowledgements acknowledgements_;
    Objections* objections_ = nullptr;
    bool addresses_one_ = false;  ///< Without a backbone: some radio is loaded with an objection or a grant.
    Instant next_second_;
    Instant next_survey_;
    Instant wakeup_;
    bool on_air_ = true;
    bool measuring_ = false;
    bool watching_ = false;  ///< That measurement is for the topology's watch.
    NoiseFloor noise_;
};

}  // namespace punctual::mesh::old
