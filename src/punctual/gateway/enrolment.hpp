#pragma once

#include <map>
#include <set>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/store_table.hpp"

namespace punctual {

/// Which gateways' disks may hold one of a row's two copies.
///
/// If both are lost, a third gateway has to know that they existed. A gateway is *enrolled* once that is so: a founder
/// by the first lists, and one that is added or put back once two enrolled gateways have saved a table with its store,
/// or all others have. A later store at its address needs no more, since to a table that lacks it, its loss is that of
/// the earlier one.
///
/// Gateways merge what they know of this, like the table of stores.
class Enrolment {
public:
    Enrolment(Address self, const Notes& notes, BatchLog& log);

    void set_directory(const Directory& directory);
    /// Nothing is known, as on a blank disk or on one of 0.3.0.
    [[nodiscard]] bool empty() const { return entries_.empty(); }
    /// All gateways that the lists name are founders.
    void found();
    /// In 0.3.0 every disk counted. So all are founders but an added gateway that this table has yet to meet.
    void adopt(const StoreTable& table);
    void merge(const std::vector<wire::Enrolled>& news);
    /// Call it only while this gateway's disk has that table.
    void on_saved(const StoreTable& table, std::span<const Address> listed);

    [[nodiscard]] std::vector<wire::Enrolled> entries() const;
    [[nodiscard]] bool has(Address gateway) const;
    /// It may have taken rows though this table has no store of it.
    [[nodiscard]] bool is_founder(Address gateway) const;

private:
    /// Of the present time on the lists, or of a later one.
    [[nodiscard]] const wire::Enrolled* find(Address gateway) const;

    Address self_;
    BatchLog& log_;
    std::map<Address, wire::Enrolled> entries_;
    std::map<Address, std::uint32_t> departures_;  ///< Of each gateway that is listed, or has been.
    std::set<Address> added_;                      ///< Those that are listed, and were not in the first lists.
};

}  // namespace punctual
