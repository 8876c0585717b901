#include "punctual/air/noise.hpp"

#include <algorithm>

#include "punctual/air/decibels.hpp"
#include "punctual/air/mixing.hpp"
#include "punctual/air/trace_file.hpp"

namespace punctual {
namespace {

using Reading = std::chrono::milliseconds;

}  // namespace

Noise::Noise(const Site& site, const Layout& layout, std::uint64_t seed)
    : layout_(layout),
      key_(mix(seed, "noise")),
      lowest_dbm_(static_cast<float>(site.radio().noise_dbm)),
      floor_milliwatts_(from_db(lowest_dbm_)) {
    if (!site.radio().noise_trace) return;
    trace_dbm_ = read_noise_trace(*site.radio().noise_trace);
    lowest_dbm_ = std::ranges::min(trace_dbm_);
}

void Noise::add_bursts(RadioId radio, Channel channel, Span during, Bursts& bursts) const {
    if (trace_dbm_.empty()) {
        bursts.emplace_back() = {during, floor_milliwatts_, true};
        return;
    }
    for (TrueTime start = std::chrono::floor<Reading>(during.from); start < during.until; start += Reading(1)) {
        bursts.push_back({during.within({start, start + Reading(1)}), from_db(dbm(radio, channel, start)), true});
    }
}

float Noise::traced_dbm(RadioId radio, Channel channel, TrueTime time) const {
    const std::uint64_t first = mix(mix(key_, layout_.device_of(radio)), channel) >> 1;
    return trace_dbm_[(first + static_cast<std::uint64_t>(time.time_since_epoch() / Reading(1))) % trace_dbm_.size()];
}

}  // namespace punctual
