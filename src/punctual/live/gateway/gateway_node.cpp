#include "punctual/live/gateway/gateway_node.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/core/lineage.hpp"
#include "punctual/host/entropy.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/gateway/succession.hpp"
#include "punctual/live/gateway/unseen_backups.hpp"
#include "punctual/live/provisioning/folder_mark.hpp"
#include "punctual/live/provisioning/revoked_list.hpp"
#include "punctual/net/tls.hpp"
#include "punctual/plant/mistakes.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

/// How far the store had come, so that one which is put back from a backup is found out.
constexpr std::string_view store_mark_file = "store.mark";
/// A job always ends, and the gateway serves meanwhile.
constexpr Duration job_patience = std::chrono::years{100};
std::optional<RestoredFile> read_restored(const fs::path& folder) try {
    return host::read_setup<RestoredFile>(folder / RestoredFile::name);
} catch (const std::runtime_error&) {
    return std::nullopt;
}

/// The revoked clients of the state folder that this gateway's folder is in, if it is in one.
std::optional<std::set<std::string>> revoked_above(const fs::path& folder) {
    try {
        if (!exists(folder / "../.." / numbering_file)) return std::nullopt;
        return read_revoked(folder / "../.." / revoked_file);
    } catch (const BadInput&) {
        return std::nullopt;
    }
}

}  // namespace

GatewayNode::GatewayNode(net::Loop& loop, const GatewaySettings& settings, const GatewaySetup& setup,
                         const client::Access& access, const host::HostClock& clock, net::Connector air,
                         SupervisorLink& supervisor, const SqliteStore::Opening& opening)
    : folder_(settings.folder),
      name_(setup.gateway.name),
      credential_(access.credential),
      endpoint_(settings.listen.value_or(access.addresses.gateways.at(name_))),
      metrics_endpoint_(settings.metrics),
      supervisor_(supervisor),
      setup_(folder_, setup),
      secrets_(folder_, setup.plant_key, access.credential.file),
      waker_(loop, clock,
             {[this] { return gateway_.next_wakeup(); }, [this](Instant now) { gateway_.on_wakeup(now); }}),
      wire_(waker_),
      peers_(loop, access, wire_, name_),
      store_(Succession::patiently([&] {
          return SqliteStore(settings.disk.value_or(folder_ / disk_folder), std::bind_front(&GatewayNode::post, this),
                             opening, folder_ / store_mark_file);
      })),
      radios_(waker_, std::move(air), setup.gateway.address, setup.radios, setup.hardware),
      boot_file_(Succession::patiently(
          [&] { return host::BootCounterFile(host::boot_counter_path(folder_, setup.gateway.address)); })),
      marked_(read_folder_mark(folder_, boot_counter_.read() > 0)),
      gateway_(clock.now(),
               {.directory = std::make_shared<const Directory>(setup.directory),
                .life = host::random_value<std::uint64_t>(),
                .plant_has_run = fs::exists(folder_ / founded_file),
                .is_drill = credential_.is_drill,
                .folder = marked_.folder,
                .clock_ppm = host::drift_allowance_ppm(setup.hardware.clock_ppm),
                .retention = settings.retention,
                .on_audit = std::bind_front(&GatewayNode::log_audit, this)},
               {{setup.gateway.address, setup.hardware, host::random_value<std::uint64_t>()}, setup.plant_key},
               {radios_.radios(), boot_counter_, wire_, store_, jobs_, *this, *this}) {
    gateway_.revoke(clock.now(), marked_.names);
    doubt_revocations();
    gateway_.follow(secrets_.read());
    keep_mark();
    radios_.serve(gateway_);
    gateway_.on_radio_link(clock.now(), false);
    radios_.watch_link([this](bool up) { gateway_.on_radio_link(waker_.clock().now(), up); });
    wire_.serve(gateway_);
    report_disk();
}

void GatewayNode::open_metrics() {
    if (metrics_ || !metrics_endpoint_) return;
    metrics_ = std::make_unique<MetricsServer>(*metrics_endpoint_, name_);
    links_due_.set_after(0s);
}

