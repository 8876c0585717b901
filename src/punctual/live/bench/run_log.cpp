#include "punctual/live/bench/run_log.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "punctual/controller/status.hpp"
#include "punctual/core/check.hpp"
#include "punctual/core/overloaded.hpp"
#include "punctual/host/log_line.hpp"

namespace punctual::live {
namespace {

/// Hosts that hear this late have lost the time of a whole try on the air.
constexpr Duration tolerable_host_delay = 4ms;

bool too_slow(const Tally& tally) {
    return tally.air_lags.quantile(0.99) > tolerable_air_lag || tally.host_delays.quantile(0.99) > tolerable_host_delay;
}

}  // namespace

void RunLog::take(const News& news) {
    std::visit(Overloaded{[](const Ready& /*ready*/) {}, [this](const Tally& tally) { take(tally); },
                          [this](const Census& census) { census_ = census; },
                          [this](const ScoredAir& air) {
                              std::array<std::uint8_t, sizeof scored_> bytes{};
                              check(air.counters.size() == bytes.size(), "the air is of another build");
                              std::ranges::copy(air.counters, bytes.begin());
                              scored_ = std::bit_cast<AirCounters>(bytes);
                          },
                          [this](const Notice& notice) { say(notice.text); }},
               news);
}

void RunLog::take(const Tally& tally) {
    for (Tally* sum : {&total_, &recent_}) {
        sum->host_delays += tally.host_delays;
        sum->gateway_delays += tally.gateway_delays;
        sum->air_lags += tally.air_lags;
        sum->frames += tally.frames;
        sum->acknowledged += tally.acknowledged;
    }
    for (const DropCount& drop : tally.drops) drops_[{drop.flow, drop.reason}] += drop.count;
}

void RunLog::say(const std::string& text) const {
    const Duration elapsed = zero_ ? std::max(net::machine_now() - *zero_, 0us) : 0us;
    host::log_line(fmt::format("{:5.0f} s  {}", to_seconds(elapsed), text));
}

void RunLog::show_progress() {
    const net::MachineTime now = net::machine_now();
    const double seconds = to_seconds(now - std::exchange(shown_at_, now));
    const Tally recent = std::exchange(recent_, {});
    std::string line;
    for (std::size_t state = 0; state < census_.flows.size(); ++state) {
        if (census_.flows[state] > 0)
            line += fmt::format("{} {}, ", census_.flows[state], name(static_cast<FlowState>(state)));
    }
    // Gateways that run elsewhere report nothing here.
    if (total_.acknowledged > 0)
        line += fmt::format("{:.0f} acknowledged/s, ", static_cast<double>(recent.acknowledged) / seconds);
    say(line + fmt::format("{:.0f} frames/s, p99 air lag {:.2f} ms and host delay {:.2f} ms{}",
                           static_cast<double>(recent.frames) / seconds, to_ms(recent.air_lags.quantile(0.99)),
                           to_ms(recent.host_delays.quantile(0.99)),
                           too_slow(recent) ? " (the machine is not keeping up)" : ""));
}

RunFigures RunLog::figures() const {
    RunFigures figures{.driver = "run", .frames = total_.frames, .air = scored_};
    figures.groups["live"] = {{"air_lag_p50_ms", to_ms(total_.air_lags.quantile(0.5))},
                              {"air_lag_p99_ms", to_ms(total_.air_lags.quantile(0.99))},
                              {"air_lag_max_ms", to_ms(total_.air_lags.quantile(1))},
                              {"host_delay_p50_ms", to_ms(total_.host_delays.quantile(0.5))},
                              {"host_delay_p99_ms", to_ms(total_.host_delays.quantile(0.99))},
                              {"gateway_delay_p99_ms", to_ms(total_.gateway_delays.quantile(0.99))},
                              {"machine_too_slow", too_slow(total_) ? 1 : 0}};
    return figures;
}

std::vector<DropCount> RunLog::drops() const {
    std::vector<DropCount> counts;
    for (const auto& [key, count] : drops_) counts.push_back({key.first, key.second, count});
    return counts;
}

std::string RunLog::slowness() const {
    if (!too_slow(total_)) return "";
    return fmt::format(
        "This machine was too slow or too busy for this plant. At the 99th percentile the air was {:.2f} ms behind "
        "the\n"
        "wall clock (limit {:g} ms), and hosts heard their radios {:.2f} ms late (limit {:g} ms). The figures are what "
        "was\n"
        "achieved in spite of that, and flows that it hurt were marked.\n",
        to_ms(total_.air_lags.quantile(0.99)), to_ms(tolerable_air_lag), to_ms(total_.host_delays.quantile(0.99)),
        to_ms(tolerable_host_delay));
}

}  // namespace punctual::live
