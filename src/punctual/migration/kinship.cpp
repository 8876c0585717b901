#include "punctual/migration/kinship.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace punctual {
namespace {

constexpr const char* adopted_note = "adopted-streams";

/// Every later release has written one of these notes at its first start.
bool is_of_first_release(const Notes& notes) { return !notes.contains("lives") && !notes.contains("stores"); }

/// Those whose batches this gateway keeps: itself, and the two before it in the ring.
std::set<Address> origins_kept_at(Address gateway, const Directory& directory) {
    std::vector<Address> ring;
    for (const DeviceEntry& node : directory.devices) {
        if (node.role == Role::gateway) ring.push_back(node.address);
    }
    std::ranges::sort(ring, std::greater{}, [&](Address each) { return std::pair(each <= gateway, each); });
    ring.resize(std::min(ring.size(), home_disks));
    return {ring.begin(), ring.end()};
}

}  // namespace

Kinship::Kinship(const Directory& directory, const Notes& notes, BatchLog& log, Ring& ring)
    : ring_(ring), own_(find_note<wire::AdoptedStreams>(notes, adopted_note).value_or(wire::AdoptedStreams{})) {
    if (notes.contains(adopted_note) || !is_of_first_release(notes)) return;
    const std::set<Address> origins = origins_kept_at(ring.self(), directory);
    for (const Holdings::Stream& stream : log.holdings().streams()) {
        if (origins.contains(stream.id.origin)) own_.streams.push_back(stream.id);
    }
    if (!own_.streams.empty()) log.set_note(adopted_note, to_note(own_));
}

Notes Kinship::vouching_notes() { return {{adopted_note, to_note(wire::AdoptedStreams{})}}; }

void Kinship::on_link_up(Address peer) {
    strangers_.erase(peer);
    if (!own_.streams.empty()) ring_.send(peer, own_);
}

void Kinship::on_streams(Address peer, const wire::AdoptedStreams& theirs) {
    const auto shares = [&](auto part) {
        return std::ranges::find_first_of(own_.streams, theirs.streams, {}, part, part) != own_.streams.end();
    };
    if (shares(std::identity{})) {
        has_kin_ = true;
    } else if (shares(&StreamId::origin)) {
        strangers_.insert(peer);
    }
}

std::string Kinship::trouble() const {
    if (strangers_.empty()) return {};
    const std::string stranger = ring_.name_of(*strangers_.begin());
    return fmt::format(
        "it does not work with {}, since their stores of 0.1.0 share no history and {} may be another plant's. Move "
        "that store away, or start its gateway once with --adopt-disk if you know that it is this plant's",
        stranger, has_kin_ ? stranger + "'s" : "its own");
}

}  // namespace punctual
