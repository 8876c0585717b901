#pragma once

#include <map>
#include <optional>
#include <vector>

#include "punctual/mesh/manage/parcel_contents.hpp"

namespace punctual::mesh {

/// Starts or ends an edition of the plan, whose parts the nodes hold already. Of two, the later start wins.
struct Notice {
    Edition edition = 0;
    std::int64_t start_cycle = 0;
    bool ends = false;     ///< The edition is a standby plan, and each node goes back to what it ran before.
    bool annexes = false;  ///< The edition takes some devices from their regions. The others ignore the notice.

    static auto fields(auto& self) { return std::tie(self.edition, self.start_cycle, self.ends, self.annexes); }
    bool operator==(const Notice&) const = default;
};

/// The parts that one node holds: of the running plan, the next one, and those that stand by for a gateway's death.
/// It follows notices, and passes each on to the nodes below, in parcels of one hop that are tagged with the hop key.
class PlanKeeper {
public:
    PlanKeeper(Address self, std::size_t radios, Hardware hardware, Epoch epoch);

    /// False if this node can't follow the part, or has a later one of its edition.
    bool store(PlanVersion version, const SealedAssignment& sealed, const ParcelKey& key);
    /// A gateway's own word that this part is in force from that cycle on.
    void start(PlanVersion version, std::int64_t cycle);
    /// No part of this node is in force.
    void stop() { running_ = 0; }
    /// The data plane has lost the part that is in force.
    void hand_over_again() { must_adopt_ = running().has_value(); }
    /// Stops, and drops all parts. The hop keys that it has retired stay so.
    void forget_parts();
    /// False unless the parcel is a genuine notice.
    bool take_notice(std::int64_t cycle, const Parcel& parcel);
    /// Call it before following the notice, since it goes by the links of the running plan.
    void pass_on(const Notice& notice, const Key& hop_key, std::int64_t switch_cycle = 0, bool is_overheard = false);

    /// What the data plane must adopt, once after each change.
    std::optional<Assignment> take_assignment();
    [[nodiscard]] bool has_parcel() const { return !untold_.empty(); }
    Parcel take_parcel();

    [[nodiscard]] bool holds(PlanVersion version) const;
    /// Of the part that runs, or has been given a start.
    [[nodiscard]] std::optional<PlanVersion> running() const;
    /// Whether there is such a part. A device asks after every event, so this looks nothing up.
    [[nodiscard]] bool is_running() const { return running_ != 0; }
    [[nodiscard]] std::optional<PlanVersion> latest() const;
    /// Whether the last notice has named a plan that this node does not have.
    [[nodiscard]] bool lacks_a_part() const { return lacks_a_part_; }
    /// The neighbours whose clocks a switch to another of its parts would need at once.
    [[nodiscard]] std::vector<Address> expected_neighbours() const;

private:
    struct Held {
        PlanVersion version = 0;
        SealedAssignment sealed;
        Key hop_key{};
        std::vector<Address> below;
        std::vector<Address> above;  ///< Without gateways.
        std::vector<Address> next_hops;
        Edition came_after = 0;        ///< Of a standby plan that has started.
        std::int64_t start_cycle = 0;  ///< Likewise.
    };

    [[nodiscard]] const Held* find(Edition edition) const;
    [[nodiscard]] std::optional<Key> find_key(KeyName name) const;
    [[nodiscard]] bool is_in_use(Edition edition) const;
    /// The plan that a standby plan stands in for. It is not the running one if the node has missed another's end.
    [[nodiscard]] Edition ran_when_made(Edition edition) const;
    void make_room(Edition added);
    /// A revoked device knows the last hop key, so no word or part under that may count from now on.
    void change_key(Edition edition);
    void follow(const Notice& notice);
    [[nodiscard]] decltype(Parcel::sealed) seal(const Notice& notice, const Key& hop_key) const;

    Address self_;
    std::size_t radios_;
    Hardware hardware_;
    Epoch epoch_;
    std::map<Edition, Held> held_;
    Edition running_ = 0;
    std::optional<Key> hop_key_;  ///< Of the part that was last started.
    Edition key_edition_ = 0;     ///< The one that brought it.
    std::vector<Key> retired_keys_;
    std::int64_t start_cycle_ = 0;
    std::int64_t latest_word_ = -1;  ///< The cycle. A word about an earlier one has been overtaken.
    bool must_adopt_ = false;
    bool lacks_a_part_ = false;
    std::int64_t passed_on_ = -1;  ///< The start of the notice in `told_`.
    decltype(Parcel::sealed) told_;
    std::vector<Opening> orphans_;  ///< Of its edition.
    /// With the next last, and each with the cycle from which it is not worth telling.
    std::vector<std::pair<Address, std::int64_t>> untold_;
};

}  // namespace punctual::mesh
