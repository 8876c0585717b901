#pragma once

#include <limits>
#include <string>

namespace punctual {

/// The values that make sense for a flow. Payloads are opaque to the mesh, so only the bridges and `send` enforce it.
struct ValueRange {
    float min = std::numeric_limits<float>::lowest();
    float max = std::numeric_limits<float>::max();

    /// Never for NaN or infinity.
    [[nodiscard]] bool contains(float value) const { return min <= value && value <= max; }
    /// As flows.csv has them: empty if there is no such limit.
    [[nodiscard]] std::string min_text() const;
    [[nodiscard]] std::string max_text() const;
    bool operator==(const ValueRange&) const = default;
};

}  // namespace punctual