void GatewayNode::open_doors(const std::set<std::string>& dialled) {
    open_metrics();
    if (!listener_) {
        listener_ = net::listen_tls(
            waker_.loop(), credential_, endpoint_, [this](std::unique_ptr<net::Link> link) { admit(std::move(link)); },
            [this](const std::string& address, const std::string& why) {
                record(wire::AuditEvent::refusal, "unknown", fmt::format("a call from {}: {}", address, why));
            });
    }
    peers_.start(dialled);
    peers_.follow(gateway_.directory());
}

void GatewayNode::enter(std::function<void(Instant)> event) {
    early_events_ ? early_events_->push_back(std::move(event)) : waker_.enter(event);
}

void GatewayNode::let_events_in() {
    if (const auto events = std::exchange(early_events_, std::nullopt)) {
        for (const auto& event : *events) waker_.enter(event);
    }
    waker_.settle();
}

void GatewayNode::suffer(const Faults& faults) {
    faults_ = faults;
    store_.set_sync_delay(faults.sync);
    wire_.hold([faults](const Peer& peer) {
        return peer.gateway ? std::ranges::count(faults.cut_off_gateways, *peer.gateway) > 0 : faults.cut_off_clients;
    });
}

bool GatewayNode::prepare_restart(Duration patience) {
    net::Loop& loop = waker_.loop();
    const net::Ticker look_again(loop, 1ms, [] {});
    const net::Ticker watch(loop, 1s, [this] {
        boot_counter_.renew();
        follow_folder();
    });
    jobs_.hold(true);
    const bool ready = loop.run_until([this] { return jobs_.idle(); }, job_patience) && free_boot_counter(patience);
    // A stop ends the wait too, and no job need begin then.
    jobs_.hold(ready || loop.stopped());
    return ready;
}

bool GatewayNode::free_boot_counter(Duration patience) {
    net::Loop& loop = waker_.loop();
    // A hang counts as a failure only after seconds, and closing the store would wait for it for good.
    std::future<bool> works = store_.probe();
    const auto answered = [&] { return works.wait_for(0s) == std::future_status::ready; };
    loop.run_until([&] { return disk_fails() || answered(); }, patience);
    if (disk_fails() || !answered() || !works.get()) return false;
    if (loop.run_until([this] { return disk_fails() || boot_counter_.give_back(); }, patience) && !disk_fails())
        return true;
    boot_counter_.take_back();
    return false;
}

bool GatewayNode::put_away(Duration patience, bool restarts) {
    net::Loop& loop = waker_.loop();
    const net::Ticker look_again(loop, 1ms, [] {});
    const auto closed = [this] { return closing_.wait_for(0s) == std::future_status::ready; };
    // A disk that hangs can hold it here for good, and it serves meanwhile.
    putting_away_ = true;
    let_events_in();
    const net::Ticker watch(loop, 1s, [this] {
        boot_counter_.renew();
        follow_folder();
    });
    if (!loop.run_until([this] { return boot_counter_.give_back(); }, patience)) return false;
    boot_file_.let_go();
    waker_.enter([&](Instant now) { gateway_.close_disk(now, restarts); });
    if (!loop.run_until([this] { return gateway_.disk_closed(); }, patience)) return false;
    closing_ = store_.close();
    if (!loop.run_until(closed, patience)) return false;

    keep_mark();
    closing_ = std::async(std::launch::async, [server = std::move(metrics_), mark = std::move(mark_written_),
                                               secrets = secrets_.take_write()]() mutable {
        if (secrets.valid()) secrets.wait();
        if (mark.valid()) mark.wait();
        server.reset();
    });
    return loop.run_until(closed, patience);
}

void GatewayNode::count(Tally& tally) {
    tally.acknowledged = gateway_.counters().acknowledged - figures_.counters.acknowledged;
    tally.host_delays = tally.gateway_delays = radios_.take_delays();
    boot_counter_.renew();
    report_disk();
    figures_.host_delay_p99 = tally.host_delays.quantile(0.99);
    follow_secrets();
    follow_folder();
    keep_mark();
    finish_restore();
}

