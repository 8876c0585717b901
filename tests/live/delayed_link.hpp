#pragma once

#include <deque>

#include "punctual/net/link.hpp"
#include "punctual/net/loop.hpp"

namespace punctual::live {

/// A link that holds each message for a fixed time in each direction.
class DelayedLink final : public net::Link {
public:
    struct Delays {
        Duration outward{};
        Duration inward{};
    };

    DelayedLink(net::Loop& loop, std::unique_ptr<net::Link> link, Delays delays)
        : link_(std::move(link)),
          outward_(loop, delays.outward, [this](ByteView message) { link_->send(message); }),
          inward_(loop, delays.inward, [this](ByteView message) { on_message_(message); }) {}

    void start(Handlers handlers) override {
        on_message_ = std::move(handlers.on_message);
        link_->start({[this](ByteView message) { inward_.hold(message); }, std::move(handlers.on_close)});
    }
    void send(ByteView message) override { outward_.hold(message); }
    void flush() override { link_->flush(); }
    [[nodiscard]] std::size_t backlog() const override { return link_->backlog(); }
    [[nodiscard]] std::optional<net::Identity> peer() const override { return link_->peer(); }

private:
    class Line {
    public:
        Line(net::Loop& loop, Duration delay, std::function<void(ByteView)> deliver)
            : delay_(delay), deliver_(std::move(deliver)), timer_(loop, [this] { release(); }) {}

        void hold(ByteView message) {
            held_.emplace_back(net::machine_now() + delay_, std::vector(message.begin(), message.end()));
            timer_.set(held_.front().first);
        }

    private:
        void release() {
            const auto message = std::move(held_.front().second);
            held_.pop_front();
            if (!held_.empty()) timer_.set(held_.front().first);
            // A copy, since delivering may destroy the link.
            const auto deliver = deliver_;  // NOLINT(performance-unnecessary-copy-initialization)
            deliver(message);
        }

        Duration delay_;
        std::function<void(ByteView)> deliver_;
        std::deque<std::pair<net::MachineTime, std::vector<std::uint8_t>>> held_;
        net::Timer timer_;
    };

    std::unique_ptr<net::Link> link_;
    std::function<void(ByteView)> on_message_;
    Line outward_;
    Line inward_;
};

inline net::Connector delayed(net::Loop& loop, const net::Connector& connector, DelayedLink::Delays delays) {
    return [&loop, connector, delays](const net::OnConnect& on_connect) {
        return connector([&loop, on_connect, delays](std::unique_ptr<net::Link> link, const std::string& failure) {
            on_connect(link ? std::make_unique<DelayedLink>(loop, std::move(link), delays) : nullptr, failure);
        });
    };
}

}  // namespace punctual::live
