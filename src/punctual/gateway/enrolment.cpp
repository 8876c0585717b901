#include "punctual/gateway/enrolment.hpp"

#include <algorithm>

#include "punctual/gateway/stored_format.hpp"

namespace punctual {
namespace {

using wire::Enrolled;

constexpr const char* enrolment_note = "enrolment";

Enrolled merged(Enrolled one, const Enrolled& other) {
    if (one.departures != other.departures) return one.departures > other.departures ? one : other;
    one.counts = one.counts || other.counts;
    one.is_founder = one.is_founder || other.is_founder;
    std::set<Address> saved_by(one.saved_by.begin(), one.saved_by.end());
    saved_by.insert(other.saved_by.begin(), other.saved_by.end());
    if (one.counts) saved_by.clear();
    one.saved_by.assign(saved_by.begin(), saved_by.end());
    return one;
}

}  // namespace

Enrolment::Enrolment(Address self, const Notes& notes, BatchLog& log) : self_(self), log_(log) {
    const auto saved = find_note<std::vector<Enrolled>>(notes, enrolment_note);
    for (const Enrolled& entry : saved.value_or(std::vector<Enrolled>{})) entries_[entry.gateway] = entry;
}

void Enrolment::set_directory(const Directory& directory) {
    departures_.clear();
    added_.clear();
    for (const Departure& left : directory.past.departures) departures_[left.address] = left.count;
    for (const DeviceEntry& node : directory.devices) {
        if (node.role != Role::gateway) continue;
        departures_.try_emplace(node.address);
        if (node.address >= directory.past.named_from.value_or(broadcast)) added_.insert(node.address);
    }
}

void Enrolment::found() {
    std::vector<Enrolled> founders;
    founders.reserve(departures_.size());
    for (const auto& [gateway, departures] : departures_) founders.push_back({gateway, departures, true, true});
    merge(founders);
}

void Enrolment::adopt(const StoreTable& table) {
    std::vector<Enrolled> founders;
    for (const auto& [gateway, departures] : departures_) {
        if (!added_.contains(gateway) || std::ranges::count(table.stores, gateway, &wire::StoreRecord::address) > 0)
            founders.push_back({gateway, departures, true, true});
    }
    merge(founders);
}

void Enrolment::merge(const std::vector<Enrolled>& news) {
    const std::map<Address, Enrolled> before = entries_;
    for (const Enrolled& entry : news) {
        Enrolled& known = entries_.try_emplace(entry.gateway, entry).first->second;
        known = merged(known, entry);
    }
    if (entries_ != before) log_.set_note(enrolment_note, to_note(entries()));
}

void Enrolment::on_saved(const StoreTable& table, std::span<const Address> listed) {
    // Only a gateway itself begins its entry, so whoever has that has been told of its present store.
    if (find(self_) == nullptr && std::ranges::count(listed, self_) > 0) merge({{self_, departures_.at(self_)}});
    for (const Address gateway : listed) {
        const Enrolled* known = find(gateway);
        const auto is_its_store = [&](const wire::StoreRecord& store) {
            return store.address == gateway && !store.gone;
        };
        if (known == nullptr || known->counts || std::ranges::none_of(table.stores, is_its_store)) continue;
        Enrolled entry = merged(*known, {.gateway = gateway, .departures = known->departures, .saved_by = {self_}});
        const auto has_saved = [&](Address each) { return std::ranges::count(entry.saved_by, each) > 0; };
        entry.counts = std::ranges::all_of(listed, has_saved) ||
                       std::ranges::count_if(listed, [&](Address each) { return has_saved(each) && has(each); }) >= 2;
        merge({entry});
    }
}

std::vector<Enrolled> Enrolment::entries() const {
    std::vector<Enrolled> all;
    all.reserve(entries_.size());
    for (const auto& [gateway, entry] : entries_) all.push_back(entry);
    return all;
}

const Enrolled* Enrolment::find(Address gateway) const {
    const auto entry = entries_.find(gateway);
    const auto departures = departures_.find(gateway);
    if (entry == entries_.end() || departures == departures_.end()) return nullptr;
    return entry->second.departures >= departures->second ? &entry->second : nullptr;
}

bool Enrolment::has(Address gateway) const {
    const Enrolled* entry = find(gateway);
    return entry != nullptr && entry->counts;
}

bool Enrolment::is_founder(Address gateway) const {
    return entries_.contains(gateway) && entries_.at(gateway).is_founder;
}

}  // namespace punctual
