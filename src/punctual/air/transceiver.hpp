#pragma once

#include "punctual/air/ether.hpp"
#include "punctual/air/windows.hpp"

namespace punctual {

/// A frame or acknowledgement as a radio sends it.
struct Emission {
    enum class Kind : std::uint8_t { frame, short_ack, long_ack };
    Kind kind = Kind::frame;
    bool wants_ack = false;
    bool serves_message = false;  ///< For the counters: it carries a message, or acknowledges a frame that did.
    float traffic_share = 0;      ///< Likewise: see `Transmission`.
    Signal signal;
    Frame frame;
};

/// One radio chip: the state machine behind `Radio`. It sends through the Traffic that owns it.
///
/// A table's windows have no timers while nothing else waits for them. Whatever then reads or changes the radio must
/// first let it `catch_up`, which leaves it as those timers would have.
class Transceiver final : public Radio {
public:
    /// The air as a transceiver sends into it.
    class Antenna {
    public:
        virtual ~Antenna() = default;
        /// The emission stays where it is until its signal has ended or is cut.
        virtual void emit(const Emission& emission) = 0;
        virtual void cut(const Emission& emission) = 0;
        /// Tells the counters whether a frame that asked for an acknowledgement got one.
        virtual void close_try(RadioId sender, bool acknowledged) = 0;
        /// Tells the counters whom the frames to this group are for.
        virtual void on_join(RadioId radio, Address group) = 0;
    };

    Transceiver(RadioId id, const DriftingClock& clock, Ether& ether, Antenna& antenna)
        : ether_(ether), area_(ether.areas[ether.layout.area_of(id)]), antenna_(antenna), clock_(clock), id_(id) {}

    void listen(Channel channel) override;
    void open_window(const ReceiveWindow& window) override;
    void load_windows(const WindowTable& table) override;
    void set_overhearing(bool all_frames) override;
    void join_group(std::optional<Address> group) override;
    void load_ack(const AckBody& body, float power_dbm) override;
    void load_key(const Key& key) override;
    void transmit(const Transmission& transmission) override;
    void cancel() override;
    void measure_energy(Channel channel) override;

    void set_power(bool on);
    void on_job_timer();
    void on_ack_timer();
    void on_window_timer() { run_windows(ether_.now); }
    /// Makes the changes of window that were due up to and including `time`.
    void catch_up(TrueTime time) {
        if (windows_.table() != nullptr) run_windows(time);
    }
    /// What `catch_up` reads, in two steps: the second needs the first to have come.
    [[gnu::always_inline]] void prefetch_windows() const {
        prefetch_bytes({reinterpret_cast<const std::byte*>(this), reinterpret_cast<const std::byte*>(&windows_ + 1)});
    }
    [[gnu::always_inline]] void prefetch_table() const {
        __builtin_prefetch(&clock_);
        windows_.prefetch_table();
    }
    /// Its own signal has ended.
    void on_sent();
    /// `frame` is the emission's, perhaps damaged, and `dbm` all the power during it. Returns whether the radio took
    /// it.
    bool on_received(const Emission& emission, const Frame& frame, float dbm);

    [[nodiscard]] const Emission& emission() const { return emission_; }
    [[nodiscard]] bool powered() const { return powered_; }
    [[nodiscard]] bool on_air() const { return on_air_; }
    [[nodiscard]] bool about_to_send() const { return phase_ == Phase::turning; }
    [[nodiscard]] bool assessing() const { return phase_ == Phase::assessing || measuring_ != Receivers::untuned; }
    /// Where it listens when it has nothing to send.
    [[nodiscard]] Channel home() const { return windows_.open() ? windows_.open()->channel : home_; }

private:
    /// How far the host's transmission has got. Acknowledging is apart from this, and goes first.
    enum class Phase : std::uint8_t {
        idle,
        waiting,      ///< For its set time, the interframe space, or a measurement to end.
        backing_off,  ///< On the home channel, with `listen_meanwhile`.
        assessing,    ///< On the frame's channel: any other backoff, then the assessment.
        turning,
        sending,
        awaiting_ack,
    };

    void begin_try();
    void back_off();
    void leave_home();
    void assess();
    void turn_to_send();
    void send();
    void give_up_on_ack();
    void finish(TransmitResult::Outcome outcome);
    void finish_measuring();
    void acknowledge(const Emission& emission, const Frame& frame);
    bool take_ack(const Emission& emission, const Frame& frame, float dbm);

    void run_windows(TrueTime up_to);
    /// Opens and closes the windows that are due at `time`, unless a frame holds them up. Returns whether it did.
    bool change_window(TrueTime time);
    /// Tunes and goes on after a window has opened or closed.
    void follow_windows(TrueTime time);
    void set_window_change(TrueTime time);
    void index_table();
    /// Moves to `phase`, tunes for it, and waits until `until`.
    void enter(Phase phase, TrueTime until);
    /// Tunes to the channel that the radio should be on at `time`, unless it is sending or about to.
    void settle(TrueTime time);
    void settle() { settle(ether_.now); }
    /// Goes back to receiving after sending or turning to send.
    void turn_back();
    /// The soonest that an assessment on the present channel can end.
    [[nodiscard]] TrueTime assessable_at() const;
    /// Until when the signal that it is locked onto may be a frame for it.
    [[nodiscard]] TrueTime receiving_until() const;
    /// When it must turn for a frame that goes at its time or not at all. `end_of_time` if it has none.
    [[nodiscard]] TrueTime timed_turn() const;
    [[nodiscard]] bool acknowledging() const { return ack_ends_ != TrueTime::min(); }
    [[nodiscard]] const Receivers::Receiver& receiver() const { return ether_.receivers[id_]; }
    /// For the time of an order. Throws if that is too far ahead.
    [[nodiscard]] bool is_past(Instant time) const;
    [[nodiscard]] float limited(float power_dbm) const;
    void check_channel(Channel channel) const;
    void check_window(Channel channel, Duration length) const;

    Ether& ether_;
    Ether::Area& area_;
    Antenna& antenna_;
    const DriftingClock& clock_;
    RadioId id_;
    Phase phase_ = Phase::idle;
    bool powered_ = true;
    bool on_air_ = false;
    bool held_by_window_ = false;  ///< The job timer ran out in a window, and runs again when that closes.
    bool has_window_timer_ =
        false;  ///< Or had, until it ran. This spares a look at the timers, which misses the cache.
    Channel home_ = Receivers::untuned;
    Channel measuring_ = Receivers::untuned;
    std::uint8_t busy_assessments_ = 0;
    TrueTime ack_ends_ = TrueTime::min();
    TrueTime may_send_from_;
    TrueTime window_change_ = end_of_time;  ///< When `change_window` is next due, with a timer or without.
    Windows windows_;
    float ack_power_dbm_ = std::numeric_limits<float>::max();
    AckBody ack_body_;
    TransmitResult result_;
    Emission emission_;
    Transmission job_;
    std::optional<CcmKey> key_;
};

}  // namespace punctual
