#pragma once

#include <cstdint>
#include <tuple>

namespace punctual {

/// What a gateway works with. After a restart it has to find all of that again.
struct Company {
    bool has_radios = false;
    bool can_store = false;  ///< On two disks.
    bool caught_up = false;
    std::uint64_t peers = 0;        ///< That have a link.
    std::uint64_t controllers = 0;  ///< That have been let in.

    static auto fields(auto& self) {
        return std::tie(self.has_radios, self.can_store, self.caught_up, self.peers, self.controllers);
    }
    /// Whether readings and commands pass again.
    [[nodiscard]] bool carries_as(const Company& before) const {
        return has_radios && can_store && (controllers > 0 || before.controllers == 0);
    }
    [[nodiscard]] bool has_all_of(const Company& before) const {
        return carries_as(before) && (caught_up || !before.caught_up) && peers >= before.peers &&
               controllers >= before.controllers;
    }
};

}  // namespace punctual
