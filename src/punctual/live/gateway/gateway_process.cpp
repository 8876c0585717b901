#include "punctual/live/gateway/gateway_process.hpp"

#include <fmt/core.h>
#include <sys/stat.h>

#include "punctual/host/setup_file.hpp"
#include "punctual/live/gateway/gateway_node.hpp"
#include "punctual/live/gateway/rehearsal.hpp"
#include "punctual/live/gateway/restart.hpp"
#include "punctual/live/gateway/succession.hpp"
#include "punctual/live/process/simulated_crystal.hpp"
#include "punctual/live/provisioning/disk_owner.hpp"
#include "punctual/live/provisioning/generations.hpp"
#include "punctual/net/local_socket.hpp"
#include "punctual/net/tls.hpp"

namespace punctual::live {
namespace {

/// A restart is given up if the store or the boot counter's disk takes longer.
constexpr Duration disk_patience = 5s;
/// A stop that is cut short is an ordinary crash. A restart serves on for as long as its store takes to close.
constexpr Duration stop_patience = 3s;
/// A standby plan that the devices hold starts within two seconds.
constexpr Duration hand_over_patience = 5s;
constexpr Duration restart_patience = std::chrono::years{100};

RestartOutcome outcome_of(const std::string& obstacle, std::optional<Duration> away) {
    if (!obstacle.empty()) return {false, "it has joined the mesh afresh, as " + obstacle};
    if (!away) return {true, "it has kept its place in the mesh, but no controller has come back to it"};
    return {true, fmt::format("it has kept its place in the mesh, after {:.0f} ms away", to_ms(*away))};
}

/// A gateway's process from when it has loaded: it serves until it is told to stop or to restart.
class GatewayLife {
public:
    GatewayLife(net::Loop& loop, Path folder, SupervisorLink& supervisor)
        : loop_(loop), folder_(std::move(folder)), supervisor_(supervisor) {
        loop.on_signals({restart_signal}, [this] {
            if (handing_over_)
                return report_restart(folder_, {false, "it is handing its devices over, and then stops"});
            if (std::exchange(serving_, false)) loop_.stop();
        });
        loop.on_signals({hand_over_signal}, [this] { serving_ ? stop_after_handing_over() : void(raise(SIGTERM)); });
        claim_ = Succession::patiently([this] { return claim_gateway(folder_); });
    }

    [[noreturn]] void run(GatewayNode& node, bool takes_over) {
        node_ = &node;
        const std::unique_ptr<Deputy> deputy = Succession::find_deputy(loop_);
        try {
            unreported_ = node.begin(takes_over, deputy.get());
        } catch (const std::runtime_error&) {
            // Otherwise the next start would take it for a crash, and doubt the history.
            node.put_away(stop_patience, false);
            throw;
        }
        Succession::complete();
        do serve(node);
        while (!supervisor_.finishing() && !may_restart(node));

        if (put_away(node) && !supervisor_.finishing()) {
            announce_succession(claim_);
            const Instant forked_at = node.now();
            net::Descriptor socket = succession_.begin(loop_, [&] { node.leave_earlier_place(forked_at); });
            supervisor_.disown();
            node.serve_as_deputy(std::move(socket), forked_at);
        } else {
            node.leave();
        }
        // The next start is waiting, and freeing a large store's index takes time.
        std::_Exit(0);
    }

private:
    void stop_after_handing_over() {
        if (handing_over_) return;
        node_->hand_over();
        handing_over_.emplace(loop_, 10ms, [this, limit = net::machine_now() + hand_over_patience] {
            if (serving_ && (node_->has_handed_over() || net::machine_now() >= limit)) raise(SIGTERM);
        });
    }

    bool put_away(GatewayNode& node) {
        if (supervisor_.finishing()) return node.put_away(stop_patience, false);
        // The folder may be on the disk that hangs.
        std::future<void> reported;
        net::Timer overdue(loop_, [&] {
            const std::string why = "it serves on with its peers' disks, and restarts once its own answers";
            node.say(why);
            reported = std::async(std::launch::async, report_restart, folder_, RestartOutcome{false, why});
        });
        overdue.set_after(disk_patience);
        if (node.put_away(restart_patience, true)) return true;
        // It has been told to stop, and must not wait for that disk.
        if (reported.valid()) std::_Exit(0);
        return false;
    }

