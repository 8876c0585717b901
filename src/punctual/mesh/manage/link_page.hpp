#pragma once

#include "punctual/mesh/manage/report_log.hpp"
#include "punctual/wire/links.hpp"

namespace punctual::mesh {

/// A gateway's answer to a client that wants to see the survey and the plan.
wire::LinkPage link_page(Instant now, const wire::LinksWanted& wanted, const PlantView& view, const ReportLog& log);

}  // namespace punctual::mesh
