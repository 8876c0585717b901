#pragma once

#include "punctual/values/payload_format.hpp"

// A flow's values may change over its life. Payloads have no room to name their format, and a device may go on with
// an old file for months. So each size of a flow's payload has one layout for good, and the size tells them apart.
namespace punctual {

/// The oldest first.
std::span<const FormatRevision> revisions_of(const Instruments& instruments, FlowId flow);

/// Gives `next` the revisions of `before`, and one from `now` for each flow whose values or size have changed.
/// Returns the mistakes, in words: each flow that would give one size a second layout, or whose values don't fit.
std::vector<std::string> revise_formats(Directory& next, const Directory& before, UtcTime now);

/// Finds the format that a stored payload was packed in.
class PastFormats {
public:
    PastFormats(const PayloadFormat& present, const Instruments& instruments);

    /// The size gives the types, and the time the names and units. Only the present revision has limits: today's.
    [[nodiscard]] PayloadFormat at(UtcTime time, std::size_t payload_bytes) const;

private:
    FlowSpec flow_;
    ValueRange range_;
    std::vector<FormatRevision> revisions_;
};

}  // namespace punctual
