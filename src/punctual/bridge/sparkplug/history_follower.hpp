#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "punctual/bridge/sparkplug/edge_node.hpp"
#include "punctual/client/access.hpp"

namespace punctual::bridge::sparkplug {

/// Follows a plant's history with a client and a thread of its own, since making a page would hold readings up.
/// It fetches no more while a few pages wait.
class HistoryFollower {
public:
    HistoryFollower(const client::Access& access, const HistoryCursor& after);
    ~HistoryFollower();

    /// Throws what has ended the thread, if anything has.
    std::optional<FollowedPage> take();

private:
    void follow(const client::Access& access, const HistoryCursor& after);
    void put(FollowedPage page);

    net::Loop loop_;
    std::mutex mutex_;
    std::condition_variable taken_;
    std::deque<FollowedPage> pages_;
    std::atomic<bool> is_stopped_ = false;
    std::exception_ptr failure_;
    std::jthread thread_;
};

}  // namespace punctual::bridge::sparkplug
