#include "punctual/migration/adoption.hpp"

#include <algorithm>
#include <set>

namespace punctual {
namespace {

/// The first version of the store that has a table.
constexpr std::uint8_t version_with_ids = 3;
constexpr const char* doubt_note = "doubt";

// These are the released formats, and must not change.
struct Loss {
    wire::TimeSpan span;
    Address first{};
    Address second{};
    static auto fields(auto& self) { return std::tie(self.span, self.first, self.second); }
};

struct DamageLoss {
    std::uint64_t life = 0;
    std::uint64_t number = 0;
    Loss loss;
    Holdings unseen;  ///< It was withdrawn if this is empty.
    static auto fields(auto& self) { return std::tie(self.life, self.number, self.loss, self.unseen); }
};

struct Lives {
    struct OfPeer {
        Address peer{};
        std::vector<std::uint64_t> lives;
        static auto fields(auto& self) { return std::tie(self.peer, self.lives); }
    };

    std::vector<std::uint64_t> own;
    std::vector<OfPeer> peers;
    static auto fields(auto& self) { return std::tie(self.own, self.peers); }
};

struct SettledDeparture {
    Address address{};
    std::uint32_t count = 0;
    std::string name;
    std::uint32_t replaced = 0;
    static auto fields(auto& self) { return std::tie(self.address, self.count, self.name, self.replaced); }
};

template <class T>
T note_or_empty(const Notes& notes, const std::string& name) {
    return find_note<T>(notes, name).value_or(T{});
}

StoreId id_at(Address address) { return StoreId{number(address)}; }

std::vector<wire::TimeSpan> losses_in(const Notes& notes) {
    std::vector<wire::TimeSpan> spans;
    for (const Loss& loss : note_or_empty<std::vector<Loss>>(notes, "losses")) spans.push_back(loss.span);
    for (const DamageLoss& each : note_or_empty<std::vector<DamageLoss>>(notes, "damage-losses")) {
        if (!each.unseen.empty()) spans.push_back(each.loss.span);
    }
    return spans;
}

std::set<Address> gateways_that_ran(const Notes& notes, const BatchLog& log) {
    std::set<Address> gateways;
    for (const Holdings::Stream& stream : log.holdings().streams()) gateways.insert(stream.id.origin);
    for (const Lives::OfPeer& each : note_or_empty<Lives>(notes, "lives").peers) gateways.insert(each.peer);
    return gateways;
}

}  // namespace

std::optional<Adoption> adopt_store(const GatewayConfig& config, const Directory& directory, const Notes& notes,
                                    const BatchLog& log) {
    const auto is_released = [](const auto& note) {
        return open_record(note.second) && note.second[0] < version_with_ids;
    };
    if (std::ranges::none_of(notes, is_released)) return std::nullopt;

    Adoption found{id_at(config.address), {}, find_note<wire::TimeSpan>(notes, doubt_note)};
    // A clean stop was noted only by a disk that lacked nothing as far as it knew.
    found.was_refilling = found.doubt && found.doubt->from == UtcTime{} && log.newest_time() &&
                          find_note<std::uint64_t>(notes, "stopped") != config.boot_count;
    merge(found.table, StoreTable{.founded = true, .adopted_losses = losses_in(notes)});

    const auto settled = note_or_empty<std::vector<SettledDeparture>>(notes, "departed");
    for (const Address gateway : gateways_that_ran(notes, log)) {
        const auto listed = std::ranges::find(directory.devices, gateway, &DeviceEntry::address);
        const auto left = std::ranges::find(directory.past.departures, gateway, &Departure::address);
        if (listed != directory.devices.end() && listed->role == Role::gateway) {
            merge(found.table, wire::StoreRecord{id_at(gateway), gateway, listed->name});
        } else if (left != directory.past.departures.end()) {
            // One that was not settled is found gone like any store that the lists lack.
            wire::StoreRecord store{id_at(gateway), gateway, left->name};
            const auto is_this = [&](const auto& each) { return each.address == gateway && each.count >= left->count; };
            if (std::ranges::any_of(settled, is_this)) store.gone = {{}, wire::GoneStore::State::settled};
            merge(found.table, store);
        }
    }
    return found;
}

bool has_released_doubt(const Notes& notes) { return notes.contains(doubt_note); }

}  // namespace punctual
