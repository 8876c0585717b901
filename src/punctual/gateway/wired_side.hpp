#pragma once

#include <memory>

#include "punctual/gateway/company.hpp"
#include "punctual/gateway/config.hpp"
#include "punctual/gateway/counters.hpp"
#include "punctual/gateway/plant_clock.hpp"
#include "punctual/gateway/store.hpp"
#include "punctual/mesh/root.hpp"
#include "punctual/wire/replication.hpp"
#include "punctual/wire/wire.hpp"

namespace punctual {

/// What the wired side asks of the mesh. Each is the Root's call of the same name.
class MeshSide {
public:
    virtual ~MeshSide() = default;
    virtual void set_directory(const Directory& directory) = 0;
    [[nodiscard]] virtual std::uint64_t boot_count() const = 0;
    virtual void go_on_air(Instant now, std::uint64_t first_count) = 0;
    virtual void set_serving(Instant now, bool serving) = 0;
    [[nodiscard]] virtual bool cell_is_stranded(Instant since) const = 0;
    virtual void set_grant(const Grant& grant) = 0;
    virtual void set_wired_time(const std::optional<WiredTime>& time) = 0;
    virtual void learn_serial(FlowId flow, Serial serial) = 0;
    virtual void confirm(Instant /*now*/, const FailSafeEvidence& /*last*/, UtcTime /*date*/) {}
    virtual void send_command(Instant now, FlowId flow, Serial serial, const Payload& payload, Instant expires,
                              Handling handling) = 0;
    [[nodiscard]] virtual wire::LinkPage links(Instant /*now*/, const wire::LinksWanted& /*wanted*/) const {
        return {};
    }
    virtual void on_stored_page(ByteView /*bytes*/) {}
    [[nodiscard]] virtual Coverage coverage(Instant /*now*/) const { return {}; }
    virtual void on_peer_link(Instant /*now*/, Address /*gateway*/, bool /*up*/) {}
    virtual void on_peer(Instant /*now*/, Address /*gateway*/, ByteView /*bytes*/) {}
    virtual void set_keys(const PlantKeys& /*keys*/) {}
    [[nodiscard]] virtual std::optional<KeyProgress> key_progress() const { return std::nullopt; }
};

struct WiredPorts {
    MeshSide& mesh;
    Wire& wire;
    Store& store;
    const WallClock& wall_clock;
    DropSink& drops;
};

/// A gateway without its radios: replication, repair, history and the links to controllers.
/// What it is told as a RootListener is only gathered, and goes out at `next_wakeup`, which may be at once.
class WiredSide final : public RootListener, public WireHost, public StoreHost {
public:
    /// Gives the mesh its directory and the serials from the disk before it returns.
    WiredSide(Instant now, GatewayConfig config, const WiredPorts& ports);
    ~WiredSide() override;

    void on_arrival(Instant now, const Arrival& arrival) override;
    void on_bare_receipts(Instant now, const BareReceipts& bare) override;
    void on_proof(Instant now, const Proof& proof) override;
    void on_fail_safes(Instant now, const std::vector<FailSafeEvidence>& actions) override;
    void on_route_down(Instant now, FlowId flow, const std::optional<PathReport>& path, Duration cost) override;
    void on_serial_news(FlowId flow, Serial serial) override;
    void store_page(std::uint16_t page, ByteView bytes) override;
    /// This one goes at once.
    void send_to_peer(Address gateway, ByteView bytes) override;

    void on_link_up(Instant now, LinkId link, const Peer& peer) override;
    void on_link_message(Instant now, LinkId link, ByteView message) override;
    void on_link_down(Instant now, LinkId link) override;

    void on_written(Instant now, const std::optional<std::string>& error) override;
    void on_read(Instant now, const std::vector<StoreEntry>& entries) override;

    /// The link to its radios has gone or come back. They count as linked until this says otherwise.
    void on_radio_link(Instant now, bool up);
    /// Turns the clients of these names away for good, here and at every other gateway.
    void revoke(Instant now, const std::vector<std::string>& names);
    [[nodiscard]] wire::Revoked revoked() const;
    /// Adds what the driver has done or refused to the audit trail. Refusals are counted for each `who`.
    void record(Instant now, wire::AuditEvent event, const std::string& who, const std::string& detail);
    /// An unsure gateway serves no client until a peer that is sure, or an administrator, has named the revoked ones.
    void set_unsure(bool unsure);
    [[nodiscard]] bool is_unsure() const;
    /// The lists in its folder have changed.
    void follow(Instant now, const Directory& given);
    /// Tells it which keys and certificates its folder has. Returns what the folder should have.
    wire::Renewal follow(wire::FolderSecrets secrets);

    /// As in `Gateway`.
    void close_disk(Instant now, bool restarts = false);
    /// The commands that it has carried or been sent since then, and that may be on no disk.
    [[nodiscard]] std::vector<wire::CarriedCommand> unsaved_commands() const;
    /// Takes those of the last start.
    void keep_commands(Instant now, const std::vector<wire::CarriedCommand>& commands);
    [[nodiscard]] bool disk_closed() const;
    [[nodiscard]] bool drained() const;
    /// Whether its boot count has been confirmed.
    [[nodiscard]] bool on_air() const;
    [[nodiscard]] PlantClock::Reckoning plant_time() const;
    [[nodiscard]] Company company(Instant now) const;
    /// The last start has only just stopped, so its peers and clients are about to come back.
    void resume(Instant now, bool serving, PlantClock::Reckoning plant_time);
    /// The last start has itself started this one, so the disk can't have been put back in between.
    void take_over();

    void on_wakeup(Instant now);
    [[nodiscard]] Instant next_wakeup() const;

    [[nodiscard]] const GatewayCounters& counters() const;
    [[nodiscard]] const Directory& directory() const;

    struct Parts;

private:
    std::unique_ptr<Parts> parts_;
};

}  // namespace punctual
