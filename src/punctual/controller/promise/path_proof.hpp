#pragma once

#include <array>
#include <optional>
#include <tuple>
#include <vector>

#include "punctual/controller/promise/terms.hpp"
#include "punctual/core/evidence.hpp"
#include "punctual/core/flow.hpp"

namespace punctual::control {

/// A `PathProof` in a checkpoint.
struct SavedProof {
    Duration deadline{};
    std::uint32_t readings = 0;
    Address via{};
    std::uint8_t hops = 0;

    static auto fields(auto& self) { return std::tie(self.deadline, self.readings, self.via, self.hops); }
};

/// Whether a sensor's own readings or probes show that its present path meets <D, q>, whatever the mesh's bound says.
///
/// That takes 1 / (1 - q) readings on time, and each miss takes as many off the count. A mark ends the proof if misses
/// have brought the count below that. A count belongs to its path, which is known by its first hop and its length. The
/// last path's is kept too, since a sensor comes back from a detour. Probes are counted apart, since they
/// mostly come before their path is reported (journal/path-proofs.md).
class PathProof {
public:
    /// A harder <D, q> needs a new proof, unless the flow is `admitted`: its delays have then shown that it meets that.
    void set_terms(const FlowSpec& spec, bool admitted);
    /// The readings from this serial on take the reported path.
    void on_report(const PathReport& report, Serial next_serial);
    void on_time(Serial serial);
    /// So many readings missed, of which the last has this serial.
    void missed(std::int64_t readings, Serial last);
    /// The probe was on time.
    void on_probe(Instant sent, const PathProbe& probe);
    void on_mark();

    [[nodiscard]] bool holds() const { return present_.holds; }
    [[nodiscard]] std::int64_t needed() const { return needed_; }
    /// How many more readings must be on time.
    [[nodiscard]] std::int64_t lacking() const { return holds() ? 0 : needed_ - present_.readings; }

    [[nodiscard]] std::optional<SavedProof> saved() const;
    /// Takes on another controller's count for its path, if that is higher, and not for a longer deadline.
    void inherit(const SavedProof& saved);

private:
    struct Path {
        Address via{};
        std::uint8_t hops = 0;

        bool operator==(const Path&) const = default;
    };
    struct Count {
        std::optional<Path> path;  ///< Unknown before the first report.
        std::int64_t readings = 0;
        bool holds = false;
    };
    /// One path's probes, which may come in any order.
    struct Probes {
        std::optional<Path> path;
        Instant since = long_ago;
        std::vector<bool> on_time;  ///< By their numbers.
    };

    Count& count_of(Serial serial) { return serial >= present_from_ ? present_ : former_; }
    void set(Count& count, std::int64_t readings) const;
    /// Enough probes in a row of the present path prove it, once.
    void take_probes();

    Duration deadline_{};
    std::int64_t needed_ = 1;
    Count present_;
    Count former_;
    Serial present_from_ = 0;
    std::array<Probes, 2> probes_;  ///< Of the last two paths that were probed.
};

}  // namespace punctual::control
