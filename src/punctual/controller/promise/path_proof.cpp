#include "punctual/controller/promise/path_proof.hpp"

#include <algorithm>
#include <cmath>

namespace punctual::control {

void PathProof::set_terms(const FlowSpec& spec, bool admitted) {
    const std::int64_t needed = std::llround(1 / (1 - spec.q));
    if (!admitted && (spec.deadline < deadline_ || needed > needed_)) clear();
    deadline_ = spec.deadline;
    needed_ = needed;
    set_count(readings_);
}

void PathProof::on_report(const PathReport& report, Serial next_serial) {
    const std::pair path(report.via, report.hops);
    if (std::exchange(path_, path).value_or(path) != path) probation_ = {.from = next_serial, .readings_left = needed_};
}

void PathProof::on_time() {
    set_count(readings_ + 1);
    probation_.readings_left = std::max<std::int64_t>(probation_.readings_left - 1, 0);
}

void PathProof::missed(std::int64_t readings, Serial last) {
    if (probation_.readings_left > 0 && last >= probation_.from) {
        probation_.misses += std::min(static_cast<Serial>(readings), last - probation_.from + 1);
        if (probation_.misses > 1) return clear();
    }
    readings_ = readings > readings_ / needed_ ? 0 : readings_ - readings * needed_;
}

SavedProof PathProof::saved() const {
    return {deadline_, static_cast<std::uint32_t>(std::max(readings_, holds_ ? needed_ : 0))};
}

void PathProof::inherit(const SavedProof& saved) {
    if (holds_ || saved.deadline > deadline_ || saved.readings <= readings_) return;
    set_count(saved.readings);
    probation_ = {.readings_left = needed_};
}

void PathProof::clear() {
    readings_ = 0;
    probation_ = {};
    holds_ = false;
}

void PathProof::set_count(std::int64_t readings) {
    // The count keeps enough in hand to pay for one miss, but a long calm must not pay for a path that is bad now.
    readings_ = std::min(readings, 2 * needed_);
    holds_ = holds_ || readings_ >= needed_;
}

}  // namespace punctual::control
