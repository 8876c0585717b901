#include "punctual/page/board.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

namespace punctual::page {
namespace {

void end_last(std::deque<Spell>& spells, TrueTime at) {
    if (!spells.empty() && !spells.back().until) spells.back().until = at;
}

/// When a device was taken off the list, if it has not come back.
std::optional<TrueTime> removal(const Spans& absences) {
    return !absences.empty() && absences.back().until == end_of_time ? std::optional(absences.back().from)
                                                                     : std::nullopt;
}

}  // namespace

Board::Board(Directory directory, Duration step, std::size_t steps) : step_(step), totals_(steps) {
    set_directory(std::move(directory), {});
}

void Board::set_directory(Directory directory, TrueTime now) {
    const Directory old = std::exchange(directory_, std::move(directory));
    std::map<FlowId, Flow> before;
    for (std::size_t i = 0; i < flows_.size(); ++i) before[old.flows[i].spec.id] = std::move(flows_[i]);
    flows_.clear();
    for (const FlowEntry& entry : directory_.flows) {
        if (auto kept = before.extract(entry.spec.id)) {
            flows_.push_back(std::move(kept.mapped()));
        } else {
            const bool from_start = old.devices.empty();
            flows_.push_back({.slots = std::vector<Slot>(totals_.size()), .listings = {{{}, entry, from_start}}});
            if (!from_start)
                flows_.back().changes = {{{}, report::State::closed, "closed", "it was not on the plant's list yet"}};
        }
        relist(flows_.size() - 1, {now, entry});
    }
    for (const FlowEntry& entry : old.flows) {
        auto gone = before.extract(entry.spec.id);
        if (!gone) continue;
        directory_.flows.push_back(entry);
        flows_.push_back(std::move(gone.mapped()));
        relist(flows_.size() - 1, {now, entry, false});
    }
    if (!old.devices.empty()) relist_devices(old, now);
}

void Board::relist(std::size_t flow, Listing listing) {
    std::deque<Listing>& listings = flows_[flow].listings;
    if (listing.listed != listings.back().listed) {
        add_change(flow, listing.listed ? report::Change{listing.from}
                                        : report::Change{listing.from, report::State::closed, "closed",
                                                         "it was taken off the plant's list"});
    } else if (listing.entry == listings.back().entry) {
        return;
    }
    listings.push_back(std::move(listing));
    if (listings.size() > most_changes) listings.pop_front();
}

void Board::relist_devices(const Directory& old, TrueTime now) {
    std::map<Address, const DeviceEntry*> gone;
    for (const DeviceEntry& device : old.devices) gone.emplace(device.address, &device);
    for (const DeviceEntry& device : directory_.devices) {
        if (gone.erase(device.address) == 0) {
            absences_[device.address] = {{{}, now}};
        } else if (removal(absences(device.address))) {
            absences_[device.address].back().until = now;
        }
        if (device.role != Role::gateway) forget_gateway(device.address);
    }
    for (const auto& [address, device] : gone) {
        directory_.devices.push_back(*device);
        if (!removal(absences(address))) absences_[address].push_back({now, end_of_time});
        if (const auto spells = spells_.find(address); spells != spells_.end()) end_last(spells->second, now);
    }
}

bool Board::forget_removed() {
    bool any = false;
    for (std::ptrdiff_t i = std::ssize(flows_) - 1; i >= 0; --i) {
        const auto flow = flows_.begin() + i;
        if (flow->listings.back().listed || step_of(flow->listings.back().from) >= first_step()) continue;
        flows_.erase(flow);
        directory_.flows.erase(directory_.flows.begin() + i);
        any = true;
    }
    for (auto gone = absences_.begin(); gone != absences_.end();) {
        const std::optional<TrueTime> removed = removal(gone->second);
        if (!removed || step_of(*removed) >= first_step()) {
            ++gone;
            continue;
        }
        std::erase_if(directory_.devices, [&](const DeviceEntry& device) { return device.address == gone->first; });
        forget_gateway(gone->first);
        gone = absences_.erase(gone);
        any = true;
    }
    return any;
}

void Board::forget_gateway(Address gateway) {
    spells_.erase(gateway);
    loads_.erase(gateway);
    known_gateways_.erase(gateway);
}

const Spans& Board::absences(Address device) const {
    static const Spans none;
    const auto found = absences_.find(device);
    return found == absences_.end() ? none : found->second;
}

bool Board::is_listed(Address device, Step step) const {
    return std::ranges::none_of(absences(device),
                                [&](Span away) { return step_of(away.from) <= step && step < step_of(away.until); });
}

const Listing& Board::listing(std::size_t flow, Step step) const {
    const auto& all = listings(flow);
    return *std::prev(std::partition_point(std::next(all.begin()), all.end(),
                                           [&](const Listing& each) { return step_of(each.from) <= step; }));
}

void Board::advance(TrueTime time) {
    const Step target = step_of(time);
    if (target > last_) survey_.forget_before(end_of(first_step()));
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

void Board::add_path(std::size_t flow, const PathRow& path, double commands_per_second) {
    const auto at = place(path.at);
    if (!at) return;
    Slot& slot = flows_[flow].slots[*at];
    slot.bound_ms = path.bound ? static_cast<float>(to_ms(*path.bound)) : Slot::unknown;
    slot.budget_left = path.budget_left;
    slot.commands_per_second = static_cast<float>(commands_per_second);
    slot.via = path.via;
    slot.hops = path.hops;
}

void Board::add_change(std::size_t flow, report::Change change) {
    auto& changes = flows_[flow].changes;
    change.at = std::max(change.at, changes.back().at);
    changes.push_back(std::move(change));
    // A loop's loss may have begun with a mark of one flow that ended long ago, and gone on with another's.
    const bool in_no_loop =
        std::ranges::all_of(listings(flow), [](const Listing& each) { return each.entry.loop.empty(); });
    while (in_no_loop && changes.size() > 2) {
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
    if (row.state == name(GatewayState::unknown)) return;
    const bool first_known = known_gateways_.insert(row.gateway).second;
    if (row.state == name(GatewayState::working)) return;
    spells.push_back({row.gateway, std::string(row.state), std::string(row.reason), row.at, {}, first_known});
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
