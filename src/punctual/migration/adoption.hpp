#pragma once

#include "punctual/core/directory.hpp"
#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/store_table.hpp"

// The first start on a store of 0.1.0 or 0.2.0, which has no id.
namespace punctual {

/// What such a store knew, in today's terms.
struct Adoption {
    /// It follows from the address, so that all the old stores know each other from their first start.
    StoreId id{};
    StoreTable table;
    /// What it had yet to catch up with.
    std::optional<wire::TimeSpan> doubt;
    /// It was being refilled, after the loss of a disk.
    bool was_refilling = false;
};

/// Nothing if no earlier release has written these notes.
std::optional<Adoption> adopt_store(const GatewayConfig& config, const Directory& directory, const Notes& notes,
                                    const BatchLog& log);

/// Whether the release that wrote these notes had yet to catch up.
bool has_released_doubt(const Notes& notes);

}  // namespace punctual
