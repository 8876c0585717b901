#pragma once

#include <deque>
#include <set>

#include "punctual/controller/flow_table.hpp"

namespace punctual::control {

/// Sends the flows' checkpoints to every gateway, and tells the flows when a majority has them.
class CheckpointWriter {
public:
    CheckpointWriter(Surroundings& around, FlowTable& flows) : around_(around), flows_(flows) {}

    /// Sends those that are out of date, and those again that no majority has answered for.
    void send();
    void on_kept(Address gateway, const wire::CheckpointsKept& kept);
    /// When to `send`, for the sake of a flow that waits for its checkpoint.
    [[nodiscard]] Instant due() const;
    /// Whether all are kept, or can't be.
    [[nodiscard]] bool idle() const;

private:
    struct Batch {
        std::uint64_t number = 0;
        Instant sent;
        std::vector<FlowId> flows;
        std::set<Address> kept_by;
    };

    /// Tells the gateways that they lack its last word, so that none takes its end for a clean stop.
    void withhold();
    [[nodiscard]] bool all_sent() const;
    void note_oldest() { around_.saving_since = batches_.empty() ? never : batches_.front().sent; }

    Surroundings& around_;
    FlowTable& flows_;
    std::deque<Batch> batches_;  ///< Those under way, oldest first.
    std::uint64_t last_number_ = 0;
    bool seems_saving_ = false;  ///< To the gateways.
    Instant last_hurried_ = long_ago;
};

}  // namespace punctual::control
