#pragma once

#include <vector>

#include "punctual/core/drops.hpp"
#include "punctual/record/rows.hpp"

namespace punctual::sim {

/// Passes each row and drop on to several sinks.
struct FanOut final : RowSink, DropSink {
    std::vector<RowSink*> row_sinks;
    std::vector<DropSink*> drop_sinks;

    void add(const MessageRow& row) override { pass_on(row); }
    void add(const StatusRow& row) override { pass_on(row); }
    void add(const PathRow& row) override { pass_on(row); }
    void add(const StoredRow& row) override { pass_on(row); }
    void add_gateway(const GatewayRow& row) override {
        for (RowSink* sink : row_sinks) sink->add_gateway(row);
    }
    void add_links(TrueTime at, const wire::NodeLinks& links) override {
        for (RowSink* sink : row_sinks) sink->add_links(at, links);
    }
    void on_drop(FlowId flow, DropReason reason) override {
        for (DropSink* sink : drop_sinks) sink->on_drop(flow, reason);
    }

private:
    void pass_on(const auto& row) {
        for (RowSink* sink : row_sinks) sink->add(row);
    }
};

}  // namespace punctual::sim
