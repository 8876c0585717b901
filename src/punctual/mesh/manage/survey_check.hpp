#pragma once

#include <map>
#include <vector>

#include "punctual/mesh/manage/survey_pool.hpp"

namespace punctual::mesh {

/// Compares the beacons that a gateway hears with its survey. That lasts only seconds, so a passing obstacle, or a
/// device that was off just then, would otherwise shape every later plan.
class SurveyCheck {
public:
    SurveyCheck(Address gateway, const Hardware& hardware, const SurveyPool& survey)
        : gateway_(gateway), hardware_(hardware), survey_(survey) {}

    /// The links that are to replace the survey's. Usually there are none.
    std::vector<RadioReport> on_sighting(const Sighting& sighting);

private:
    /// They span 50 s or more.
    static constexpr std::size_t most_samples = 12;
    /// Of one device, oldest first.
    using Samples = std::vector<Sighting>;

    /// The mean over the band and the hearer's radios.
    [[nodiscard]] std::optional<float> surveyed_dbm(Address hearer, Address sender) const;
    /// The latest of these samples, as many as show the link to be better than is known. Empty if none do.
    [[nodiscard]] Samples proof_of_gain(Samples samples, float known_dbm) const;
    [[nodiscard]] static bool shows_decline(const Samples& samples, float known_dbm);
    [[nodiscard]] bool had_room_for(float dbm) const;
    [[nodiscard]] std::vector<RadioReport> corrections(const Samples& samples) const;

    Address gateway_;
    const Hardware& hardware_;
    const SurveyPool& survey_;
    std::map<Address, Samples> heard_;
};

}  // namespace punctual::mesh
