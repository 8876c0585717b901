#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "punctual/mesh/ends/node_keys.hpp"
#include "punctual/mesh/frame/occasions.hpp"
#include "punctual/mesh/link/blocks.hpp"
#include "punctual/mesh/link/objections.hpp"
#include "punctual/mesh/root.hpp"

namespace punctual::mesh {

/// What a root carrier can tell and ask its gateway. None of it may be called from the carrier's constructor.
class RootCarrierHost {
public:
    virtual ~RootCarrierHost() = default;

    /// A reading, receipt or proof has reached this gateway, with its own tag. Copies and forgeries do no harm. Call it
    /// only from `on_frame`. It may call back `carry`, and nothing else.
    virtual void on_message(Instant now, const Message& message) = 0;
    /// As `RootListener::on_route_down`. Call it only from `report_ways_down`.
    virtual void on_route_down(Instant now, FlowId flow, const std::optional<PathReport>& path, Duration cost) = 0;

    // The rest may be called at any time, and never calls back at once.

    /// Null unless the directory lists it. Good until the next `set_directory`.
    [[nodiscard]] virtual const FlowSpec* find_flow(FlowId flow) = 0;
    /// The ends encipher messages with a device's key, so derive another from it for any other use.
    [[nodiscard]] virtual NodeKeys& keys() = 0;

    /// Sends up to `most_peer_bytes` to another gateway's carrier, at once. They arrive whole, once and in order,
    /// unless the link goes down, which both ends are then told. While it is down they are dropped.
    /// The link also carries readings on their way to a second disk, and these wait behind a large message.
    virtual void send_to_peer(Address gateway, ByteView bytes) = 0;
    /// Tells the other gateways each flow's latest serial. One that has restarted knows only their blocks, and would
    /// refuse brief readings.
    virtual void share_serials() {}
    /// As in `RootListener`.
    virtual void store_page(std::uint16_t /*page*/, ByteView /*bytes*/) {}
    /// Runs `job` off the data path, after this gateway's earlier jobs, and then `done` as an event of its own, which
    /// `on_wakeup` follows. Neither may happen if the gateway stops. Let the two share their result by a `shared_ptr`.
    /// A `restart` waits for the job that is running, so keep each to seconds.
    virtual void compute(Job job, std::function<void(Instant now)> done) = 0;
};

/// A gateway's side of what `Carrier` is to a device, under the same terms.
///
/// After a radio's event or a wake-up, the root calls `report_ways_down` and then `on_wakeup`, whether or not they are
/// due. After `submit`, `set_serving`, news of a peer or a job's end, it calls only `on_wakeup`. After the rest it
/// calls neither, so a carrier that wants to act on them must bring `next_wakeup` forward.
class RootCarrier : public RadioHost {
public:
    /// Comes before `go_on_air`, and again after each change. `find_flow` and `keys` already follow it.
    virtual void set_directory(const Directory& directory) = 0;
    /// The `PlantKeys::hop_renewals` of the hop key in force. Nothing if that can't be changed.
    [[nodiscard]] virtual std::optional<std::uint32_t> hop_renewals() const { return std::nullopt; }
    /// As in `Root`.
    virtual void on_stored_page(ByteView /*bytes*/) {}
    /// Before this it must neither send nor take a frame. With `new_life`, the boot counter was found to have gone
    /// back and `Blocks::first` has moved up: no counter may go on from the block that it began in.
    virtual void go_on_air(Instant now, bool new_life) = 0;
    /// As in `Root`.
    virtual void set_serving(Instant now, bool serving) = 0;
    /// As in `Root`.
    [[nodiscard]] virtual bool cell_is_stranded(Instant since) const = 0;
    /// As in `Root`.
    [[nodiscard]] virtual wire::LinkPage links(Instant /*now*/, const wire::LinksWanted& /*wanted*/) const {
        return {};
    }
    [[nodiscard]] virtual Coverage coverage(Instant /*now*/) const { return {}; }
    /// What a reading's bound must allow for beyond this gateway.
    virtual void set_wired_time(const WiredTime& time) = 0;
    /// The controller's latest word on a flow, in either direction. This is only news: `carry` says when to send it.
    virtual void set_grant(const Grant& grant) = 0;

    /// What the seals of proofs and commands are tied to just now.
    [[nodiscard]] virtual Occasions occasions() const { return {}; }
    /// A command of a listed flow. There may be no way for it.
    virtual void submit(Instant now, const Message& command) = 0;
    /// Takes a grant to the device from which a message of its flow has just come, which may not be listed. It should
    /// be there within a second. It may be lost, since the root repeats it until the device has confirmed it.
    virtual void carry(Instant now, const Grant& grant) = 0;
    /// A genuine message of the device has just come.
    virtual void on_sign_of_life(Address /*device*/) {}
    /// Whether it holds no command.
    [[nodiscard]] virtual bool idle() const = 0;
    virtual void begin_parting(Instant now) = 0;
    /// These two are as in `Root`.
    virtual void hand_over(Instant /*now*/) {}
    [[nodiscard]] virtual bool has_handed_over(Instant /*now*/) const { return true; }
    /// Calls `on_route_down` for each valve for which that is due. `next_wakeup` must allow for it.
    virtual void report_ways_down(Instant now) = 0;

    /// What the next start needs in order to carry on as if this one had never stopped. Leave out every counter: those
    /// go on from `Blocks`, as after any start. `since` is as in `Root::place`.
    [[nodiscard]] virtual std::vector<std::uint8_t> save(Instant since) const = 0;
    /// Comes before any event, within seconds of `save` and on the same clock. The bytes may be those of another
    /// release, so begin them with a name and version. False if they are of no use: nothing has changed.
    virtual bool resume(Instant now, ByteView saved) = 0;

    /// The link to another gateway is up, or down. The two alternate, and every link starts down. A peer may have
    /// restarted in between, and need not be on the air.
    virtual void on_peer_link(Instant /*now*/, Address /*gateway*/, bool /*up*/) {}
    /// What that gateway's carrier gave `send_to_peer`. It may be of another release.
    virtual void on_peer(Instant /*now*/, Address /*gateway*/, ByteView /*bytes*/) {}
};

/// What a root gives its carrier. It must copy what it needs of `config`, `keys` and the list of `radios`; the rest
/// outlives it.
struct RootCarrierPorts {
    const StationConfig& config;
    const DeviceKeys& keys;  ///< The gateway's own.
    const std::vector<Radio*>& radios;
    Blocks& blocks;
    RootCarrierHost& host;
    TagJudge& tags;  ///< For `Objections`.
    DropSink& drops;
};

/// As `make_carrier`.
std::unique_ptr<RootCarrier> make_root_carrier(Instant now, const RootCarrierPorts& ports);

}  // namespace punctual::mesh
