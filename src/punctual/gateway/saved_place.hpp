#pragma once

#include "punctual/gateway/company.hpp"
#include "punctual/gateway/plant_clock.hpp"
#include "punctual/mesh/root.hpp"
#include "punctual/wire/core_fields.hpp"
#include "punctual/wire/replication.hpp"

namespace punctual {

/// What a gateway that stops in good order leaves for its next start, which may be of a later release.
struct SavedPlace {
    std::uint64_t boot_count = 0;  ///< Every start raises it, so only the very next one can resume.
    Instant left_at;
    UtcTime left_at_utc;  ///< Shows whether the next start is on the same monotonic clock.
    PlantClock::Reckoning plant_time{};
    bool on_air = false;
    bool serving = false;
    MeshPlace mesh;
    Company company;
    std::vector<wire::CarriedCommand> commands;  ///< Those that came after its disk was closed.

    static auto fields(auto& self) {
        return std::tie(self.boot_count, self.left_at, self.left_at_utc, self.plant_time, self.on_air, self.serving,
                        self.mesh, self.company, self.commands);
    }
};

}  // namespace punctual
