#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "punctual/radio/radio.hpp"

// A radio acknowledges a frame before its host has checked the tag, so the sender of a damaged one takes it for
// delivered. The receiver therefore asks for it again, and senders keep what they have just sent.
namespace punctual::mesh {

/// The receiver's half. Nothing in a damaged frame is authentic, so requests are rationed, and one may go astray.
class RepeatRequests {
public:
    struct Sender {
        Address address{};
        Channel channel = 0;
    };

    void on_damaged(Instant now, Sender sender) {
        if (paid_until_ > now + saved_requests * request_cost) return;
        paid_until_ = std::max(paid_until_, now) + request_cost;
        sender_ = sender;
        tries_left_ = most_tries;
    }
    /// Whom to ask now, if anyone.
    [[nodiscard]] std::optional<Sender> due() const { return tries_left_ > 0 ? std::optional(sender_) : std::nullopt; }
    void on_try(bool acknowledged) { tries_left_ = acknowledged ? 0 : tries_left_ - 1; }

private:
    static constexpr Duration request_cost = 100ms;
    static constexpr int saved_requests = 10;
    static constexpr int most_tries = 4;

    Sender sender_;
    int tries_left_ = 0;
    Instant paid_until_ = Instant::min();
};

/// The sender's half: the messages whose frames were acknowledged a moment ago, as its queue held them.
template <class Item>
class JustSent {
public:
    void add(Instant now, Address to, const Item& item) {
        std::erase_if(sent_, [&](const Sent& old) { return old.at < now - memory; });
        sent_.push_back({now, to, item});
    }

    /// Gives up those that went to this neighbour. It drops the ones that it has already as copies.
    std::vector<Item> take(Instant now, Address to) {
        std::vector<Item> items;
        for (Sent& sent : sent_) {
            if (sent.to == to && std::exchange(sent.at, Instant::min()) >= now - memory) items.push_back(sent.item);
        }
        return items;
    }

private:
    /// Time for all the tries of a request.
    static constexpr Duration memory = 30ms;

    struct Sent {
        Instant at;
        Address to{};
        Item item;
    };

    std::vector<Sent> sent_;
};

}  // namespace punctual::mesh
