#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "punctual/air/true_time.hpp"
#include "punctual/radio/radio.hpp"

namespace punctual {

/// One radio's receive windows: those that are pending, and the one that it has turned for.
class Windows {
public:
    struct Window {
        TrueTime turn_at;
        TrueTime until;
        Channel channel = 11;
    };

    [[nodiscard]] bool has_room() const { return pending_.size() < pending_.capacity(); }
    void add(const Window& window) {
        pending_.insert(std::ranges::upper_bound(pending_, window.turn_at, {}, &Window::turn_at), window);
    }

    [[nodiscard]] const std::optional<Window>& open() const { return open_; }
    void close() { open_.reset(); }

    /// When the open window ends or the next takes over.
    [[nodiscard]] TrueTime next_change() const {
        return std::min(open_ ? open_->until : end_of_time, pending_.empty() ? end_of_time : pending_.front().turn_at);
    }
    /// Makes every change that is due. Returns whether that leaves a new window open.
    bool advance(TrueTime now) {
        bool is_new = false;
        for (; !pending_.empty() && pending_.front().turn_at <= now; pending_.erase(pending_.begin())) {
            open_ = pending_.front();
            is_new = true;
        }
        if (open_ && open_->until <= now) close();
        return is_new && open_;
    }

private:
    std::optional<Window> open_;
    boost::container::static_vector<Window, most_pending_windows> pending_;  ///< Earliest first.
};

}  // namespace punctual
