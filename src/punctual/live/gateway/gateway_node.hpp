#pragma once

#include "punctual/client/gateway_dialer.hpp"
#include "punctual/gateway/gateway.hpp"
#include "punctual/host/boot_counter_file.hpp"
#include "punctual/host/link_wire.hpp"
#include "punctual/host/remote_radios.hpp"
#include "punctual/host/reserved_boot_counter.hpp"
#include "punctual/live/gateway/deputy.hpp"
#include "punctual/live/gateway/gateway_process.hpp"
#include "punctual/live/gateway/job_thread.hpp"
#include "punctual/live/gateway/metrics.hpp"
#include "punctual/live/gateway/restored_file.hpp"
#include "punctual/live/gateway/secrets_keeper.hpp"
#include "punctual/live/gateway/setup_watch.hpp"
#include "punctual/live/gateway/store_sender.hpp"
#include "punctual/live/gateway/unsure_file.hpp"
#include "punctual/live/process/supervisor_link.hpp"
#include "punctual/live/provisioning/gateway_setup.hpp"
#include "punctual/store/sqlite_store.hpp"

namespace punctual::live {

/// One gateway's logic, joined to its radios, wires, disk and clocks.
class GatewayNode final : private WallClock, private DropSink {
public:
    /// Does all that is slow. Until `begin`, and until the loop runs, it touches neither radios nor wires.
    GatewayNode(net::Loop& loop, const GatewaySettings& settings, const GatewaySetup& setup,
                const client::Access& access, const host::HostClock& clock, net::Connector air,
                SupervisorLink& supervisor, const SqliteStore::Opening& opening);

    /// Returns why it could not keep the last start's place, or nothing. `takes_over` is whether this is a `restart`.
    /// The deputy, if there is one, has gone by then.
    std::string begin(bool takes_over, Deputy* deputy);
    void suffer(const Faults& faults);
    /// Once a second.
    void count(Tally& tally);
    /// Whether it was at work at the last count, and has all that the last start had, or has waited long for it.
    [[nodiscard]] bool has_recovered() const;
    /// From when the last start, or its deputy, could no longer serve until `Gateway::back_at`.
    [[nodiscard]] std::optional<Duration> time_away() const;
    [[nodiscard]] Instant now() const { return waker_.clock().now(); }
    [[nodiscard]] bool disk_fails() const { return gateway_.counters().disk_fails; }
    void say(const std::string& text);

    /// The last steps of a restart that can be undone: it waits for the job that is running, begins no other, and frees
    /// the boot counter. False, and all is as it was, if a disk fails or takes longer than `patience`.
    bool prepare_restart(Duration patience);
    /// These two are as in `Gateway`.
    void hand_over() {
        waker_.enter([this](Instant now) { gateway_.hand_over(now); });
    }
    [[nodiscard]] bool has_handed_over() { return gateway_.has_handed_over(waker_.clock().now()); }
    /// Frees all that the next start needs in order to load, and ends every other thread. It serves meanwhile, and
    /// can go on afterwards with its peers' disks. False if `patience` ran out, or the loop was stopped.
    /// Unless it `restarts`, it takes no more commands once its store is closed.
    bool put_away(Duration patience, bool restarts);
    /// After that, for the process that is about to load the new program: leaves the bulk of its place.
    void leave_earlier_place(Instant now) const;
    /// For its deputy: serves until it is stopped, and leaves, or until it is relieved, and ends the process. That
    /// takes long if the new program can't open the store.
    void serve_as_deputy(net::Descriptor socket, Instant forked_at);
    /// Lets go of the radios, passes on what it has heard, and leaves its place in the mesh for the next start.
    void leave();

private:
    [[nodiscard]] UtcTime utc(Instant now) const override;
    void on_drop(FlowId flow, DropReason reason) override;
    bool free_boot_counter(Duration patience);
    void open_metrics();
    void open_doors(const std::set<std::string>& dialled);
    /// Makes every link while the deputy serves, and returns its place. Nothing if it fails to answer.
    std::optional<Buffer> overlap(Deputy& deputy, bool has_earlier_place);
    DeputyAnswer answer(const DeputyRequest& request, Instant forked_at);
    void drain();
    /// For what may come before the gateway has resumed, which must be its first event.
    void enter(std::function<void(Instant)> event);
    void let_events_in();
    void post(SqliteStore::Answer answer);
    /// Takes in what has changed there, and publishes its metrics and its trouble.
    void follow_folder();
    void follow_links();
    void follow_secrets();
    void doubt_revocations();
    void read_revocations();
    void finish_restore();
    void record_unseen_backups();
    void keep_mark();
    void read_limit();
    void report_disk();
    void admit(std::unique_ptr<net::Link> link);
    void record(wire::AuditEvent event, const std::string& who, const std::string& detail);
    void log_audit(const wire::AuditEntry& entry);

    Path folder_;
    std::string name_;
    net::Credential credential_;
    net::Endpoint endpoint_;
    std::optional<net::Endpoint> metrics_endpoint_;
    SupervisorLink& supervisor_;
    SetupWatch setup_;
    SecretsKeeper secrets_;
    UnsureFile unsure_file_{folder_};
    std::optional<RestoredFile> restored_;  ///< Until the gateway has heard its peers.
    std::string list_trouble_;              ///< Why its list of revoked clients can't be read.
    std::string limit_trouble_;
    std::set<std::string> turned_away_;
    bool putting_away_ = false;
    Faults faults_;
    std::optional<std::vector<std::function<void(Instant)>>> early_events_{std::in_place};
    Instant away_from_;
    std::optional<Instant> deputy_stranded_at_;
    GatewayFigures figures_;
    std::string trouble_;
    host::Waker waker_;
    host::LinkWire wire_;
    client::GatewayDialer peers_;
    SqliteStore store_;
    StoreSender backups_{store_};
    host::RemoteRadios radios_;
    // After all that may fail to open: a start that has raised the counter counts as a life.
    host::BootCounterFile boot_file_;
    host::ReservedBootCounter boot_counter_{boot_file_};
    wire::Revoked marked_;                  ///< What the folder's mark said at the start.
    std::optional<wire::Revoked> marking_;  ///< What it says now, or will once `mark_written_` is ready.
    std::future<bool> mark_written_;
    JobThread jobs_{waker_.loop(), [this] { waker_.enter([this](Instant now) { gateway_.on_job_done(now); }); }};
    Gateway gateway_;
    std::unique_ptr<net::Pending> listener_;
    std::unique_ptr<MetricsServer> metrics_;
    net::Timer links_due_{waker_.loop(), [this] { follow_links(); }};
    std::future<void> closing_;
};

}  // namespace punctual::live