    void serve(GatewayNode& node) {
        const auto count = [&](Tally& tally) {
            node.count(tally);
            if (!serving_ || !unreported_ || !node.has_recovered()) return;
            const RestartOutcome outcome = outcome_of(*std::exchange(unreported_, {}), node.time_away());
            if (outcome.kept_place) node.say(outcome.text);
            report_restart(folder_, outcome);
        };
        serving_ = true;
        supervisor_.serve({.on_faults = [&](const Faults& faults) { node.suffer(faults); }, .count = count});
        serving_ = false;
    }

    bool may_restart(GatewayNode& node) {
        const bool bad_program = !node.disk_fails() && !succession_.rehearse(loop_, std::string(check_option));
        const bool free = !bad_program && !supervisor_.finishing() && node.prepare_restart(disk_patience);
        if (free || supervisor_.finishing()) return true;
        const std::string why = fmt::format("it goes on as it was, since {}",
                                            bad_program ? "the installed program can't start with its folder"
                                                        : "it could not start with a disk that has failed");
        node.say(why);
        report_restart(folder_, {false, why});
        return false;
    }

    net::Loop& loop_;
    Path folder_;
    SupervisorLink& supervisor_;
    Succession succession_;
    net::Descriptor claim_;
    GatewayNode* node_ = nullptr;
    std::optional<net::Ticker> handing_over_;
    bool serving_ = false;
    std::optional<std::string> unreported_;  ///< What `GatewayNode::begin` returned.
};

struct GatewayFiles {
    explicit GatewayFiles(const GatewaySettings& settings)
        : access(client::read_access(settings.folder)),
          setup(host::read_setup<GatewaySetup>(settings.folder / gateway_setup_file)),
          owner(settings, setup) {
        if (!access.addresses.gateways.contains(setup.gateway.name)) {
            throw BadInput(fmt::format("{}: {} has no address", (settings.folder / client::addresses_file).string(),
                                       setup.gateway.name));
        }
        refuse_retired(settings.folder, settings.folder / client::credential_file, "copy the renewed one here");
        owner.check();
    }

    [[nodiscard]] const net::Endpoint& address() const { return access.addresses.gateways.at(setup.gateway.name); }

    client::Access access;
    GatewaySetup setup;
    DiskOwner owner;
};

/// So that a start whose port is taken changes nothing.
void try_ports(const GatewaySettings& settings, const GatewayFiles& files) {
    net::Loop loop;
    const auto listener = net::listen_tls(loop, files.access.credential, settings.listen.value_or(files.address()), {});
    if (settings.metrics) const MetricsServer server(*settings.metrics, files.setup.gateway.name);
}

void check_gateway(const GatewaySettings& settings) {
    const bool rehearsal = is_rehearsal(settings.folder);
    try {
        const GatewayFiles files(settings);
        check_store(files.owner.disk());
        if (rehearsal) check_takeover(settings, files.address(), files.access.credential);
    } catch (const std::runtime_error& error) {
        if (rehearsal) report_obstacle(settings.folder, error.what());
        throw;
    }
}

}  // namespace

void run_gateway(const GatewaySettings& given) {
    if (given.only_check) return check_gateway(given);
    umask(S_IRWXG | S_IRWXO);  // The store holds the plant's history.
    const GatewayFiles files = Succession::patiently([&] { return GatewayFiles(given); });
    const auto& [access, setup, owner] = files;
    const bool takes_over = has_predecessor();
    const GatewaySettings settings = introduce_gateway(given, files.address());
    net::Loop loop;
    SupervisorLink supervisor(loop);
    const auto start = supervisor.await_start();
    std::optional<SimulatedCrystal> crystal;
    if (start) crystal.emplace(*start, setup.gateway.name, setup.hardware.clock_ppm);
    GatewayLife life(loop, settings.folder, supervisor);
    if (!takes_over) try_ports(settings, files);
    owner.prepare();
    GatewayNode node(loop, settings, setup, access, crystal ? *crystal : host::machine_clock(),
                     start ? net::local_connector(loop, StateFolder{start->state}.air() / air_socket_file)
                           : client::air_connector(loop, access),
                     supervisor, [&](DiskWriter& writer) { return files.owner.take(writer); });
    if (start) node.suffer(start->faults);
    life.run(node, takes_over);
}

}  // namespace punctual::live
