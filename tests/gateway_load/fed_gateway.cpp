#include "gateway_load/fed_gateway.hpp"

#include <fmt/core.h>

#include "gateway_load/stall_watch.hpp"
#include "punctual/gateway/wired_side.hpp"
#include "punctual/host/delays.hpp"
#include "punctual/host/entropy.hpp"
#include "punctual/host/ignored_drops.hpp"
#include "punctual/host/link_wire.hpp"
#include "punctual/net/tls.hpp"
#include "punctual/store/sqlite_store.hpp"

namespace punctual::load {
namespace {

struct NoMesh final : MeshSide, WallClock {
    void set_directory(const Directory& /*directory*/) override {}
    [[nodiscard]] std::uint64_t boot_count() const override { return 1; }
    void go_on_air(Instant /*now*/, std::uint64_t /*first_count*/) override {}
    void set_serving(Instant /*now*/, bool /*serving*/) override {}
    [[nodiscard]] bool cell_is_stranded(Instant /*since*/) const override { return false; }
    void set_wired_time(const std::optional<WiredTime>& /*time*/) override {}
    void set_grant(const Grant& /*grant*/) override {}
    void learn_serial(FlowId /*flow*/, Serial /*serial*/) override {}
    void send_command(Instant /*now*/, FlowId /*flow*/, Serial /*serial*/, const Payload& /*payload*/,
                      Instant /*expires*/, Handling /*handling*/) override {}
    [[nodiscard]] UtcTime utc(Instant /*now*/) const override { return net::utc_now(); }
};

/// This process ends by being killed, so nothing may wait in a buffer.
void say(const std::string& line) {
    fmt::print("{}\n", line);
    std::fflush(stdout);
}

/// Passes everything on, and notes when the last write began.
struct TimedStore final : Store {
    explicit TimedStore(Store& given) : store(given) {}
    StoreContents contents() override { return store.contents(); }
    std::vector<StoreEntry> read_now(const StoreRead& read) override { return store.read_now(read); }
    void write(StoreWrite write) override {
        began = net::machine_now();
        store.write(std::move(write));
    }
    void read(const StoreRead& read) override { store.read(read); }
    [[nodiscard]] bool packs() const override { return store.packs(); }
    std::vector<PackedSegment> take_packed() override { return store.take_packed(); }

    Store& store;
    net::MachineTime began;
};

}  // namespace

void run_fed_gateway(const Settings& settings, std::size_t index, const client::Access& access,
                     const std::filesystem::path& folder, net::MachineTime start) {
    const Directory directory = directory_for(settings);
    const DeviceEntry& self = directory.devices[index];
    const net::MachineTime born = net::machine_now();
    const bool first_start = born < start + settings.kill_at();
    net::Loop loop;
    std::optional<WiredSide> side;
    host::Waker waker(loop, host::machine_clock(),
                      {[&] { return side->next_wakeup(); }, [&](Instant now) { side->on_wakeup(now); }});
    host::LinkWire wire(waker);
    std::optional<TimedStore> timed;
    host::Delays syncs;
    const auto on_answer = [&](const SqliteStore::Answer& answer) {
        const Duration waited = net::machine_now() - timed->began;
        const std::uint64_t before = side->counters().syncs;
        const bool steady = timed->began > start + settings.warm_up;
        waker.enter([&](Instant now) { answer(now, *side); });
        if (steady && side->counters().syncs != before) syncs.add(waited);
    };
    SqliteStore store(folder,
                      [&](SqliteStore::Answer answer) { loop.post(std::bind_front(on_answer, std::move(answer))); });
    timed.emplace(store);
    const StallWatch stalls(loop, settings, start);
    net::Timer reporter(loop, [&] {
        say(fmt::format("{}'s syncs: {:.0f}/s; p50 {:.2f} ms, p99 {:.2f} ms, p99.9 {:.2f} ms, longest {:.0f} ms; {}",
                        self.name, syncs.count() / to_seconds(settings.steady), to_ms(syncs.quantile(0.5)),
                        to_ms(syncs.quantile(0.99)), to_ms(syncs.quantile(0.999)), to_ms(syncs.quantile(1)),
                        stalls.summary()));
    });
    if (index == victim + 1) reporter.set(start + settings.kill_at());
    NoMesh mesh;
    side.emplace(waker.clock().now(),
                 GatewayConfig{self.address, std::make_shared<const Directory>(directory),
                               host::random_value<std::uint64_t>(), first_start},
                 WiredPorts{mesh, wire, *timed, mesh, host::or_ignored(nullptr)});
    wire.serve(*side);
    const auto listener = net::listen_tls(loop, access.credential, access.addresses.gateways.at(self.name),
                                          [&](std::unique_ptr<net::Link> link) { wire.accept(std::move(link)); });
    for (const auto& [name, endpoint] : access.addresses.gateways) {
        if (self.name < name) wire.dial(client::gateway_connector(loop, access, name));
    }
    waker.settle();

    Workload workload(settings);
    const auto next_here = [&] {
        Delivery frame = workload.next();
        while (frame.gateway != index && frame.at < settings.end()) frame = workload.next();
        return frame;
    };
    Delivery frame = first_start ? next_here() : Delivery{};
    net::Timer feeder(loop, [&] {
        // A frame's time is when it was due, so a gateway that falls behind is charged for the wait.
        for (; frame.at < settings.end() && start + frame.at <= net::machine_now(); frame = next_here()) {
            Payload payload;
            put_uint(payload, frame.at.count(), 5);
            waker.enter([&](Instant now) {
                for (const auto& [flow, serial] : frame.readings) {
                    side->on_arrival(now, {flow, serial, payload, waker.clock().at(start + frame.at)});
                }
            });
        }
        if (frame.at < settings.end()) feeder.set(start + frame.at);
    });
    if (first_start) {
        feeder.set(start);
    } else {
        const bool done = loop.run_until([&] { return side->counters().caught_up; }, settings.refill);
        say(fmt::format("the empty disk had {}caught up after {:.1f} s, with {:.0f} MB", done ? "" : "not ",
                        to_seconds(net::machine_now() - born), 1e-6 * side->counters().stored_bytes));
    }
    loop.run();
}

}  // namespace punctual::load
