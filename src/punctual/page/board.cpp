#include "punctual/page/board.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <set>
#include <utility>

namespace punctual::page {
namespace {

void end_last(std::deque<Spell>& spells, TrueTime at) {
    if (!spells.empty() && !spells.back().until) spells.back().until = at;
}

}  // namespace

Board::Board(Directory directory, Duration step, std::size_t steps)
    : directory_(std::move(directory)),
      step_(step),
      flows_(directory_.flows.size(), {std::vector<Slot>(steps)}),
      totals_(steps) {}

void Board::set_directory(Directory directory, TrueTime now) {
    const Directory old = std::exchange(directory_, std::move(directory));
    std::map<FlowId, Flow> before;
    for (std::size_t i = 0; i < flows_.size(); ++i) before[old.flows[i].spec.id] = std::move(flows_[i]);
    flows_.clear();
    for (const FlowEntry& entry : directory_.flows) {
        auto kept = before.extract(entry.spec.id);
        flows_.push_back(kept ? std::move(kept.mapped()) : Flow{std::vector<Slot>(totals_.size())});
        flows_.back().removed.reset();
    }
    for (const FlowEntry& entry : old.flows) {
        auto gone = before.extract(entry.spec.id);
        if (!gone) continue;
        directory_.flows.push_back(entry);
        flows_.push_back(std::move(gone.mapped()));
        if (flows_.back().removed) continue;
        flows_.back().removed = now;
        add_change(flows_.size() - 1, {now, report::State::closed, "closed", "it was taken off the plant's list"});
    }

    std::set<Address> listed;
    for (const DeviceEntry& device : directory_.devices) {
        listed.insert(device.address);
        removed_devices_.erase(device.address);
        if (device.role != Role::gateway) forget_gateway(device.address);
    }
    for (const DeviceEntry& device : old.devices) {
        if (listed.contains(device.address)) continue;
        directory_.devices.push_back(device);
        removed_devices_.try_emplace(device.address, now);
        if (const auto spells = spells_.find(device.address); spells != spells_.end()) end_last(spells->second, now);
    }
}

bool Board::forget_removed() {
    const auto long_gone = [this](std::optional<TrueTime> removed) {
        return removed && step_of(*removed) < first_step();
    };
    bool any = false;
    for (std::ptrdiff_t i = std::ssize(flows_) - 1; i >= 0; --i) {
        const auto flow = flows_.begin() + i;
        if (!long_gone(flow->removed)) continue;
        flows_.erase(flow);
        directory_.flows.erase(directory_.flows.begin() + i);
        any = true;
    }
    for (auto gone = removed_devices_.begin(); gone != removed_devices_.end();) {
        if (!long_gone(gone->second)) {
            ++gone;
            continue;
        }
        std::erase_if(directory_.devices, [&](const DeviceEntry& device) { return device.address == gone->first; });
        forget_gateway(gone->first);
        gone = removed_devices_.erase(gone);
        any = true;
    }
    return any;
}

void Board::forget_gateway(Address gateway) {
    spells_.erase(gateway);
    loads_.erase(gateway);
}

std::optional<TrueTime> Board::removed(Address device) const {
    const auto found = removed_devices_.find(device);
    return found == removed_devices_.end() ? std::nullopt : std::optional{found->second};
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
    end_last(spells, row.at);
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
