#pragma once

#include <optional>
#include <tuple>
#include <utility>

#include "punctual/core/evidence.hpp"
#include "punctual/core/flow.hpp"

namespace punctual::control {

/// A `PathProof` in a checkpoint.
struct SavedProof {
    Duration deadline{};
    std::uint32_t readings = 0;

    static auto fields(auto& self) { return std::tie(self.deadline, self.readings); }
};

/// Whether a sensor's own readings show that it meets <D, q>, whatever the mesh's bound says.
///
/// That takes 1 / (1 - q) readings on time, and each miss takes as many off the count. A mark ends the proof if misses
/// have brought the count below that. On a new path, or from another controller, the count is on *probation*: it ends
/// if the next 1 / (1 - q) readings have more than the one miss that q allows them. journal/path-proofs.md says why it
/// does not end with its path.
class PathProof {
public:
    /// A harder <D, q> needs a new proof, unless the flow is `admitted`: its delays have then shown that it meets that.
    void set_terms(const FlowSpec& spec, bool admitted);
    /// The readings from this serial on take the reported path.
    void on_report(const PathReport& report, Serial next_serial);
    void on_time();
    /// So many readings missed, of which the last has this serial.
    void missed(std::int64_t readings, Serial last);
    void on_mark() { holds_ = readings_ >= needed_; }

    [[nodiscard]] bool holds() const { return holds_; }
    [[nodiscard]] std::int64_t needed() const { return needed_; }
    /// How many more readings must be on time.
    [[nodiscard]] std::int64_t lacking() const { return holds_ ? 0 : needed_ - readings_; }

    [[nodiscard]] SavedProof saved() const;
    /// Takes on another controller's count, if that is higher, and not for a longer deadline.
    void inherit(const SavedProof& saved);

private:
    struct Probation {
        Serial from = 0;
        std::int64_t readings_left = 0;
        std::uint64_t misses = 0;
    };

    void clear();
    void set_count(std::int64_t readings);

    std::optional<std::pair<Address, std::uint8_t>> path_;  ///< The first hop, and the number of hops.
    Duration deadline_{};
    std::int64_t needed_ = 1;
    std::int64_t readings_ = 0;
    bool holds_ = false;
    Probation probation_;
};

}  // namespace punctual::control
