#pragma once

#include <map>
#include <vector>

#include "punctual/core/ids.hpp"
#include "punctual/mesh/plan/network_time.hpp"

namespace punctual::mesh {

/// Keeps a gateway that comes and goes from getting its cell back, as routers damp a flapping route. Each loss of a
/// cell costs its valves some of their budgets, whatever the cause: a cable, the power or noise.
///
/// A gateway that has left again is held off for longer than its longest recent gap between departures. So it is
/// trusted only once it has outlasted its own pattern, and a single outage costs no wait. Gateways share these records,
/// since the one that flaps may lose its memory (journal/mesh-trusting-gateways.md).
class FlapDamping {
public:
    struct Record {
        Address gateway{};
        NetworkTime left_at;          ///< The last time.
        Duration hold{};              ///< From then on.
        std::uint8_t departures = 0;  ///< Since it last stayed for long.

        static auto fields(auto& self) { return std::tie(self.gateway, self.left_at, self.hold, self.departures); }
    };

    enum class Cause : std::uint8_t {
        silence,   ///< On the wire. Its peers find that in 0.2 s, so it costs a valve a command or two.
        deafness,  ///< That takes 2 s to find, and costs a valve up to half of its budget.
    };
    void on_departure(NetworkTime now, Address gateway, Cause cause = Cause::silence);
    /// Takes a peer's records.
    void merge(const std::vector<Record>& records);

    [[nodiscard]] bool holds_off(NetworkTime now, Address gateway) const;
    [[nodiscard]] std::vector<Record> records() const;

private:
    std::map<Address, Record> records_;
};

}  // namespace punctual::mesh
