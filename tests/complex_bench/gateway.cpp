// A gateway's real wired side, on TLS and SQLite, with a model of its mesh.
#include "complex_bench/measures.hpp"
#include "complex_load/modelled_mesh.hpp"
#include "punctual/client/gateway_dialer.hpp"
#include "punctual/host/entropy.hpp"
#include "punctual/host/ignored_drops.hpp"
#include "punctual/store/sqlite_disk.hpp"
#include "punctual/store/sqlite_store.hpp"
#include "punctual/wire/message.hpp"

namespace punctual::complex_bench {
namespace {

/// Stands between the wired side and its links and disk, to time them.
class BenchGateway final : WallClock, Wire, WireHost, Store {
public:
    explicit BenchGateway(const Part& part)
        : part_(part),
          place_(part.orders.at("gateway")),
          is_first_start_(!exists(part.path("data") / "disk")),
          access_(client::read_access(part.path("access"))),
          store_(
              part.path("data") / "disk",
              [this](SqliteStore::Answer answer) {
                  loop_.post([this, answer = std::move(answer)] { on_answer(answer); });
              },
              {}, part.path("data") / "store.mark"),
          mesh_(clock().now(), *directory_,
                {.gateway = place_,
                 .start = part.start(),
                 .seed = part.orders.at("area").at("seed"),
                 .alarm = part.alarm(part.orders.at("area")),
                 .on_reading = std::bind_front(&BenchGateway::trace, this)}),
          side_(clock().now(), config(), {mesh_, *this, *this, *this, host::or_ignored(nullptr)}) {}

    Json run() {
        const std::string& name = directory_->devices.at(place_).name;
        wire_.serve(*this);
        client::GatewayDialer peers(loop_, access_, wire_, name);
        peers.start();
        const auto listener =
            net::listen_tls(loop_, access_.credential, access_.addresses.gateways.at(name),
                            [this](std::unique_ptr<net::Link> link) { wire_.accept(std::move(link)); });
        waker_.settle();
        net::Timer cut(loop_, [this] { wire_.hold([](const Peer& peer) { return !peer.gateway; }); });
        net::Timer mend(loop_, [this] { wire_.hold([](const Peer& /*peer*/) { return false; }); });
        if (part_.orders.contains("cut_s")) {
            cut.set(part_.when("cut_s"));
            mend.set(part_.when("mend_s"));
        }
        const TimeSpent spent(loop_, part_);
        const Duration started = net::machine_now() - part_.zero;
        loop_.stop_on_signals();
        loop_.run_until([] { return false; }, part_.when("exit_s") - net::machine_now());

        Json report{{"first_start", is_first_start_}, {"started_s", to_seconds(started)},
                    {"time", spent.json()},           {"traces", traces_},
                    {"syncs", syncs_.json()},         {"trouble", side_.counters().trouble}};
        report["time"]["disk_s"] = to_seconds(on_disk_);
        store_.close().wait();
        read_disk(report);
        return report;
    }

private:
    struct Trace {
        Instant due;
        Instant taken;
    };

    static const host::HostClock& clock() { return host::machine_clock(); }
    [[nodiscard]] GatewayConfig config() const {
        GatewayConfig made{static_cast<Address>(place_), directory_, host::random_value<std::uint64_t>(),
                           is_first_start_};
        // Twice what a whole area writes. By default each store would reserve 1 GB of the disk at once.
        made.retention.bytes = static_cast<std::uint64_t>(32 + part_.span("exit_s") / 1s) * 1'400'000;
        if (part_.orders.contains("linger_s")) made.linger = part_.span("linger_s");
        return made;
    }
    [[nodiscard]] bool is_scored(net::MachineTime time) const { return time >= scored_from_ && time < scored_until_; }

    /// The devices go on a little past the end, so that the last scored seconds are like the others.
    [[nodiscard]] Instant next_wakeup() const {
        const Instant feed = mesh_.next_wakeup();
        return std::min(side_.next_wakeup(), feed < clock().at(scored_until_ + 2s) ? feed : never);
    }
    void on_wakeup(Instant now) {
        if (now < clock().at(scored_until_ + 3s)) mesh_.on_wakeup(now, side_);
        if (now >= side_.next_wakeup()) side_.on_wakeup(now);
    }

