#pragma once

#include <boost/container/flat_set.hpp>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "punctual/mesh/manage/by_address.hpp"
#include "punctual/mesh/manage/link_report.hpp"

namespace punctual::mesh {

/// What one radio has told of its links.
struct RadioReport {
    Address node{};
    std::uint8_t radio = 0;
    std::optional<NoiseReport> noise;
    std::vector<LinkReport> links;

    static auto fields(auto& self) { return std::tie(self.node, self.radio, self.noise, self.links); }
};

RadioReport to_report(const RadioSurvey& survey, const Hardware& hardware);
Survey from_reports(const std::vector<RadioReport>& reports, const Hardware& hardware);

/// A gateway's copy of all the reports, whichever gateway they came to.
///
/// Links of an earlier epoch, or from a disk, are *old*. One stands in for a device that has missed the present survey,
/// and counts only until both its ends have been surveyed again.
class SurveyPool {
public:
    /// Past this, a radio's oldest links make room.
    static constexpr std::size_t most_links = 512;

    /// Unless it `replaces`, it only fills gaps. A node's radios share their noise.
    void add(const RadioReport& report, bool replaces);
    /// From a disk, or a peer's whole survey. It only fills gaps.
    void add_old(const RadioReport& report);
    /// Drops what the other ends have told of these links of a device, where it has found them to work both ways.
    void drop_far_ends(Address device, std::span<const LinkReport> links);
    /// Call it with each part of a node's survey.
    void on_surveyed(Address node);
    /// True if the device has only an old survey, and that has the best of the links that it now names. It is true once
    /// in an epoch, so a device that no plan can then place makes a new survey.
    bool take_as_surveyed(Address device, std::span<const LinkReport> named);
    /// All links become old.
    void end_epoch();
    /// `nodes` is sorted.
    void keep_only(std::span<const Address> nodes);

    [[nodiscard]] bool has(Address node) const { return reports_.contains({node, 0}); }
    /// Null if that radio has told nothing.
    [[nodiscard]] const RadioReport* find(RadioId radio) const {
        const auto found = reports_.find(radio);
        return found != reports_.end() ? &found->second : nullptr;
    }
    /// Whether this noise is notably unlike what is known for the node.
    [[nodiscard]] bool differs(Address node, const NoiseReport& noise, const Hardware& hardware) const;
    /// Those that a device has heard.
    [[nodiscard]] std::span<const LinkReport> links_of(Address device) const;
    /// The links among `nodes`, which is sorted. With `has_reported`, old links are left out for a node that has
    /// neither reported nor been heard in this epoch, since it may be gone.
    [[nodiscard]] std::vector<RadioReport> among(std::span<const Address> nodes,
                                                 const std::function<bool(Address)>& has_reported = {}) const;
    /// All that the nodes from `first` to `last` have told.
    [[nodiscard]] std::vector<RadioReport> told_by(Address first, Address last) const;
    /// The nodes whose reports have changed since the last call.
    std::set<Address> take_changed() { return std::exchange(changed_, {}); }

private:
    using Neighbours = boost::container::flat_set<Address>;

    [[nodiscard]] const Neighbours& old_links_of(RadioId radio) const;
    void merge(const RadioReport& report, const std::function<bool(const LinkReport&, bool is_known)>& takes,
               bool replaces_noise);

    std::map<RadioId, RadioReport> reports_;
    std::map<RadioId, Neighbours> old_links_;
    ByAddress<bool> surveyed_;  ///< In this epoch.
    std::set<Address> taken_as_surveyed_;
    std::set<Address> changed_;
};

}  // namespace punctual::mesh
