#pragma once

#include <memory>

#include "punctual/core/directory.hpp"
#include "punctual/gateway/store.hpp"
#include "punctual/gateway/stored_messages.hpp"
#include "punctual/wire/control.hpp"
#include "punctual/wire/offer.hpp"

// What earlier versions of a gateway's store have in place of today's notes.
namespace punctual {

struct ExpiryOfVersion1 {
    std::optional<UtcTime> age_clock;
    wire::Trimmed trimmed;
    bool is_damaged = false;  ///< A note of what was trimmed can't be read.
};

/// Empty for a store of any other version.
ExpiryOfVersion1 expiry_of_version_1(const Notes& notes);

struct CustodyOfVersion2 {
    wire::Custody custody;     ///< Not whole if its note is damaged.
    std::uint32_t merged = 0;  ///< How many gateways' departures its checkpoints make up for.
};

std::optional<CustodyOfVersion2> custody_of_version_2(const Notes& notes);

/// Whether the named note was last written before stores recorded which gateways are enrolled.
bool predates_enrolment(const Notes& notes, const std::string& name);

/// Earlier releases kept no past but the flows' names. This adds the unlisted ones to the lists' past.
std::shared_ptr<const Directory> with_past_flows(std::shared_ptr<const Directory> directory, FlowNames names);

}  // namespace punctual
