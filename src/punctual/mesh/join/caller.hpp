#pragma once

#include "punctual/mesh/join/join_state.hpp"

namespace punctual::mesh {

/// Asks for beacons, one call at a time, and says where to listen for the answers.
///
/// A sweep calls all on each channel in turn. Every neighbour listens on one of them, so it finds them all.
class Caller final : public RadioUser {
public:
    explicit Caller(JoinState& state) : state_(state) {}

    /// Only while it `is_free`. This goes before the rest of a sweep. With `in_window` it takes a window of the
    /// neighbour's in place of the channel, if the plan has one.
    void call(Instant now, Address neighbour, Channel channel, bool in_window = false);
    /// A call whose answer is to come on another channel. If the call is acknowledged, the answer counts as due.
    void probe(Instant now, Address neighbour, Channel home, Channel answer_on);
    /// A call on a channel of another epoch. If it fails, that says nothing of the link.
    void call_elsewhere(Instant now, Address neighbour, Channel channel);
    void sweep(Instant now, int times = 1);
    /// Ends a sweep, and the wait for answers.
    void stop();

    /// True for the first answer to the call that is under way, which can't be a recording of another.
    bool take_answer(Instant now, const Beacon& beacon);

    /// Ends a call that has had its time.
    void expire(Instant now);
    Instant run(Instant now);
    [[nodiscard]] bool is_free() const { return !call_; }
    [[nodiscard]] bool is_probing() const { return call_ && call_->answer_on; }
    [[nodiscard]] bool is_sweeping() const { return channels_left_ > 0 || (call_ && call_->to == broadcast); }
    [[nodiscard]] std::optional<Channel> channel() const;

private:
    struct Outstanding {
        Address to{};
        Channel channel = 11;
        Challenge challenge{};
        Instant send_at;
        Instant ends_at;
        bool in_window = false;
        int times_busy = 0;
        bool is_ordered = false;
        bool is_answered = false;
        bool is_elsewhere = false;
        std::optional<Channel> answer_on;
    };

    void on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) override;

    JoinState& state_;
    std::optional<Outstanding> call_;
    std::size_t channels_left_ = 0;
    std::size_t place_ = 0;  ///< In the band.
};

}  // namespace punctual::mesh
