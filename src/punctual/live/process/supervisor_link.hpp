#pragma once

#include <map>

#include "punctual/live/process/orders.hpp"
#include "punctual/net/link.hpp"
#include "punctual/net/loop.hpp"

namespace punctual::live {

/// A process's link to the `punctual run` that started it. In a part that was started by itself it leads nowhere:
/// no order comes, and notices go to standard error.
class SupervisorLink final : public DropSink {
public:
    struct Duties {
        std::function<void(const Faults&)> on_faults;
        std::function<void(const Frozen&)> on_frozen;
        std::function<void()> on_reload;
        /// Adds the process's own figures to a tally that is about to be sent.
        std::function<void(Tally&)> count;
        Duration tally_period = 1s;
    };

    explicit SupervisorLink(net::Loop& loop);

    [[nodiscard]] bool has_supervisor() const { return link_ != nullptr; }
    /// Says that the process is ready, and returns when it has power. Nothing if there is no supervisor.
    std::optional<Start> await_start();
    /// Runs the loop until the process is told to finish, by an order or a signal.
    void serve(const Duties& duties);
    /// Whether it has been told to. Otherwise `serve` has returned because the process stopped the loop itself.
    [[nodiscard]] bool finishing() const { return finishing_; }
    /// Leaves the link to another process that has it too.
    void disown() { link_.reset(); }
    void tell(const News& news);

    void on_drop(FlowId flow, DropReason reason) override;

private:
    void on_order(ByteView bytes);
    void finish();
    void send_tally();

    net::Loop& loop_;
    bool finishing_ = false;
    std::unique_ptr<net::Link> link_;
    std::optional<Start> start_;
    std::optional<Faults> unseen_faults_;  ///< They came before `serve`.
    Duties duties_;
    std::map<std::pair<FlowId, DropReason>, std::uint64_t> drops_;
};

}  // namespace punctual::live
