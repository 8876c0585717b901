#include "air/random_hosts.hpp"

// The same random traffic runs twice: with tables, and with hosts that open each of those windows themselves.
// One seed in 5,000 differs harmlessly: two radios' windows end in one microsecond, and they draw their backoffs from
// the air's random numbers in the other order.
namespace punctual::table_property_test {
namespace {

constexpr std::size_t devices = RandomHosts::devices;

/// Its windows may overlap, touch, start together, cross the period's end and outlast the period.
WindowTable any_table(Random& random, Instant now) {
    WindowTable table{.from = now + random.between(-20s, 0s), .period = random.between(2ms, 40ms)};
    if (random.chance(0.3)) table.from = now + random.between(0ms, 20ms);
    table.period += random.below(1000) * 1ns;
    for (Duration offset = random.between(0us, 1999us); offset < table.period;) {
        const Duration length = random.chance(0.05) ? random.between(1us, 60ms) : random.between(1us, 3ms);
        table.windows.push_back({static_cast<Channel>(11 + random.below(3)), offset, length});
        const std::uint32_t choice = random.below(100);
        offset += choice < 1 ? 0us : choice < 20 ? length : random.between(700us, 5ms);
    }
    return table;
}

/// Orders each window of a table a microsecond before its turn. It shares no arithmetic with the radio's table.
class WindowOpener {
public:
    WindowOpener(RandomHosts& hosts, std::size_t device, WindowTable table)
        : hosts_(hosts), device_(device), table_(std::move(table)) {
        std::optional<ReceiveWindow> under_way;
        for (; order_at() < hosts.bench.now(); ++count_) under_way = next();
        const Instant now = hosts.bench.local(device, hosts.bench.now());
        if (!under_way || under_way->from + under_way->length <= now) return;
        hosts.bench.radio(device).open_window({under_way->channel, now, under_way->from + under_way->length - now});
    }

    [[nodiscard]] Duration order_at() const { return start() - 193us; }
    void order() {
        // Of two that start at once the single window has the radio, and here the later order would.
        if (!hosts_.window_starts.at(device_).contains(start())) hosts_.bench.radio(device_).open_window(next());
        ++count_;
    }

private:
    [[nodiscard]] Duration start() const { return hosts_.bench.air.clock(device_).when(next().from) - Bench::zero; }
    [[nodiscard]] ReceiveWindow next() const {
        const WindowTable::Window& window = table_.windows[count_ % table_.windows.size()];
        const auto period = static_cast<std::int64_t>(count_ / table_.windows.size());
        return {window.channel, table_.from + Duration(period * table_.period.count() / 1000) + window.offset,
                window.length};
    }

    RandomHosts& hosts_;
    std::size_t device_;
    WindowTable table_;
    std::size_t count_ = 0;
};

/// All that the hosts were told, and what the air counted.
std::vector<std::string> story(const Bench& bench) {
    std::vector<std::string> lines;
    for (std::size_t device = 0; device < devices; ++device) {
        const auto tell = [&](Duration at, const std::string& what) {
            lines.push_back(fmt::format("{:9} us, D{}: {}", at.count(), device, what));
        };
        const Bench::Host& host = bench.hosts[device];
        for (const auto& [at, radio, heard] : host.frames) {
            tell(at, fmt::format("frame of D{} on {} at {} dBm", number(heard.frame.source), heard.channel,
                                 heard.rssi_dbm));
        }
        for (const auto& [at, radio, result] : host.results) {
            tell(at, fmt::format("outcome {} after {} tries, the last at {}", number(result.outcome),
                                 result.transmissions, result.started_at.time_since_epoch().count()));
        }
        for (const auto& [at, radio, dbm] : host.energies) tell(at, fmt::format("energy {} dBm", dbm));
    }
    std::ranges::sort(lines);
    for (const std::uint64_t tries : bench.air.counters().to_devices) lines.push_back(fmt::format("{} tries", tries));
    return lines;
}

class BothWays {
public:
    explicit BothWays(std::uint64_t seed) : loading(setup(seed)), opening(setup(seed)), random_(~seed) {
        for (std::size_t device = 0; device < devices; ++device) {
            if (random_.chance(0.5)) forget_channel(device);
            tables_.push_back(any_table(random_, loading.bench.local(device, 0us)));
            loading.bench.radio(device).load_windows(tables_.back());
            openers_.emplace_back(opening, device, tables_.back());
        }
    }

    /// Returns false once a host could not open a window in time, because two were pending.
    bool step() {
        for (RandomHosts* hosts : {&loading, &opening}) {
            hosts->act();
            hosts->bench.run_for(0us);
        }
        if (const std::size_t device = random_.below(20 * devices); device < devices) {
            loading.bench.radio(device).load_windows(tables_[device]);
        }
        opening.pause();
        // In a long pause, the tables run on for many windows untouched.
        const Duration until = loading.bench.now() + loading.pause() + (random_.chance(0.01) ? 50ms : 0ms);
        while (!refused()) {
            WindowOpener& opener = *std::ranges::min_element(openers_, {}, &WindowOpener::order_at);
            const Duration next = std::min(opener.order_at(), until);
            for (RandomHosts* hosts : {&loading, &opening}) hosts->bench.run_to(next);
            if (opener.order_at() > until) return true;
            opener.order();
            opening.bench.run_for(0us);
        }
        return false;
    }

    RandomHosts loading;
    RandomHosts opening;

private:
    /// With no host delay, a refusal ends the run before the window would have had an effect.
    static RandomHosts::Setup setup(std::uint64_t seed) {
        return {.seed = seed, .orders_seed = seed, .clock_ppm = seed % 2 == 0 ? 40.0 : 1000.0, .delays_host = false};
    }

    void forget_channel(std::size_t device) {
        for (RandomHosts* hosts : {&loading, &opening}) {
            hosts->bench.air.set_power(device, false);
            hosts->bench.air.set_power(device, true);
        }
    }

    [[nodiscard]] bool refused() const {
        return std::ranges::any_of(opening.bench.hosts, [](const Bench::Host& host) {
            return !host.failures.empty() && host.failures.back().event.cause == WindowFailure::Cause::no_room;
        });
    }

    Random random_;
    std::vector<WindowTable> tables_;
    std::vector<WindowOpener> openers_;
};

TEST(TableOfWindows, ActsAsIfTheHostOpenedEachInTime) {
    std::size_t frames = 0;
    for (std::uint64_t seed = 1; seed <= 600; ++seed) {
        BothWays run(seed);
        for (int step = 0; step < 3000 && run.step(); ++step) {
        }
        ASSERT_EQ(story(run.loading.bench), story(run.opening.bench)) << "seed " << seed;
        for (const Bench::Host& host : run.loading.bench.hosts) frames += host.frames.size();
    }
    EXPECT_GT(frames, 5000);
}

}  // namespace
}  // namespace punctual::table_property_test
