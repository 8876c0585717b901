#pragma once

#include <set>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/ring.hpp"

namespace punctual {

/// The gateways that have been taken out of the plant. A row that was on one of them may be left with a single copy, so
/// each departure is open, and counts as an absent gateway, until all the others have had all that each other offers.
class Departures {
public:
    Departures(Address own, const Notes& notes, BatchLog& log, const Ring& ring);

    void set_directory(const Directory& directory);
    [[nodiscard]] wire::Departed describe() const;
    void on_offer(Address peer, const wire::Offer& offer);
    /// This disk is whole, and has all of the peer's last offer.
    void on_level_with(Address peer);

    [[nodiscard]] const std::set<Departure>& open() const { return open_; }
    [[nodiscard]] const std::set<Departure>& settled() const { return settled_; }
    /// Every gateway has made its copies, so the open ones can be settled.
    [[nodiscard]] bool repaired() const;
    /// Call it while this disk is whole, or as it becomes so. A gateway that is back in its own lists, with the disk
    /// that it left with, has taken nothing away.
    void settle_own();
    void settle(const std::vector<Departure>& departures);
    /// Empty for a gateway that has never left.
    [[nodiscard]] std::string name_of(Address gateway) const;

private:
    void learn(const std::vector<Departure>& departures);
    [[nodiscard]] bool is_everyone(const std::set<Address>& peers) const;

    Address own_;
    bool new_disk_;
    std::uint32_t left_before_disk_;  ///< How often this gateway had left before this disk had rows.
    std::uint32_t returns_ = 0;       ///< How many of its departures its lists show it to be back from.
    BatchLog& log_;
    const Ring& ring_;
    std::set<Departure> open_;
    std::set<Departure> settled_;
    std::set<Address> informed_;  ///< Their last offers came from whole disks, and knew of all that are open.
    std::set<Address> level_with_;
    std::set<Address> level_;  ///< They are level with all in turn.
};

}  // namespace punctual
