#pragma once

#include <map>
#include <set>

#include "punctual/client/controller_client.hpp"

namespace punctual::change {

/// Watches flows, as an observer, for whether they can have what a change asks. A running controller's word counts
/// before its own. Its calls run the loop.
class Trial final : private ControlListener {
public:
    /// Throws std::runtime_error if no gateway answers.
    Trial(net::Loop& loop, const client::Access& access);

    [[nodiscard]] const Directory& directory() const { return plant_.directory(); }
    [[nodiscard]] FlowStatus status(FlowId flow) const { return plant_.status(flow); }

    /// Until each is admitted, and at most for `longest`.
    void await_admission(const std::vector<FlowId>& flows, Duration longest);
    void watch(const std::vector<FlowId>& flows, Duration span);
    /// Why what it has seen speaks against the tighter <D, q>. Empty if nothing does.
    [[nodiscard]] std::string obstacle(const FlowSpec& before, const FlowSpec& after) const;
    /// A valve that nobody commands has no promise to lose. Any other flow may have one that this can't see yet.
    [[nodiscard]] bool is_uncommanded(FlowId flow) const;
    /// Why the flow has no promise now. Empty if it has one, or is a valve that nobody commands.
    [[nodiscard]] std::string lack(FlowId flow) const;
    /// Those of all flows that `lack` nothing, once that is all of them or `longest` has passed.
    std::vector<FlowId> await_sound_flows(Duration longest);
    /// Watches for `span`, and gives those that lack their promise as long again. Tells of any that still do.
    std::string find_lost(const std::vector<FlowId>& flows, Duration span);
    /// Until one of the flows has been marked, and at most for `longest`.
    void await_mark(const std::vector<FlowId>& flows, Duration longest);
    /// The reason of each flow's first mark since `forget_marks`.
    [[nodiscard]] const std::map<FlowId, std::string>& marks() const { return marks_; }
    void forget_marks() { marks_.clear(); }
    /// After SIGINT, SIGTERM or SIGHUP it watches no more.
    [[nodiscard]] bool interrupted() const { return interrupted_; }
    /// Does slow work on another thread, since an observer that stalls marks every flow.
    void keep_watching_during(const std::function<void()>& work);
    /// Runs the loop for a moment.
    void pause();
    /// Lets the directory reach a version that gateways have confirmed, so that flows are judged by it.
    void await_version(std::uint64_t version);

private:
    void on_status(const FlowStatus& status) override;
    void run_until(const std::function<bool()>& done, Duration longest);

    net::Loop& loop_;
    client::ControllerClient plant_;
    std::set<FlowId> admitted_;
    std::set<FlowId> once_admitted_;  ///< A valve among them has a controller, which may only be away for a moment.
    std::map<FlowId, std::string> marks_;
    bool interrupted_ = false;
};

}  // namespace punctual::change
