#include "punctual/gateway/departures.hpp"

#include <algorithm>

namespace punctual {
namespace {

constexpr const char* settled_note = "departed";
constexpr const char* before_disk_note = "left-before-disk";

std::vector<Departure> listed(const std::set<Departure>& departures) { return {departures.begin(), departures.end()}; }

void set_member(std::set<Address>& peers, Address peer, bool is_in) {
    is_in ? void(peers.insert(peer)) : void(peers.erase(peer));
}

}  // namespace

Departures::Departures(Address own, const Notes& notes, BatchLog& log, const Ring& ring)
    : own_(own),
      new_disk_(!log.newest_time() || is_damaged_note(notes, before_disk_note)),
      left_before_disk_(find_note<std::uint32_t>(notes, before_disk_note).value_or(0)),
      log_(log),
      ring_(ring) {
    if (const auto kept = find_note<std::vector<Departure>>(notes, settled_note))
        settled_ = {kept->begin(), kept->end()};
}

void Departures::set_directory(const Directory& directory) {
    const std::vector<Departure>& departures = directory.past.departures;
    const auto entry = std::ranges::find(directory.devices, own_, &DeviceEntry::address);
    const auto last = std::ranges::find(departures, own_, &Departure::address);
    const bool is_listed = entry != directory.devices.end() && entry->role == Role::gateway;
    returns_ = is_listed && last != departures.end() ? last->count : 0;
    learn(departures);
}

void Departures::learn(const std::vector<Departure>& departures) {
    for (Departure departure : departures) {
        // Gateways that missed different versions disagree on that, and it is still one departure.
        departure.replaced = 0;
        if (new_disk_ && departure.address == own_ && departure.count > left_before_disk_) {
            left_before_disk_ = departure.count;
            log_.set_note(before_disk_note, to_note(left_before_disk_));
        }
        if (settled_.contains(departure) || !open_.insert(departure).second) continue;
        informed_ = level_with_ = level_ = {};
    }
}

wire::Departed Departures::describe() const { return {listed(open_), listed(settled_), is_everyone(level_with_)}; }

void Departures::on_offer(Address peer, const wire::Offer& offer) {
    settle(offer.departed.settled);
    learn(offer.departed.open);
    const bool informed =
        !open_.empty() && offer.trust == wire::Offer::Trust::whole && std::ranges::includes(offer.departed.open, open_);
    set_member(informed_, peer, informed);
    set_member(level_, peer, informed && offer.departed.level);
}

void Departures::on_level_with(Address peer) {
    if (informed_.contains(peer)) level_with_.insert(peer);
}

bool Departures::repaired() const { return !open_.empty() && is_everyone(level_with_) && is_everyone(level_); }

void Departures::settle_own() {
    std::vector<Departure> undone;
    std::ranges::copy_if(open_, std::back_inserter(undone), [&](const Departure& departure) {
        return departure.address == own_ && departure.count > left_before_disk_ && departure.count <= returns_;
    });
    settle(undone);
}

void Departures::settle(const std::vector<Departure>& departures) {
    const std::size_t known = settled_.size();
    for (const Departure& departure : departures) {
        open_.erase(departure);
        settled_.insert(departure);
    }
    if (settled_.size() > known) log_.set_note(settled_note, to_note(listed(settled_)));
}

std::string Departures::name_of(Address gateway) const {
    for (const auto* departures : {&open_, &settled_}) {
        const auto found = std::ranges::find(*departures, gateway, &Departure::address);
        if (found != departures->end()) return found->name;
    }
    return {};
}

bool Departures::is_everyone(const std::set<Address>& peers) const {
    return std::ranges::all_of(ring_.others(),
                               [&](const Ring::Member& member) { return peers.contains(member.address); });
}

}  // namespace punctual