    void read_disk(Json& report) const {
        Serials stored;
        std::uint64_t wrong = 0;
        const bool is_whole =
            read_back(part_.path("data") / "disk", [&](FlowId flow, Serial serial, const Payload& payload) {
                if (directory_->flows.at(number(flow)).spec.direction == Direction::down) return;
                if (payload == payload_of(flow, serial)) return stored.add(flow, serial);
                ++wrong;
            });
        report.update({{"stored", stored.runs()}, {"wrong", wrong}, {"damaged", !is_whole}});
    }

    void trace(const Arrival& arrival, Instant due) {
        if (is_traced(arrival.flow, arrival.serial) && is_scored(clock().when(due)))
            under_way_[{arrival.flow, arrival.serial}] = {due, clock().now()};
    }

    void send(LinkId link, ByteView message) override {
        wire_.send(link, message);
        if (link != primary_ || under_way_.empty()) return;
        const auto decoded = decode_message<wire::ToController>(message);
        const auto* evidence = decoded ? std::get_if<wire::Evidence>(&*decoded) : nullptr;
        for (const Arrival& arrival :
             evidence != nullptr ? std::span(evidence->arrivals) : std::span<const Arrival>()) {
            const auto traced = under_way_.extract({arrival.flow, arrival.serial});
            if (!traced) continue;
            const auto [due, taken] = traced.mapped();
            traces_.push_back({number(arrival.flow), static_cast<std::int64_t>(arrival.serial), (taken - due).count(),
                               (clock().now() - taken).count()});
        }
    }
    void flush(LinkId link) override { wire_.flush(link); }
    void close(LinkId link) override { wire_.close(link); }

    void on_link_up(Instant now, LinkId link, const Peer& peer) override {
        if (peer.name.starts_with("primary")) primary_ = link;
        side_.on_link_up(now, link, peer);
    }
    void on_link_message(Instant now, LinkId link, ByteView message) override {
        side_.on_link_message(now, link, message);
    }
    void on_link_down(Instant now, LinkId link) override { side_.on_link_down(now, link); }

    StoreContents contents() override { return store_.contents(); }
    std::vector<StoreEntry> read_now(const StoreRead& read) override { return store_.read_now(read); }
    void read(const StoreRead& read) override { store_.read(read); }
    void write(StoreWrite write) override {
        write_began_ = net::machine_now();
        store_.write(std::move(write));
    }
    void on_answer(const SqliteStore::Answer& answer) {
        const net::MachineTime began = write_began_;
        const Duration waited = net::machine_now() - began;
        const std::uint64_t before = side_.counters().syncs;
        waker_.enter([&](Instant now) { answer(now, side_); });
        if (side_.counters().syncs == before || !is_scored(began)) return;
        syncs_.add(waited);
        on_disk_ += waited;
    }

    [[nodiscard]] UtcTime utc(Instant now) const override { return net::utc_now() + (now - clock().now()); }

    const Part& part_;
    net::MachineTime scored_from_ = part_.when("alarm_s");
    net::MachineTime scored_until_ = part_.when("end_s");
    std::size_t place_;
    bool is_first_start_;
    std::shared_ptr<const Directory> directory_ = std::make_shared<const Directory>(directory_of(1));
    client::Access access_;
    std::optional<LinkId> primary_;
    std::map<std::pair<FlowId, Serial>, Trace> under_way_;
    /// A flow, a serial, and the microseconds until it was taken in, and from then until it was on two disks.
    std::deque<std::array<std::int64_t, 4>> traces_;
    net::MachineTime write_began_;
    Duration on_disk_{};
    Histogram syncs_;
    net::Loop loop_;
    host::Waker waker_{loop_, clock(), {[this] { return next_wakeup(); }, [this](Instant now) { on_wakeup(now); }}};
    host::LinkWire wire_{waker_};
    SqliteStore store_;
    ModelledMesh mesh_;
    WiredSide side_;
};

}  // namespace

Json run_gateway(const Part& part) {
    net::make_private_folder(part.path("data"));
    return BenchGateway(part).run();
}

}  // namespace punctual::complex_bench
