#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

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
class SurveyPool {
public:
    /// Past this, a radio's oldest links make room.
    static constexpr std::size_t most_links = 512;

    /// Unless it `replaces`, it only fills gaps. A node's radios share their noise.
    void add(const RadioReport& report, bool replaces);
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
    /// The links among `nodes`, which is sorted.
    [[nodiscard]] std::vector<RadioReport> among(std::span<const Address> nodes) const;

private:
    std::map<RadioId, RadioReport> reports_;
};

}  // namespace punctual::mesh
