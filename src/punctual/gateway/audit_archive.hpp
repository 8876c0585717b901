#pragma once

#include <map>
#include <set>

#include "punctual/gateway/stored_format.hpp"

namespace punctual {

/// The rows of the audit trail that have reached this disk, each in a note of its own, which outlives its segment.
class AuditArchive {
public:
    /// Each event has its own quota, so refusals and a restless controller's charges displace no change of the lists.
    static constexpr std::size_t most_of_an_event = 20'000;

    /// Takes its notes out of `found`, and puts their changes into `changes`, which must outlive this object.
    AuditArchive(Notes& found, Notes& changes);

    /// Of the rows that several gateways write for one deed, it keeps the first that it gets.
    void add(const wire::HistoryRow& row);
    /// The rows of that span with the first so many serials from `from` on.
    [[nodiscard]] std::vector<wire::HistoryRow> find(const wire::TimeSpan& span, Serial from,
                                                     std::size_t serials) const;
    /// The same for archives with the same deeds.
    [[nodiscard]] std::uint64_t digest() const { return digest_; }

private:
    /// A row's serial, and a checksum of what it tells.
    using Key = std::pair<Serial, std::uint32_t>;

    /// False if it has that deed already, or only later ones and no room.
    bool keep(const Key& key, wire::HistoryRow row);

    Notes& changes_;
    std::map<Key, wire::HistoryRow> rows_;
    std::uint64_t digest_ = 0;
    std::map<std::uint8_t, std::set<std::pair<UtcTime, Key>>> by_event_;
};

}  // namespace punctual
