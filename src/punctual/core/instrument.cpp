#include "punctual/core/instrument.hpp"

#include <algorithm>

namespace punctual {

Instrument Instruments::of(FlowId flow) const {
    const auto found = std::ranges::find(listed, flow, &Instrument::flow);
    return found != listed.end() ? *found : Instrument{flow};
}

void Instruments::add(Instrument instrument) {
    if (instrument != Instrument{instrument.flow}) listed.push_back(std::move(instrument));
}

void Instruments::add_revisions(const std::vector<FormatRevision>& more) {
    revisions.insert(revisions.end(), more.begin(), more.end());
    std::ranges::stable_sort(revisions, {}, [](const FormatRevision& one) { return std::pair(one.flow, one.since); });
    const auto same = [](const FormatRevision& one, const FormatRevision& other) {
        return one.flow == other.flow && one.payload_bytes == other.payload_bytes && one.variables == other.variables;
    };
    revisions.erase(std::unique(revisions.begin(), revisions.end(), same), revisions.end());
}

}  // namespace punctual
