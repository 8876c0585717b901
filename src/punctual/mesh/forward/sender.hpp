#pragma once

#include <vector>

#include "punctual/core/fading_rate.hpp"
#include "punctual/core/hot_memory.hpp"
#include "punctual/mesh/access/polled_span.hpp"
#include "punctual/mesh/access/poller.hpp"
#include "punctual/mesh/access/slot_runner.hpp"
#include "punctual/mesh/forward/air_allowance.hpp"
#include "punctual/mesh/forward/downward.hpp"
#include "punctual/mesh/forward/errands.hpp"
#include "punctual/mesh/forward/upward.hpp"
#include "punctual/mesh/link/clock_exchange.hpp"
#include "punctual/mesh/link/repeats.hpp"
#include "punctual/mesh/station_config.hpp"

namespace punctual::mesh {

/// The sending half of the data plane. It books slots for messages, parcels and clocks, makes each frame when its time
/// comes, and learns from how it went.
class Sender final : private RadioUser {
public:
    Sender(const StationConfig& config, bool is_gateway, SharedRadios& radios, const SlotClock& clock, HopGuard& guard,
           HopWatch& watch, DropSink& drops);

    /// Links that the last plan had too keep what is known of them.
    void set_plan(Instant now, const NodePlan& plan);
    void set_crowd(double nodes_per_channel);
    /// The clock has been corrected, or something has been learnt of a neighbour's.
    void reconsider();
    /// The time or the plan is gone.
    void stop();

    void submit(Instant now, const Message& message, Address from);
    /// One has come from a neighbour, to be passed on or to end here.
    void on_promised_reading(Instant now, Instant expires, double q, std::uint8_t priority);
    bool carry(Instant now, const Parcel& parcel);
    /// As in `PlanRunner`.
    void doubt_parent(Instant now) { errands_.doubt_parent(now, links_); }
    /// A data frame has come, which the radio is now acknowledging.
    void on_received(std::size_t radio, const Reception& reception, bool asks_clock);
    void on_answer(const Reception& reception);
    void on_poll(Instant now, const Reception& reception, const Poll& poll);
    /// A node that has no slots is calling, and would seldom get a word in between polls.
    void pause_polls(Instant now);
    /// After `on_received`, for an authentic frame. Returns whether it is the answer to this gateway's last poll.
    bool ends_exchange(const Reception& reception, Leftover left);

    /// Only gives up what has run out of time. `run` does so too.
    void expire(Instant now);
    void run(Instant now);
    void on_wakeup(Instant now, Duration late) { runner_.on_wakeup(now, late); }
    [[nodiscard]] Instant next_wakeup() const;
    /// See `SlotRunner`. It counts an awaited answer too.
    [[nodiscard]] std::optional<Instant> booked_until(std::size_t radio, Instant from, Instant until) const;

    [[nodiscard]] const BrokenLinks& broken_links() const { return broken_links_; }
    [[nodiscard]] const Queue& queue() const { return queue_; }
    ParcelQueue& parcels() { return parcels_; }
    [[nodiscard]] const WaysUp& ways_up() const { return ways_up_; }
    [[nodiscard]] const BoundsUp& bounds_up() const { return bounds_up_; }
    Upward& upward() { return upward_; }
    Downward& downward() { return downward_; }
    [[nodiscard]] const ClockExchange& clocks() const { return clocks_; }

    void list_hot_memory(HotMemory& hot) const {
        hot.add_items(queue_.items(), tries_, ways_up_.all());
        if (!links_.empty()) links_.front().list_hot_memory(hot);
        sent_.list_hot_memory(hot);
        bounds_up_.list_hot_memory(hot);
        upward_.list_hot_memory(hot);
        runner_.list_hot_memory(hot);
        errands_.list_hot_memory(hot);
    }

private:
    /// A frame that a radio has been given.
    struct Try {
        Slot slot;  ///< It has no link if it is an answer, or if the plan has changed since.
        Address neighbour = broadcast;
        Channel channel = 0;
        ChannelSearch::Choice choice;
        bool asks_clock = false;
        bool is_errand = false;
        bool is_probe = false;
    };

    [[nodiscard]] Instant errands_due() const;
    void plan(Instant now);
    void book_appointment(Instant now);

    void send(Instant now, const Slot& slot);
    [[nodiscard]] bool is_free_for(Instant now, const Booking& booking) const;
    void send_answer(const Slot& slot);

    // These are in sender_polls.cpp.
    [[nodiscard]] Poller::Limits poll_limits(Instant now) const;
    void book_poll(Instant now);
    void send_poll(Instant now);
    /// Lets a poll ride in the frame, if any child is listening.
    void add_poll(Instant now, const LinkState& link, Transmission& transmission);
    void begin_exchange(Instant now, const Poller::Exchange& exchange, Frame& frame);
    /// The commands that have just come must wait for the exchange that is under way, which is a delay of their hop.
    void hold_up_commands(Instant now);
    void watch_span(Instant now);

    void on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) override;
    /// Whether the neighbour has taken the frame.
    bool read_acknowledgement(Instant now, LinkState& link, const AckBody& body);
    /// Keeps the messages of a frame that seems to have arrived, in case it has not.
    void keep_sent(const Try& ended, std::uint8_t frame);
    /// Those that are kept take only room that the queue leaves.
    [[nodiscard]] std::size_t room_for_sent() const;
    void learn(Instant now, const Try& ended, const TransmitResult& result, bool delivered);
    [[nodiscard]] bool is_bridged(Instant now, const LinkState& link) const;
    void list_broken_links(Instant now);
    void tell_watch(Instant now, const Try& ended, bool delivered);
    void on_loss(Instant now, const Queued& item, DropReason reason);

    Address self_;
    float full_power_dbm_;
    float answer_power_dbm_ = 0;
    double sensitivity_dbm_;
    SharedRadios& radios_;
    const SlotClock& clock_;
    HopGuard& guard_;
    HopWatch& watch_;
    Random random_;
    std::vector<LinkState> links_;
    Queue queue_;
    SentMessages sent_;
    std::vector<SentMessages::Sent> missed_;  ///< Named by the acknowledgement that is being read.
    ParcelQueue parcels_;
    WaysUp ways_up_;
    BoundsUp bounds_up_;
    Upward upward_;
    Downward downward_;
    ClockExchange clocks_;
    SlotRunner runner_;
    std::vector<std::optional<Try>> tries_;  ///< By radio.
    AirAllowance allowance_;
    Errands errands_;
    PolledSpan span_;
    Poller poller_;
    const Fitted::Polls& fitted_polls_;
    IdleAppointments idle_;
    std::optional<Poller::Exchange> booked_poll_;
    Instant polls_paused_until_ = Instant::min();
    bool has_just_polled_ = false;  ///< In the last frame.
    BrokenLinks broken_links_;
    FadingRate readings_{2s};  ///< That are submitted.
    Instant planned_at_;
    Instant expiry_ = never;
    double crowd_ = 0;
    bool must_plan_ = true;
};

}  // namespace punctual::mesh
