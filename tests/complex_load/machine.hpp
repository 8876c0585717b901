#pragma once

#include <chrono>
#include <deque>

#include "complex_load/plant.hpp"
#include "punctual/core/drops.hpp"
#include "punctual/wire/codec.hpp"
#include "punctual/wire/wire.hpp"

namespace punctual::complex_load {

/// One core in virtual time. It makes one call at a time, and each takes as long as it really does. A message takes
/// 0.2 ms, whatever its size.
class Machine : public Wire, public DropSink {
public:
    struct Received {
        std::uint64_t messages = 0;
        std::uint64_t bytes = 0;
        std::chrono::nanoseconds took{};
    };

    Machine(World& world, Peer identity) : world_(world), identity_(std::move(identity)) {}

    /// Both hear of the link now.
    void connect(Machine& other);
    void call_at(Instant time, std::function<void(Instant)> action);

    void send(LinkId link, ByteView message) override;
    void close(LinkId link) override;
    void on_drop(FlowId /*flow*/, DropReason /*reason*/) override {}

    /// From gateways, by the message's tag.
    [[nodiscard]] const std::map<int, Received>& received() const { return received_; }

protected:
    virtual WireHost& host() = 0;
    [[nodiscard]] virtual Instant next_wakeup() const = 0;
    virtual void on_wakeup(Instant now) = 0;
    /// The time within the call that is being made.
    [[nodiscard]] Instant clock() const;

    World& world_;

private:
    struct Call {
        Instant arrived;
        std::function<void(Instant)> action;
    };
    struct Link {
        Machine* other = nullptr;
        LinkId there{};
    };

    static std::chrono::nanoseconds thread_time();
    [[nodiscard]] std::chrono::nanoseconds taken() const {
        return std::max(thread_time() - call_began_, std::chrono::nanoseconds{});
    }
    void receive(Instant now, LinkId link, const Buffer& message);
    void make_next_call();

    Peer identity_;
    std::vector<Link> links_;
    std::deque<Call> inbox_;
    sim::Timer timer_{world_.agenda, [this] { make_next_call(); }};
    Instant busy_until_ = World::start;
    Instant wakeup_ = never;
    std::chrono::nanoseconds call_began_{};
    std::map<int, Received> received_;
};

}  // namespace punctual::complex_load
