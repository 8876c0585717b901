#include "punctual/net/dialer.hpp"

#include <algorithm>
#include <utility>

namespace punctual::net {
namespace {

// Short, because a gateway that has come back is of no use until its peers and controllers have found it.
constexpr Duration longest_retry_delay = 100ms;
// When a link that has lasted closes, the other end is often just restarting, and is back within milliseconds.
constexpr Duration first_retry_delay = 2ms;
constexpr double retry_growth = 1.25;
constexpr Duration lasting_link = 1s;
// TCP's own retries grow to minutes, which would delay the recovery from a long outage as much.
constexpr Duration attempt_limit = 3s;

}  // namespace

Dialer::Dialer(Loop& loop, Connector connector, Handlers handlers)
    : connector_(std::move(connector)),
      handlers_(std::move(handlers)),
      retry_delay_(longest_retry_delay),
      timer_(loop, [this] {
          if (attempt_) return drop("no answer");
          attempt();
      }) {
    attempt();
}

void Dialer::attempt() {
    if (next_link_) return adopt(std::move(next_link_));
    timer_.set_after(attempt_limit);
    attempt_ = connector_([this](std::unique_ptr<Link> link, const std::string& failure) {
        if (!link) return drop(failure);
        adopt(std::move(link));
    });
}

void Dialer::call_ahead() {
    attempt_ = connector_(
        [this](std::unique_ptr<Link> link, const std::string& /*failure*/) { next_link_ = std::move(link); });
}

void Dialer::adopt(std::unique_ptr<Link> link) {
    timer_.cancel();
    attempt_.reset();
    link_ = std::move(link);
    opened_at_ = machine_now();
    link_->start({handlers_.on_message,
                  [this](const std::string& reason) {
                      const auto peer = link_->peer();
                      drop(peer ? "the link to " + peer->name + " ended: " + reason : reason);
                  },
                  [this] { call_ahead(); }});
    handlers_.on_open();
}

void Dialer::drop(const std::string& reason) {
    failure_ = reason;
    dropped_ = true;
    attempt_.reset();
    const bool lasted = link_ && machine_now() - opened_at_ >= lasting_link;
    retry_delay_ = lasted ? first_retry_delay : std::min(scaled(retry_delay_, retry_growth), longest_retry_delay);
    timer_.set_after(next_link_ ? 0us : retry_delay_);
    if (std::exchange(link_, nullptr)) handlers_.on_close();
}

void Dialer::stop() {
    drop("closed from this end");
    timer_.cancel();
    next_link_.reset();
}

}  // namespace punctual::net
