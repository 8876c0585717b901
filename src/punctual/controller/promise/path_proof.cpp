#include "punctual/controller/promise/path_proof.hpp"

#include <algorithm>
#include <utility>

namespace punctual::control {

void PathProof::set_terms(const FlowSpec& spec, bool admitted) {
    const std::int64_t needed = messages_for_a_proof(spec.q);
    if (spec.deadline < deadline_ || needed > needed_) {
        former_ = {};
        probes_ = {};
        if (!admitted) present_ = {present_.path};
    }
    deadline_ = spec.deadline;
    needed_ = needed;
    set(present_, present_.readings);
}

void PathProof::on_report(const PathReport& report, Serial next_serial) {
    const Path path{report.via, report.hops};
    if (present_.path == path) return;
    if (present_.path) {
        std::swap(present_, former_);
        if (present_.path != path) present_ = {path};
        present_from_ = next_serial;
        return take_probes();
    }
    present_.path = path;
    // It was inherited.
    if (former_.path == path) set(present_, std::max(present_.readings, std::exchange(former_, {}).readings));
}

void PathProof::on_time(Serial serial) {
    Count& count = count_of(serial);
    set(count, count.readings + 1);
}

void PathProof::missed(std::int64_t readings, Serial last) {
    const auto charge = [&](Count& count, std::int64_t misses) {
        count.readings = misses > count.readings / needed_ ? 0 : count.readings - misses * needed_;
    };
    const Serial on_present = last >= present_from_ ? last - present_from_ + 1 : 0;
    const auto here = static_cast<std::int64_t>(std::min(static_cast<Serial>(readings), on_present));
    charge(present_, here);
    // Before the first report, a miss may have been on the path of an inherited count.
    charge(former_, present_.path ? readings - here : readings);
    former_.holds = former_.readings >= needed_;
}

void PathProof::on_probe(Instant sent, const PathProbe& probe) {
    const Path path{probe.via, probe.hops};
    auto& [latest, earlier] = probes_;
    if (latest.path != path) std::swap(latest, earlier);
    if (latest.path != path || sent > latest.since + probing_time)
        latest = {path, sent, std::vector<bool>(probed_proofs * needed_)};
    if (probe.number >= latest.on_time.size()) return;
    latest.on_time[probe.number] = true;
    take_probes();
}

void PathProof::take_probes() {
    for (auto& [path, since, on_time] : probes_) {
        if (path != present_.path || std::search_n(on_time.begin(), on_time.end(), needed_, true) == on_time.end())
            continue;
        set(present_, std::max(present_.readings, needed_));
        on_time.clear();
    }
}

void PathProof::on_mark() { present_.holds = present_.readings >= needed_; }

std::optional<SavedProof> PathProof::saved() const {
    const Count& count = present_.path ? present_ : former_;
    if (!count.path) return std::nullopt;
    return SavedProof{deadline_, static_cast<std::uint32_t>(std::max(count.readings, count.holds ? needed_ : 0)),
                      count.path->via, count.path->hops};
}

void PathProof::inherit(const SavedProof& saved) {
    const Path path{saved.via, saved.hops};
    Count& count = present_.path == path ? present_ : former_;
    if (count.path != path) count = {path};
    if (!count.holds && saved.deadline <= deadline_ && saved.readings > count.readings) set(count, saved.readings);
}

void PathProof::set(Count& count, std::int64_t readings) const {
    // The count keeps enough in hand to pay for one miss, but a long calm must not pay for a path that is bad now.
    count.readings = std::min(readings, 2 * needed_);
    count.holds = count.holds || count.readings >= needed_;
}

}  // namespace punctual::control
