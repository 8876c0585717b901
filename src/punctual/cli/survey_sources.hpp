#pragma once

#include "punctual/client/access.hpp"
#include "punctual/links/diagnosis.hpp"

namespace punctual::cli {

struct SurveyedPlant {
    Directory directory;
    links::Diagnosis diagnosis;
};

/// Throws std::runtime_error if no gateway has a survey within a few seconds.
SurveyedPlant live_survey(const client::Access& access);
/// At that moment, or else at the record's end. Throws BadInput.
SurveyedPlant recorded_survey(const std::filesystem::path& record, std::optional<double> at_s);

}  // namespace punctual::cli