void GatewayNode::follow_folder() {
    read_revocations();
    read_limit();
    if (const auto given = setup_.look()) waker_.enter([&](Instant now) { gateway_.follow(now, *given); });
    peers_.follow(gateway_.directory());
    figures_.counters = gateway_.counters();
    if (!setup_.trouble().empty()) figures_.counters.trouble = setup_.trouble();
    if (putting_away_) figures_.counters.trouble = "it waits for its disk, in order to stop or restart";
    if (figures_.counters.trouble.empty()) figures_.counters.trouble = list_trouble_;
    if (figures_.counters.trouble.empty()) figures_.counters.trouble = limit_trouble_;
    if (figures_.counters.trouble.empty()) figures_.counters.trouble = secrets_.warning();
    if (const std::string others = wire_.other_versions(); !others.empty()) {
        figures_.counters.trouble += (figures_.counters.trouble.empty() ? "" : "; ") + others;
    }
    figures_.has_radios = radios_.trouble().empty();
    if (metrics_) metrics_->publish(figures_);

    const std::string trouble = figures_.has_radios ? figures_.counters.trouble : radios_.trouble();
    if (trouble != std::exchange(trouble_, trouble)) say(trouble.empty() ? "all is well again" : trouble);
}

void GatewayNode::follow_links() {
    if (metrics_) links_due_.set_after(metrics_->links().follow(waker_.clock().now(), gateway_));
}

void GatewayNode::follow_secrets() {
    const wire::FolderSecrets& secrets = secrets_.read(gateway_.revoked().names, gateway_.directory());
    figures_.expiries.clear();
    for (const wire::Certificate& certificate : secrets.certificates) {
        UtcTime& first = figures_.expiries.try_emplace(certificate.holder, certificate.expires).first->second;
        first = std::min(first, certificate.expires);
    }
    waker_.enter([&](Instant /*now*/) { secrets_.write(gateway_.follow(secrets)); });
}

void GatewayNode::doubt_revocations() {
    bool unsure = marked_.folder == wire::Folder::copied;
    if (const auto names = unsure ? revoked_above(folder_) : std::nullopt) {
        gateway_.revoke(waker_.clock().now(), {names->begin(), names->end()});
        unsure = false;
    }
    restored_ = read_restored(folder_);
    if (restored_) {
        unsure_file_.remove();
        unsure = false;
    }
    if (unsure) unsure_file_.make();
    // A drill waits for nobody, but keeps the file for the day that it becomes the real plant.
    gateway_.set_unsure(!credential_.is_drill && (unsure || unsure_file_.was_there()));
}

void GatewayNode::read_revocations() {
    if (unsure_file_.is_deleted()) gateway_.set_unsure(false);
    if (!gateway_.is_unsure() && !credential_.is_drill) unsure_file_.remove();
    try {
        const std::set<std::string> names = read_revoked(folder_ / revoked_file);
        waker_.enter([&](Instant now) { gateway_.revoke(now, {names.begin(), names.end()}); });
        list_trouble_.clear();
    } catch (const BadInput& error) {
        list_trouble_ =
            fmt::format("it turns away only the clients that it knew of, or that its peers name: {}", error.what());
    }
}

void GatewayNode::finish_restore() {
    if (!restored_ || gateway_.revoked().folder != wire::Folder::own) return;
    const RestoredFile restored = *std::exchange(restored_, std::nullopt);
    record(wire::AuditEvent::restore, restored.who, restored.detail);
    // It must not vouch for a later copy of this folder.
    std::error_code stays;
    fs::remove(folder_ / RestoredFile::name, stays);
}

void GatewayNode::record_unseen_backups() {
    for (const UnseenBackups::Backup& backup : UnseenBackups::in(folder_).backups) {
        const std::string detail =
            fmt::format("the store of {}, at {} while it was off", name_, to_the_second(backup.at));
        record(wire::AuditEvent::backup, backup.who, detail);
    }
    std::error_code stays;
    fs::remove(folder_ / UnseenBackups::name, stays);
}

