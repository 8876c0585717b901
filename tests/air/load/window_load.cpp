// Measures what receive windows cost the radio model: window_load PLANT table|table+listen|single|listen [SECONDS]
// Each device has 12 windows in 33 ms, and 30,000 frames a second go to the windows of nearest neighbours.
// With `single` the hosts open each window themselves. With `listen` there are none, and each stays on one channel.

#include <fmt/core.h>

#include <ctime>
#include <queue>

#include "punctual/air/air.hpp"
#include "punctual/core/random.hpp"

namespace punctual {
namespace {

constexpr Duration period = 33ms;
constexpr std::uint32_t windows_each = 12;
constexpr Duration window_length = 400us;
constexpr double frames_per_s = 30'000;
/// How long before a window its orders are given.
constexpr Duration lead = 300us;

class WindowLoad final : public AirListener {
public:
    WindowLoad(const Plant& plant, const std::string& mode)
        : plant_(plant), opens_singly_(mode == "single"), air_(plant, {}, *this) {
        const auto& channels = plant.radio.hardware.channels;
        const auto any_channel = [&] { return channels[random_.below(static_cast<std::uint32_t>(channels.size()))]; };
        for (std::size_t device = 0; device < plant.positions.size(); ++device) {
            WindowTable table{air_.clock(device).local(TrueTime(1ms)), period};
            const Channel home = any_channel();
            for (std::uint32_t place = 0; place < windows_each; ++place) {
                const Channel channel = any_channel();
                table.windows.push_back({mode == "listen" ? home : channel,
                                         period * place / windows_each + random_.between(0us, 2ms), window_length});
            }
            Radio& radio = air_.radio({device, 0});
            if (mode.ends_with("listen")) radio.listen(home);
            if (mode.starts_with("table")) radio.load_windows(table);
            tables_.push_back(std::move(table));
            nearest_.push_back(nearest(device));
            if (opens_singly_) plan_window(device, 0);
        }
        for (std::size_t device = 0; device < tables_.size(); ++device) plan_frame(device);
    }

    void run(Duration length) {
        const std::clock_t began = std::clock();
        for (; opens_singly_ && std::get<TrueTime>(openings_.top()) < TrueTime(length); openings_.pop()) {
            const auto [at, device, serial] = openings_.top();
            air_.advance_to(at);
            air_.radio({device, 0}).open_window(window(device, serial));
            plan_window(device, serial + 1);
        }
        air_.advance_to(TrueTime(length));
        const double busy_s = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;

        const AirCounters& counters = air_.counters();
        const auto per_s = [&](std::uint64_t count) { return static_cast<double>(count) / to_seconds(length); };
        fmt::print("{} radios, {:.0f} frames and {:.0f} acknowledgements a second: {:.3f} s a second, {:.2f} us each\n",
                   tables_.size(), per_s(counters.frames), per_s(counters.acks), busy_s / to_seconds(length),
                   1e6 * busy_s / static_cast<double>(counters.frames + counters.acks));
    }

    void on_frame(TrueTime /*now*/, RadioPlace /*place*/, const Reception& /*reception*/) override {}
    void on_energy(TrueTime /*now*/, RadioPlace /*place*/, Channel /*channel*/, float /*dbm*/) override {}
    void on_transmit_done(TrueTime /*now*/, RadioPlace place, const TransmitResult& /*result*/) override {
        plan_frame(place.device);
    }

private:
    using Opening = std::tuple<TrueTime, std::size_t, std::int64_t>;

    [[nodiscard]] std::size_t nearest(std::size_t device) const {
        const Position here = plant_.positions[device].value();
        std::pair best{std::numeric_limits<double>::max(), device};
        for (std::size_t other = 0; other < plant_.positions.size(); ++other) {
            const Position there = plant_.positions[other].value();
            if (other != device) best = std::min(best, {std::hypot(there.x_m - here.x_m, there.y_m - here.y_m), other});
        }
        return best.second;
    }

    [[nodiscard]] ReceiveWindow window(std::size_t device, std::int64_t serial) const {
        const WindowTable& table = tables_[device];
        const WindowTable::Window& window = table.windows[static_cast<std::size_t>(serial % windows_each)];
        return {window.channel, table.period_start(serial / windows_each) + window.offset, window.length};
    }

    void plan_window(std::size_t device, std::int64_t serial) {
        openings_.emplace(air_.clock(device).when(window(device, serial).from) - lead, device, serial);
    }

    void plan_frame(std::size_t device) {
        const std::size_t target = nearest_[device];
        // Waiting for the next period's window, and then sending, take a period and a little more on average.
        const Duration mean_gap = from_seconds(static_cast<double>(tables_.size()) / frames_per_s) - period - 2ms;
        const TrueTime ready = air_.now() + random_.exponential(std::max<Duration>(mean_gap, 1ms));
        const std::int64_t next_period = tables_[target].period_at(air_.clock(target).local(ready)) + 1;
        const ReceiveWindow aim = window(target, next_period * windows_each + random_.below(windows_each));
        const auto& devices = plant_.directory.devices;
        air_.radio({device, 0})
            .transmit({.frame = {devices[device].address, devices[target].address, 0, FrameBody(30)},
                       .channel = aim.channel,
                       .wants_ack = true,
                       .at = air_.clock(device).local(air_.clock(target).when(aim.from + window_length / 2))});
    }

    const Plant& plant_;
    bool opens_singly_;
    Air air_;
    Random random_{1};
    std::vector<WindowTable> tables_;
    std::vector<std::size_t> nearest_;
    std::priority_queue<Opening, std::vector<Opening>, std::greater<>> openings_;
};

}  // namespace
}  // namespace punctual

int main(int count, char** values) try {
    using namespace punctual;
    const std::vector<std::string> arguments(values, values + count);
    const std::vector<std::string> modes{"table", "table+listen", "single", "listen"};
    if (count < 3 || std::ranges::count(modes, arguments[2]) == 0) {
        throw BadInput("usage: window_load PLANT table|table+listen|single|listen [SECONDS]");
    }
    const Plant plant = load_plant(arguments[1]);
    WindowLoad(plant, arguments[2]).run(from_seconds(count > 3 ? std::stod(arguments[3]) : 10));
    return 0;
} catch (const std::exception& error) {
    std::fputs(fmt::format("{}\n", error.what()).c_str(), stderr);
    return 2;
}
