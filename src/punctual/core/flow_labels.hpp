#pragma once

#include <map>

#include "punctual/core/directory.hpp"

namespace punctual {

/// The label that each flow's payloads get under one version of the lists.
class FlowLabels {
public:
    FlowLabels() = default;
    explicit FlowLabels(const Directory& directory) {
        for (const Instrument& instrument : directory.instruments.listed)
            labels_[instrument.flow].meaning = meaning_of(instrument.variables);
        for (const auto& [flow, range] : directory.ranges)
            labels_.try_emplace(flow, usual).first->second.limits = range;
    }

    [[nodiscard]] Label of(FlowId flow) const {
        const auto found = labels_.find(flow);
        return found != labels_.end() ? found->second : usual;
    }

private:
    static constexpr Label usual{Meaning::bare_float};

    std::map<FlowId, Label> labels_;
};

}  // namespace punctual
