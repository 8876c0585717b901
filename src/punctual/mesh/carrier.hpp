#pragma once

#include <memory>
#include <optional>

#include "punctual/core/drops.hpp"
#include "punctual/core/evidence.hpp"
#include "punctual/core/grant.hpp"
#include "punctual/core/hot_memory.hpp"
#include "punctual/core/plant_keys.hpp"
#include "punctual/mesh/forward/rank.hpp"
#include "punctual/mesh/frame/occasions.hpp"
#include "punctual/mesh/link/blocks.hpp"

namespace punctual::mesh {

/// How a device's flow is sending just now.
struct Offered {
    Duration pace{};       ///< The time between its messages.
    bool spare = false;    ///< It is neither promised nor on trial, and may use only air that no other flow needs.
    bool heavy = false;    ///< It takes more than `most_for_a_trial` of a radio's time.
    bool thinned = false;  ///< Most of its messages are being dropped, so no air should be kept for its whole pace.
    std::optional<FlowRank> rank;  ///< Of its messages, if that is not an admitted flow's.
};

/// What a carrier tells its device, from within `on_frame` and `on_transmit_done` only. These don't call back.
class CarrierListener {
public:
    virtual ~CarrierListener() = default;
    /// A command for one of the device's open flows, still enciphered. Copies and forgeries do no harm.
    virtual void on_command(Instant now, const Message& command) = 0;
    /// False if the device has never opened the flow.
    virtual bool on_grant(Instant now, const Grant& grant) = 0;
    /// A gateway has sealed something with the `sealing` one of the device's keys.
    virtual void on_own_key_used(Instant /*now*/) {}
};

/// Takes a device's messages to a gateway, brings its commands and grants, and relays those of others.
///
/// The ends of the flows number, encipher and check each message, so a carrier may lose, repeat and reorder them. It
/// owes them one thing: at each hop it takes off `Message::expires` no less than the time that has passed. It may
/// also set `weak_hop`, `merged`, and turn an expired `vital_reading` into a `late_reading`. It reports each reading,
/// receipt or command that it gives up to the `DropSink`.
///
/// The device passes an event in, runs its ends, which may submit messages, and then calls `on_wakeup`, whether or not
/// that is due. So a carrier can leave all sending to `on_wakeup`. Only `on_window_failed` is not followed by it.
/// `next_wakeup` is asked after each, and should be later than `now`. Every `radio` argument is 0.
class Carrier : public RadioHost {
public:
    /// A flow of this device has been opened or changed, or else closed. Messages already submitted still go.
    virtual void set_flow(Instant now, const FlowSpec& flow, bool open) = 0;
    /// The device's own, in place of `DeviceKeys::device`.
    virtual void set_keys(const KeyPair& /*keys*/) {}
    /// Sends the gateways something that is sealed with the device's key. It may be lost.
    virtual void show_key(Instant /*now*/) {}
    /// What the seals of proofs and commands are tied to just now.
    [[nodiscard]] virtual Occasions occasions() const { return {}; }
    /// A reading, receipt or proof that starts here. There may be no way for it yet.
    virtual void submit(Instant now, const Message& message) = 0;
    /// The way up for a flow, or nothing while there is none: the flow then sends no reports or heartbeats, and asks
    /// again every 200 ms. A sensor asks with its readings, but no more than every 100 ms. Unless the verdict is
    /// `fits`, its readings go as spare ones, and with `shed` not at all. `over_rate` is not the carrier's to give.
    /// A valve asks for its receipts with each command, as a flow upwards of priority 0, and ignores the verdict.
    virtual std::optional<PathReport> assess(Instant now, const FlowSpec& flow, const Offered& offered) = 0;

    /// Whether this node's own hop upwards has gone bad. It is asked after every event, so keep it cheap. Once it
    /// turns true, admitted sensors with a deadline up to `eight_tries` report at once.
    [[nodiscard]] virtual bool warns_of_way_up(Instant now) const = 0;
    /// Whether the way up may well fail for a second, and has room for more proofs of life. Heartbeats then come
    /// sooner.
    [[nodiscard]] virtual bool is_shaky(Instant now) const = 0;
    /// Whether air is short. A valve then bundles its receipts. Routine reports wait.
    [[nodiscard]] virtual bool is_crowded() const = 0;
    /// Whether a message of this flow has been waiting here since before then. A valve then repeats no receipts.
    [[nodiscard]] virtual bool has_waiting(FlowId flow, Instant since) const = 0;
    /// The messages that it holds. Never more than `Hardware::queue_messages`.
    [[nodiscard]] virtual std::size_t queued() const = 0;

    /// For a host that runs very many devices.
    virtual void list_hot_memory(HotMemory& /*hot*/) const {}
};

/// What a device gives its carrier. It must copy what it needs of `config` and `keys`; the rest outlives it.
struct CarrierPorts {
    const StationConfig& config;
    const DeviceKeys& keys;
    Radio& radio;
    /// Already at this start's first block. The ends' serials run through the same blocks.
    Blocks& blocks;
    CarrierListener& listener;
    DropSink& drops;
};

/// The planned mesh's carrier, which is on the air from `now`. A test program may link one of its own.
std::unique_ptr<Carrier> make_carrier(Instant now, const CarrierPorts& ports);

}  // namespace punctual::mesh
