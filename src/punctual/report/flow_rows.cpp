#include "punctual/report/flow_rows.hpp"

#include <algorithm>
#include <array>
#include <boost/algorithm/hex.hpp>
#include <boost/range/irange.hpp>

namespace punctual::report {

Change change_of(const StatusRow& row) {
    constexpr std::array<std::string_view, 5> names{"pending", "admitted", "degraded", "refused", "closed"};
    const auto state = static_cast<State>(std::ranges::find(names, row.state) - names.begin());
    return {row.at, state, std::string(row.state), std::string(row.reason), std::string(row.cause), row.blame};
}

std::size_t StateLog::index_at(TrueTime time) const {
    const auto all = changes();
    return static_cast<std::size_t>(std::ranges::upper_bound(all, time, {}, &Change::at) - all.begin());
}

std::span<const Change> StateLog::during(TrueTime first, TrueTime last) const {
    const std::size_t from = index_at(first);
    return std::span(entries_).subspan(from, std::max(from, index_at(last) + 1) - from);
}

bool StateLog::ever(State state, TrueTime first, TrueTime last) const {
    return std::ranges::count(during(first, last), state, &Change::state) > 0;
}

bool StateLog::admitted_throughout(TrueTime first, TrueTime last) const {
    const auto held = during(first, last);
    return !held.empty() && std::ranges::count(held, State::admitted, &Change::state) == std::ssize(held);
}

std::size_t place_of(const Sightings& rows, TrueTime time, std::size_t first) {
    const auto before = [&](std::size_t place) { return rows[place].at < time; };
    const auto places = boost::irange(first, rows.size());
    return *std::partition_point(places.begin(), places.end(), before);
}

void FlowRows::add(const MessageRow& row) {
    const std::array files{&sent, &delivered, &confirmed};
    files[number(row.stage)]->push_back({row.at, id_of(row.payload)});
}

void FlowRows::add(const StoredRow& row) {
    const PayloadId id = id_of(row.payload);
    Copies& known = copies_.edit(id);
    if (known.disks == 0) {
        known.first_disk = row.gateway;
        known.disks = 1;
    } else if (known.first_disk != row.gateway) {
        known.disks = 2;
    }
}

std::string FlowRows::hex(PayloadId payload) const { return boost::algorithm::hex_lower(payloads_.bytes_of(payload)); }

PayloadId FlowRows::id_of(ByteView payload) {
    const PayloadId id = payloads_.id_of(payload);
    if (id == copies_.size()) copies_.push_back({});
    return id;
}

}  // namespace punctual::report