void GatewayNode::keep_mark() {
    if (mark_written_.valid() && mark_written_.wait_for(0s) != std::future_status::ready) return;
    if (mark_written_.valid() && !mark_written_.get()) marking_.reset();
    // New files that are copied over the folder may bring another's mark along.
    if (marking_ && marking_->folder == wire::Folder::own &&
        read_folder_mark(folder_, true).folder == wire::Folder::copied)
        marking_.reset();
    if (std::exchange(marking_, gateway_.revoked()) == gateway_.revoked()) return;
    mark_written_ = std::async(std::launch::async, [folder = folder_, revoked = gateway_.revoked()] {
        try {
            write_folder_mark(folder, revoked);
            return true;
        } catch (const std::system_error&) {
            return false;
        }
    });
}

void GatewayNode::read_limit() {
    figures_.carried.reset();
    try {
        Mistakes mistakes;
        const std::optional<LoadLimits> limits = read_load_limits(folder_, mistakes);
        mistakes.throw_if_any();
        if (limits && limits->gateway_radios == radios_.radios().size() && limits->gateways.contains(name_))
            figures_.carried = limits->gateways.at(name_).carried;
        limit_trouble_.clear();
    } catch (const BadInput& error) {
        limit_trouble_ = fmt::format("its metrics have no headroom: {}", error.what());
    }
}

void GatewayNode::report_disk() {
    if (const auto aside = store_.take_set_aside()) {
        say(fmt::format("its store was damaged, and is set aside as {}: keep that until `history` gives no warning",
                        aside->string()));
    }
    if (figures_.counters.trims_for_room == 0 && gateway_.counters().trims_for_room > 0) {
        say("its disk is nearly full, so it drops its oldest history before its time");
    }
}

UtcTime GatewayNode::utc(Instant now) const {
    return net::utc_now() + (now - waker_.clock().now()) + faults_.clock_step;
}

void GatewayNode::on_drop(FlowId flow, DropReason reason) {
    ++figures_.drops[number(reason)];
    supervisor_.on_drop(flow, reason);
}

void GatewayNode::post(SqliteStore::Answer answer) {
    waker_.loop().post([this, answer = std::move(answer)]() mutable {
        enter([this, answer = std::move(answer)](Instant now) { answer(now, gateway_); });
    });
}

void GatewayNode::admit(std::unique_ptr<net::Link> link) {
    const net::Identity peer = link->peer().value();
    if (peer.rights == net::Rights::authority && peer.name.starts_with(backup_role)) {
        record(wire::AuditEvent::backup, peer.name, fmt::format("the store of {}", name_));
        return backups_.accept(std::move(link));
    }
    if (peer.rights == net::Rights::air || peer.rights == net::Rights::device_host)
        return record(wire::AuditEvent::refusal, peer.name, "turned away: its certificate is for the air");
    if (peer.rights != net::Rights::gateway || may_be_a_gateway(gateway_.directory(), peer.address, peer.returns))
        return wire_.accept(std::move(link));
    record(wire::AuditEvent::refusal, peer.name, "turned away: this gateway has been removed");
    if (turned_away_.insert(peer.name).second) {
        say(
            fmt::format("it turns {} away, which its lists have as removed. If that has been put back since, copy its "
                        "files from the "
                        "state folder again",
                        peer.name));
    }
}

void GatewayNode::record(wire::AuditEvent event, const std::string& who, const std::string& detail) {
    enter([=, this](Instant now) { gateway_.record(now, event, who, detail); });
}

void GatewayNode::log_audit(const wire::AuditEntry& entry) {
    // Under `run`, every gateway would say of every valve that its controller has started.
    if (entry.event == wire::AuditEvent::charge && supervisor_.has_supervisor()) return;
    say(fmt::format("audit: {} {}, {}: {}", to_the_second(entry.at), name(entry.event), entry.who, entry.detail));
}

void GatewayNode::say(const std::string& text) { supervisor_.tell(Notice{fmt::format("{}: {}", name_, text)}); }

}  // namespace punctual::live
