#pragma once

#include <optional>
#include <vector>

#include "punctual/wire/last_arrivals.hpp"
#include "punctual/wire/replication.hpp"

namespace punctual {

/// Each flow's last reading or receipt since this gateway started. Like the rows themselves, every one that has been
/// acknowledged is known to two gateways.
class ArrivalMemory {
public:
    ArrivalMemory(Instant now, const Directory& lists) : started_(now), departures_(lists.past.departures) {}

    /// A gateway that leaves takes its memory along, so this one then vouches only for what comes later.
    void on_directory(Instant now, const Directory& lists);

    /// This gateway has heard it, and it is on two disks.
    void add(const Arrival& arrival);
    /// A peer has just heard these.
    void add_copies(Instant now, const wire::Batch& batch);

    [[nodiscard]] const wire::LastArrival* find(FlowId flow) const {
        return number(flow) < last_.size() && last_[number(flow)] ? &*last_[number(flow)] : nullptr;
    }
    [[nodiscard]] wire::LastArrivals answer(Instant now, const wire::LastArrivalsWanted& wanted) const;

private:
    void keep(const wire::LastArrival& arrival);

    Instant started_;
    std::vector<Departure> departures_;
    std::vector<std::optional<wire::LastArrival>> last_;  ///< By flow number.
};

}  // namespace punctual
