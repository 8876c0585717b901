#pragma once

#include "punctual/mesh/manage/survey_pool.hpp"

// A fault during the survey's few seconds makes sound links look lossy. These take such losses back.
namespace punctual::mesh {

/// The lossy links of a node that hears well again, as they are now. There is a report for each radio that has any.
std::vector<RadioReport> mended_links(const SurveyPool& survey, Address node);

/// A node that was off or paused for a part of the survey seems lossy to all its neighbours. Its links then get the
/// delivery that the node itself has measured on them.
void excuse_absences(std::vector<RadioReport>& survey);

}  // namespace punctual::mesh
