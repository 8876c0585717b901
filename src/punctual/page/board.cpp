#include "punctual/page/board.hpp"

#include <algorithm>
#include <cmath>
#include <functional>

namespace punctual::page {

Board::Board(Directory directory, Duration step, std::size_t steps)
    : directory_(std::move(directory)),
      step_(step),
      flows_(directory_.flows.size(), {std::vector<Slot>(steps)}),
      totals_(steps) {}

void Board::set_directory(Directory directory) {
    std::map<FlowId, Flow> before;
    for (std::size_t i = 0; i < flows_.size(); ++i) before[directory_.flows[i].spec.id] = std::move(flows_[i]);
    directory_ = std::move(directory);
    flows_.clear();
    for (const FlowEntry& entry : directory_.flows) {
        flows_.push_back(std::move(before[entry.spec.id]));
        flows_.back().slots.resize(totals_.size());
    }
    const auto unlisted = [this](const auto& kept) {
        const auto device = std::ranges::find(directory_.devices, kept.first, &DeviceEntry::address);
        return device == directory_.devices.end() || device->role != Role::gateway;
    };
    std::erase_if(spells_, unlisted);
    std::erase_if(loads_, unlisted);
}

void Board::advance(TrueTime time) {
    const Step target = step_of(time);
    for (last_ = std::max(last_, target - std::ssize(totals_)); last_ < target;) {
        const std::size_t reused = place(++last_);
        totals_[reused] = {};
        for (Flow& flow : flows_) flow.slots[reused] = {};
    }
}

std::optional<std::size_t> Board::place(TrueTime time) const {
    const Step step = step_of(time);
    return step < first_step() || step > last_ ? std::nullopt : std::optional{place(step)};
}

void Board::add_on_time(std::size_t flow, TrueTime sent, std::optional<Duration> delay) {
    const auto at = place(sent);
    if (!at) return;
    Slot& slot = flows_[flow].slots[*at];
    ++slot.on_time;
    ++totals_[*at].on_time;
    if (!delay) return;
    const auto ms = static_cast<float>(to_ms(*delay));
    ++slot.timed;
    slot.total_delay_ms += ms;
    slot.longest_delay_ms = std::fmax(slot.longest_delay_ms, ms);
}

void Board::add_misses(std::size_t flow, TrueTime sent, std::uint32_t count) {
    const auto at = place(sent);
    if (!at) return;
    flows_[flow].slots[*at].missed += count;
    totals_[*at].missed += count;
}

void Board::add_path(std::size_t flow, const PathRow& path) {
    const auto at = place(path.at);
    if (!at) return;
    Slot& slot = flows_[flow].slots[*at];
    slot.bound_ms = path.bound ? static_cast<float>(to_ms(*path.bound)) : Slot::unknown;
    slot.budget_left = path.budget_left;
    slot.via = path.via;
    slot.hops = path.hops;
}

void Board::add_change(std::size_t flow, report::Change change) {
    auto& changes = flows_[flow].changes;
    change.at = std::max(change.at, changes.back().at);
    changes.push_back(std::move(change));
    // A loop's loss may have begun with a mark of one flow that ended long ago, and gone on with another's.
    while (directory_.flows[flow].loop.empty() && changes.size() > 2) {
        const auto next = std::find_if_not(changes.begin() + 1, changes.end(), std::mem_fn(&report::Change::is_mark));
        if (next == changes.end() || step_of(next->at) >= first_step()) break;
        changes.erase(changes.begin(), next);
    }
    if (changes.size() <= most_changes) return;
    if (changes[0].is_mark() && changes[1].is_mark()) changes[1].at = changes[0].at;
    changes.pop_front();
}

void Board::add_gateway(const GatewayRow& row) {
    std::deque<Spell>& spells = spells_[row.gateway];
    if (!spells.empty() && !spells.back().until) spells.back().until = row.at;
    if (row.state == name(GatewayState::working) || row.state == name(GatewayState::unknown)) return;
    spells.push_back({row.gateway, std::string(row.state), std::string(row.reason), row.at});
    if (spells.size() > most_changes) spells.pop_front();
}

void Board::add_load(Address gateway, TrueTime at, double load) {
    std::map<Step, double>& loads = loads_[gateway];
    loads[step_of(at)] = load;
    if (loads.size() > totals_.size()) loads.erase(loads.begin());
}

std::optional<double> Board::load(Address device, Step step) const {
    const auto loads = loads_.find(device);
    if (loads == loads_.end()) return std::nullopt;
    const auto after = loads->second.upper_bound(step);
    return (after == loads->second.begin() ? after : std::prev(after))->second;
}

const Spell* Board::spell(Address gateway, Step step) const {
    const auto found = spells_.find(gateway);
    if (found == spells_.end()) return nullptr;
    const auto gravity = [](const Spell& spell) { return std::pair{spell.lost(), spell.at_fault()}; };
    const Spell* shown = nullptr;
    for (const Spell& spell : found->second) {
        if (step_of(spell.from) > step || (spell.until && last_showing(*spell.until) < step)) continue;
        if (shown == nullptr || gravity(spell) >= gravity(*shown)) shown = &spell;
    }
    return shown;
}

const Slot& Board::path(std::size_t flow, Step step) const {
    // Paths are stated about once a second, so a step may have none.
    const Step oldest = std::max(first_step(), step - 2);
    while (step > oldest && std::isnan(slot(flow, step).budget_left)) --step;
    return slot(flow, step);
}

const report::Change& Board::state(std::size_t flow, Step step) const {
    const auto& all = changes(flow);
    const auto at_end_of = [&](Step wanted) {
        return std::prev(std::partition_point(std::next(all.begin()), all.end(), [&](const report::Change& change) {
            return step_of(change.at) <= wanted;
        }));
    };
    const auto last = at_end_of(step);
    return *std::find_if(step_ > 1s ? at_end_of(step - 1) : last, last, std::mem_fn(&report::Change::is_mark));
}

}  // namespace punctual::page
