#pragma once

#include <memory>
#include <vector>

#include "punctual/gateway/config.hpp"
#include "punctual/gateway/counters.hpp"
#include "punctual/gateway/store.hpp"
#include "punctual/gateway/worker.hpp"
#include "punctual/mesh/root.hpp"
#include "punctual/wire/codec.hpp"
#include "punctual/wire/wire.hpp"

namespace punctual {

/// All that a gateway can touch. Each must outlive it.
struct GatewayPorts {
    std::vector<Radio*> radios;
    BootCounter& boot_counter;
    Wire& wire;
    Store& store;
    Worker& worker;
    const WallClock& wall_clock;
    DropSink& drops;
};

/// A mesh root and a wired side, joined. A restart is a new Gateway with the same store and boot counter.
/// After every call the driver asks for `next_wakeup` again.
class Gateway final : public RadioHost, public WireHost, public StoreHost, public WorkerHost {
public:
    /// Sets the config's `address`, `boot_count` and `first_start` itself.
    Gateway(Instant now, GatewayConfig config, const RootConfig& root, const GatewayPorts& ports);
    ~Gateway() override;

    void on_frame(Instant now, std::size_t radio, const Reception& reception) override;
    void on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) override;
    void on_energy(Instant now, std::size_t radio, Channel channel, float dbm) override;
    void on_window_failed(Instant now, std::size_t radio, const WindowFailure& failure) override;

    void on_link_up(Instant now, LinkId link, const Peer& peer) override;
    void on_link_message(Instant now, LinkId link, ByteView message) override;
    void on_link_down(Instant now, LinkId link) override;

    void on_written(Instant now, const std::optional<std::string>& error) override;
    void on_read(Instant now, const std::vector<StoreEntry>& entries) override;

    void on_job_done(Instant now) override;

    void on_wakeup(Instant now) override;
    [[nodiscard]] Instant next_wakeup() const override;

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
    /// Takes the lists that have been put in its folder, or else shows `trouble`.
    void follow(Instant now, const Directory& given);
    wire::Renewal follow(wire::FolderSecrets secrets);
    [[nodiscard]] std::optional<KeyProgress> key_progress() const;

    // A planned stop takes these steps in order. It may be killed between any two, which is then an ordinary crash.

    /// As in `mesh::Root`. Only a gateway that is to stay away takes this step.
    void hand_over(Instant now);
    [[nodiscard]] bool has_handed_over(Instant now) const;
    /// Stores nothing more, and serves on with its peers' disks. Unless it `restarts`, it takes no more commands.
    void close_disk(Instant now, bool restarts);
    /// Whether the last write has been answered.
    [[nodiscard]] bool disk_closed() const;
    /// Whether this is a good moment to take its radios away: it holds no command.
    [[nodiscard]] bool radios_idle() const;
    /// Whether all that it has heard has gone to the clients.
    [[nodiscard]] bool drained() const;
    /// Its place in the mesh, for `resume`. It must have lost its radios for good by the time that the next start uses
    /// them. A place that leaves out what it had learnt before `since` is small, and needs one that was left then.
    [[nodiscard]] Buffer leave(Instant now, Instant since = Instant::min()) const;

    struct Resumption {
        Instant left_at;
        std::string obstacle;  ///< Unless this is empty, the place was of no use, and it starts as after a crash.
    };
    /// Takes the place that the last start left, so that devices notice nothing. Call it before any event.
    /// `takes_over` is whether that start has itself started this one. A snapshot can hold a place too.
    Resumption resume(Instant now, ByteView place, bool takes_over, ByteView earlier_place = {});
    /// When readings and commands first passed again after `resume`.
    [[nodiscard]] std::optional<Instant> back_at() const;
    /// Whether it has every peer and controller that the last start had, so that another gateway can be spared.
    [[nodiscard]] bool has_recovered(Instant now) const;

    [[nodiscard]] const GatewayCounters& counters() const;
    /// What it answers a client that asks this.
    [[nodiscard]] wire::LinkPage links(Instant now, const wire::LinksWanted& wanted) const;
    [[nodiscard]] const Directory& directory() const;

private:
    class Logic;
    std::unique_ptr<Logic> logic_;
};

}  // namespace punctual
