#include "punctual/gateway/damage_list.hpp"

#include <algorithm>

namespace punctual {
namespace {

// Every tick goes over them. Further ones join the nearest in time.
constexpr std::size_t most_finds = 64;

void join_damage(wire::Damage& into, const wire::Damage& other) {
    into.times = into.batches.empty() ? other.times : into.times.joined(other.times);
    into.batches.add(other.batches);
}

}  // namespace

void DamageList::add(const wire::Damage& find) {
    if (find.batches.empty()) return;
    join_damage(all_, find);
    if (finds_.size() < most_finds) return finds_.push_back(find);
    const auto distance = [&](const wire::Damage& other) {
        return std::max(other.times.from - find.times.to, find.times.from - other.times.to);
    };
    join_damage(*std::ranges::min_element(finds_, {}, distance), find);
}

void DamageList::remove(const Holdings& batches) {
    if (!all_.batches.overlaps(batches)) return;
    for (wire::Damage& find : finds_) find.batches.remove(batches);
    sum_up();
}

wire::Damage DamageList::take(const std::function<bool(const wire::Damage&)>& is_hopeless) {
    wire::Damage taken;
    for (const wire::Damage& find : finds_) {
        if (is_hopeless(find)) join_damage(taken, find);
    }
    remove(taken.batches);
    return taken;
}

bool DamageList::overlaps(const wire::TimeSpan& span) const {
    return std::ranges::any_of(finds_, [&](const wire::Damage& find) { return find.times.overlaps(span); });
}

void DamageList::sum_up() {
    std::erase_if(finds_, [](const wire::Damage& find) { return find.batches.empty(); });
    all_.batches = {};
    for (const wire::Damage& find : finds_) join_damage(all_, find);
}

}  // namespace punctual
