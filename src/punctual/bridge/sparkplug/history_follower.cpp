#include "punctual/bridge/sparkplug/history_follower.hpp"

#include "punctual/client/controller_client.hpp"

namespace punctual::bridge::sparkplug {
namespace {

constexpr std::size_t most_waiting_pages = 4;

}  // namespace

HistoryFollower::HistoryFollower(const client::Access& access, const HistoryCursor& after)
    : thread_([this, access, after] { follow(access, after); }) {}

HistoryFollower::~HistoryFollower() {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
    taken_.notify_one();
    loop_.post([] {});
}

void HistoryFollower::follow(const client::Access& access, const HistoryCursor& after) try {
    client::ControllerClient plant(loop_, access, {.role = ControllerRole::observer});
    const auto run_until = [this](const std::function<bool()>& done) {
        while (!loop_.run_until([&] { return is_stopped_ || done(); }, 24h)) {
        }
    };
    run_until([&] { return plant.directory().version > 0; });
    if (is_stopped_) return;
    plant.scan_history({.follows = true, .after = after}, [&](HistoryPage page) {
        put({std::move(page), plant.directory().version});
    });
    run_until([] { return false; });
} catch (const std::exception&) {
    const std::scoped_lock lock(mutex_);
    failure_ = std::current_exception();
}

void HistoryFollower::put(FollowedPage page) {
    std::unique_lock lock(mutex_);
    taken_.wait(lock, [this] { return is_stopped_ || pages_.size() < most_waiting_pages; });
    pages_.push_back(std::move(page));
}

std::optional<FollowedPage> HistoryFollower::take() {
    const std::scoped_lock lock(mutex_);
    if (failure_) std::rethrow_exception(failure_);
    if (pages_.empty()) return std::nullopt;
    std::optional<FollowedPage> page = std::move(pages_.front());
    pages_.pop_front();
    taken_.notify_one();
    return page;
}

}  // namespace punctual::bridge::sparkplug
