#pragma once

#include "punctual/gateway/plant_clock.hpp"
#include "punctual/mesh/place.hpp"
#include "punctual/wire/core_fields.hpp"

namespace punctual {

/// What a gateway that stops in good order leaves for its next start, which may be of a later release.
struct SavedPlace {
    /// Goes up when a field list changes, here or in LinkEstimate. A start ignores any other version.
    static constexpr std::uint8_t this_version = 5;

    std::uint8_t version = this_version;
    std::uint64_t boot_count = 0;  ///< Every start raises it, so only the very next one can resume.
    Instant left_at;
    UtcTime left_at_utc;  ///< Shows whether the next start is on the same monotonic clock.
    PlantClock::Reckoning plant_time{};
    bool on_air = false;
    bool serving = false;
    mesh::Place mesh;

    static auto fields(auto& self) {
        return std::tie(self.version, self.boot_count, self.left_at, self.left_at_utc, self.plant_time, self.on_air,
                        self.serving, self.mesh);
    }
};

template <>
struct Fields<mesh::Lifetime> {
    static auto of(auto& self) { return std::tie(self.epoch, self.began, self.told_at); }
};

template <>
struct Fields<mesh::FrameGuard::Sender> {
    static auto of(auto& self) { return std::tie(self.address, self.counter, self.heard_at); }
};

template <>
struct Fields<mesh::Advert> {
    static auto of(auto& self) { return std::tie(self.rank, self.hops, self.state); }
};

/// What is left out matters only to a device, or is worked out again within a second.
template <>
struct Fields<mesh::Neighbour> {
    static auto of(auto& self) {
        return std::tie(self.address, self.channel, self.advert, self.link, self.lifetime, self.hello_counter,
                        self.inward_margin_db);
    }
};

template <>
struct Fields<mesh::Place::WayDown> {
    static auto of(auto& self) {
        auto& hop = self.hop;
        return std::tie(self.flow, hop.next, hop.advert, hop.slack, hop.sideways, hop.offered_at);
    }
};

template <>
struct Fields<mesh::Place> {
    static auto of(auto& self) {
        auto& [lifetime, recent_senders, neighbours, ways_down, latest_serials] = self;
        return std::tie(lifetime, recent_senders, neighbours, ways_down, latest_serials);
    }
};

}  // namespace punctual
