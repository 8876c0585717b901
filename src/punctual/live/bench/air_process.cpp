#include "punctual/live/bench/air_process.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "punctual/client/access.hpp"
#include "punctual/live/bench/air_builder.hpp"
#include "punctual/live/gateway/secrets_keeper.hpp"
#include "punctual/live/process/process_settings.hpp"
#include "punctual/live/process/supervisor_link.hpp"
#include "punctual/net/credential_file.hpp"
#include "punctual/net/link_threads.hpp"
#include "punctual/net/local_socket.hpp"
#include "punctual/net/tls.hpp"
#include "punctual/net/trunk.hpp"
#include "punctual/wire/administration.hpp"

namespace punctual::live {
namespace {

std::size_t usual_socket_threads(std::size_t nodes) {
    constexpr std::size_t nodes_per_thread = 320;
    // Each one spins, and this many carry the alarm of 2,580 devices.
    constexpr std::size_t most_threads = 3;
    const std::size_t cores = usable_cores();
    return cores < 8 ? 0 : std::min({nodes / nodes_per_thread, cores / 5, most_threads});
}

/// Keeps the loop from sleeping, and gives the model and the socket threads the time between its turns.
class Spinner {
public:
    Spinner(net::Loop& loop, AirServer& server, net::LinkThreads& threads)
        : loop_(loop), server_(server), threads_(threads) {
        loop_.post([this] { spin(); });
    }

private:
    void spin() {
        const net::MachineTime until = net::machine_now() + 30us;
        do {
            threads_.poll();
            server_.catch_up();
        } while (net::machine_now() < until);
        loop_.post([this] { spin(); });
    }

    net::Loop& loop_;
    AirServer& server_;
    net::LinkThreads& threads_;
};

/// Only the air has links to the devices' hosts, so `punctual renew` asks it for their certificates.
void tell_certificates(net::Link& link, net::CredentialFile& credential) {
    link.start({[](ByteView /*message*/) {}});
    Buffer message;
    link.send(encode_message<wire::ToAdministrator>(
        message, wire::RenewalState{{.certificates = for_the_wire(credential.certificates())}}));
}

}  // namespace

void run_air(const Path& folder, Plant plant, const Scenario& scenario, std::optional<std::size_t> socket_threads) {
    const client::Access access = client::read_access(folder);
    Sites sites = read_sites(folder);
    // Events name devices by their places in the plant's own list.
    if (!scenario.events.empty() &&
        !std::ranges::equal(plant.directory.devices, sites.devices, {}, &DeviceEntry::name, &DeviceEntry::name)) {
        throw BadInput(fmt::format("the plant has changed since {} was provisioned", folder.string()));
    }
    plant.directory.devices = std::move(sites.devices);
    plant.positions = std::move(sites.positions);

    net::Loop loop;
    const std::size_t thread_count = socket_threads.value_or(usual_socket_threads(plant.directory.devices.size()));
    std::optional<net::LinkThreads> threads;
    SupervisorLink supervisor(loop);
    // A plant that `run` plays a scenario on takes no change. `apply` may move any other to any channel.
    const bool may_change = scenario.events.empty() || !supervisor.has_supervisor();
    if (may_change) plant.radio.hardware.channels = Hardware{}.channels;
    AirServer server(loop, plant, scenario);
    net::Switchboard switchboard(loop, [&](std::unique_ptr<net::Link> host) { server.accept(std::move(host)); });
    const auto start = supervisor.await_start();
    const net::MachineTime zero = start ? start->zero : net::machine_now();

    std::optional<Spinner> spinner;
    if (thread_count > 0) spinner.emplace(loop, server, threads.emplace(thread_count));
    server.start(zero, spinner.has_value());
    const auto take_host = [&](net::Connection host) {
        switchboard.accept(threads ? threads->adopt(std::move(host)) : host.link_on(loop));
    };
    std::unique_ptr<net::Link> administrator;
    const auto remote =
        net::listen_tls_for_crowd(loop, access.credential, access.addresses.air.value_or(net::Endpoint{}),
                                  plant.directory.devices.size(), [&](net::Connection caller) {
                                      if (caller.peer.value().rights != net::Rights::authority)
                                          return take_host(std::move(caller));
                                      administrator = caller.link_on(loop);
                                      tell_certificates(*administrator, *access.credential.file);
                                  });
    const auto local = net::listen_local(loop, folder / air_socket_file, [&](net::Descriptor socket) {
        take_host(net::local_connection(std::move(socket)));
    });

    std::optional<AirBuilder> builder;
    if (may_change) {
        builder.emplace(loop, folder, plant, server, [&](const std::string& text) { supervisor.tell(Notice{text}); });
    }

    AirCounters unscored;
    net::Timer score_begins(loop, [&] { unscored = server.counters(); });
    net::Timer score_ends(loop, [&] {
        const auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof(AirCounters)>>(server.counters() - unscored);
        supervisor.tell(ScoredAir{{bytes.begin(), bytes.end()}});
    });
    score_begins.set(zero + scenario.score_from);
    score_ends.set(zero + scenario.score_until);

    std::uint64_t frames = 0;
    std::string warning;
    supervisor.serve({.on_frozen = [&](const Frozen& host) { server.set_paused(host.device, host.frozen); },
                      .count =
                          [&](Tally& tally) {
                              tally.air_lags = server.take_lags();
                              tally.frames = server.frames() - frames;
                              frames += tally.frames;
                              const std::string before = std::exchange(warning, access.credential.file->warning());
                              if (!start && !warning.empty() && warning != before) supervisor.tell(Notice{warning});
                              if (!start && tally.air_lags.quantile(0.99) > 10 * tolerable_air_lag) {
                                  supervisor.tell(Notice{"this machine is too slow for the plant: the air is behind"});
                              }
                          }});
}

}  // namespace punctual::live
