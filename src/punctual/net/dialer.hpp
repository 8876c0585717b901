#pragma once

#include "punctual/net/link.hpp"
#include "punctual/net/loop.hpp"

namespace punctual::net {

/// Keeps one link up, connecting again whenever it breaks. If it is invited to, it makes the next link ahead, and takes
/// that up the moment that the present one ends.
class Dialer {
public:
    struct Handlers {
        std::function<void()> on_open;
        std::function<void(ByteView message)> on_message;
        /// Once after each `on_open`.
        std::function<void()> on_close;
    };

    Dialer(Loop& loop, Connector connector, Handlers handlers);

    /// Null while there is none.
    [[nodiscard]] Link* link() const { return link_.get(); }
    /// Why the last link or attempt ended.
    [[nodiscard]] const std::string& failure() const { return failure_; }
    /// Whether it has no link, and has tried.
    [[nodiscard]] bool has_failed() const { return dropped_ && !link_; }
    /// Gives up the link or attempt, and tries again soon.
    void drop(const std::string& reason);
    /// Gives them up for good.
    void stop();

private:
    void attempt();
    void call_ahead();
    void adopt(std::unique_ptr<Link> link);

    Connector connector_;
    Handlers handlers_;
    std::unique_ptr<Pending> attempt_;
    std::unique_ptr<Link> link_;
    std::unique_ptr<Link> next_link_;  ///< Not started.
    std::string failure_ = "not connected yet";
    bool dropped_ = false;
    MachineTime opened_at_;
    Duration retry_delay_;
    Timer timer_;
};

}  // namespace punctual::net
