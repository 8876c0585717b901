#include "punctual/mesh/forward/rank.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

constexpr int classes_per_priority = 3;
constexpr int heavy_class = classes_per_priority * (lowest_priority + 1);
static_assert(heavy_class + 1 == last_class);

/// From each of these payloads on, a message takes nearly twice the air of the group before.
constexpr std::array<std::size_t, 3> bulky_from{8, 16, 32};
constexpr int places = ranks_per_class / (bulky_from.size() + 1);

FlowRank rank_of(FlowId flow, int priority, std::size_t payload_bytes, Tenure tenure, bool spare) {
    // Multiples of the golden ratio spread any run of numbers evenly.
    const std::uint32_t spread = number(flow) * 0x9E3779B9U;
    const auto bulk = static_cast<int>(std::ranges::upper_bound(bulky_from, payload_bytes) - bulky_from.begin());
    const int place = bulk * places + static_cast<int>(std::uint64_t{spread} * places >> 32);
    // All priorities share each of the last two classes.
    const int shared_place = (priority * ranks_per_class + place) / (lowest_priority + 1);
    const auto rank = [](int traffic_class, int within) {
        return static_cast<FlowRank>(traffic_class * ranks_per_class + within);
    };
    const int loops = priority * classes_per_priority;
    if (tenure < Tenure::single) return rank(loops, 1 + number(tenure));
    if (spare && tenure != Tenure::single) return rank(last_class, shared_place);
    if (tenure == Tenure::heavy_newcomer) return rank(heavy_class, shared_place);
    return rank(loops + (tenure == Tenure::single ? 1 : 2), place);
}

}  // namespace

bool is_vital(FlowRank rank) {
    const int traffic_class = class_of(rank);
    return traffic_class < classes_per_priority ||
           (traffic_class < heavy_class && traffic_class % classes_per_priority == 0);
}

bool is_vital(const Message& message) {
    if (message.kind == Kind::proof && !message.extra) return message.priority == 0;
    return is_vital(rank_of(message.flow, message.priority, 0, message.tenure, message.is_spare()));
}

FlowRank rank_of(const FlowSpec& flow, Tenure tenure, bool spare) {
    return rank_of(flow.id, std::min(flow.priority, lowest_priority), flow.payload_bytes, tenure, spare);
}

FlowRank rank_of(const Message& message) {
    if (message.extra) return rank_of(message.flow, message.priority, 0, message.tenure, false);
    if (message.kind == Kind::proof || message.kind == Kind::late_reading) return 0;
    return rank_of(message.flow, message.priority, message.payload.size(), message.tenure, message.is_spare());
}

}  // namespace punctual::mesh
