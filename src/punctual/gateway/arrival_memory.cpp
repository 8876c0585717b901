#include "punctual/gateway/arrival_memory.hpp"

#include <utility>

#include "punctual/gateway/stored_format.hpp"

namespace punctual {

void ArrivalMemory::on_directory(Instant now, const Directory& lists) {
    if (std::exchange(departures_, lists.past.departures) != lists.past.departures) started_ = now;
}

void ArrivalMemory::add(const Arrival& arrival) {
    keep({arrival.flow, arrival.serial, arrival.payload, arrival.sent_after});
}

void ArrivalMemory::add_copies(Instant now, const wire::Batch& batch) {
    for_each_row(batch, [&](const BatchRow& row) {
        if (row.kind == wire::RowKind::arrival) keep({row.flow, row.serial, row.labelled_payload(), now, true});
    });
}

void ArrivalMemory::keep(const wire::LastArrival& arrival) {
    if (number(arrival.flow) >= last_.size()) last_.resize(number(arrival.flow) + std::size_t{1});
    std::optional<wire::LastArrival>& last = last_[number(arrival.flow)];
    if (!last || arrival.supersedes(*last)) last = arrival;
}

wire::LastArrivals ArrivalMemory::answer(Instant now, const wire::LastArrivalsWanted& wanted) const {
    wire::LastArrivals known{.asked_at = wanted.asked_at, .answered_at = now, .started = started_};
    known.arrivals.reserve(last_.size());
    for (const std::optional<wire::LastArrival>& arrival : last_) {
        if (arrival) known.arrivals.push_back(*arrival);
    }
    return known;
}

}  // namespace punctual
