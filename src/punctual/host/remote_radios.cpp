#include "punctual/host/remote_radios.hpp"

#include "punctual/core/overloaded.hpp"
#include "punctual/host/radio_protocol.hpp"
#include "punctual/host/send.hpp"

namespace punctual::host {
namespace {

/// A host is busiest as it starts, and a round trip that was held up puts its slots off by half the delay. So a new
/// link's beats come this close together, and each gap is half as long again as the last, up to `beat_period`. Each is
/// then drawn out by up to as much again.
constexpr Duration first_beat_gap = 1ms;
/// They take about 110 ms, and one of them has then had a quick round trip.
constexpr int beats_to_know_a_clock = 10;
/// A table is loaded again when it is further off than this, which is a twentieth of a planned window's guard.
constexpr Duration table_tolerance = 4us;
/// A mesh sets its clock and its rate by its first frames, so a host that places slots first waits for a round trip
/// this quick. On a link that has none, it waits for so many beats, which take about a second.
constexpr Duration good_round_trip = 300us;
constexpr int beats_on_a_slow_link = 16;
/// A mesh that hears of a late order gives the next at once. Thousands that do so keep each other late for good. So
/// from the second late order in a row, the news is held back for this long, and for twice as long each time after.
constexpr Duration first_hold = 4ms;
constexpr Duration longest_hold = 128ms;

}  // namespace

class RemoteRadios::Proxy final : public Radio {
public:
    Proxy(RemoteRadios& owner, std::uint8_t index)
        : owner_(owner), index_(index), held_(owner.waker_.loop(), [this] { tell_held_result(); }) {}

    void listen(Channel channel) override { set(listen_, {channel}); }
    void set_overhearing(bool all_frames) override { set(overhearing_, {all_frames}); }
    void join_group(std::optional<Address> group) override { set(group_, {group}); }
    void load_key(const Key& key) override { set(key_, {key}); }
    void load_windows(const WindowTable& table) override { set(table_, table); }
    void measure_energy(Channel channel) override { set(measuring_, {channel}); }
    void cancel() override { set(cancel_, {}); }
    [[nodiscard]] Duration time_doubt() const override { return owner_.time_doubt(); }
    void centre_times() override { owner_.centres_times_ = !owner_.waker_.clock().shared_with_radio(); }

    void open_window(const ReceiveWindow& window) override {
        if (owner_.usable_) forward(window);
    }

    void load_ack(const AckBody& body, float power_dbm) override {
        if (const LoadAck ack{body, power_dbm}; ack != ack_) set(ack_, ack);
    }

    void transmit(const Transmission& transmission) override {
        cancel_.reset();
        set(transmission_, transmission);
    }

    void restore() {
        // A frame that was ordered during the break was told of no doubt, so it must not go early.
        if (transmission_ && transmission_->at) *transmission_->at += owner_.time_doubt_at(*transmission_->at);
        const auto again = [this](const auto&... kept) { (..., (kept ? forward(*kept) : void())); };
        again(key_, ack_, overhearing_, group_, listen_, table_, measuring_, transmission_, cancel_);
    }

    /// A table runs on the radio's clock, which drifts from the host's, so a new reading of that clock may move it.
    void realign_table() {
        if (!table_ || table_->windows.empty()) return;
        const Instant wanted = on_radio_clock(*table_).from;
        const Instant loaded = loaded_.period_start(loaded_.period_at(wanted + table_tolerance));
        if (!owner_.centres_times_ || std::chrono::abs(wanted - loaded) > table_tolerance) forward(*table_);
    }

    /// Whether a transmission was under way.
    bool end_transmission() {
        held_.cancel();
        cancel_.reset();
        return std::exchange(transmission_, std::nullopt).has_value();
    }

    /// `ended` is when the radio gave that result.
    void on_result(Instant now, Instant ended, const TransmitResult& result) {
        const bool came_late = result.outcome == TransmitResult::Outcome::too_late && transmission_ &&
                               ended > transmission_->at.value_or(never);
        const Duration hold = came_late ? next_hold_ : 0us;
        next_hold_ = came_late ? std::clamp(2 * hold, first_hold, longest_hold) : 0us;
        if (hold > 0us) return held_.set_after(owner_.random_.between(hold, 2 * hold));
        if (end_transmission()) owner_.host_->on_transmit_done(now, index_, result);
    }

    void end_measuring() { measuring_.reset(); }

private:
    void tell_held_result() {
        end_transmission();
        owner_.waker_.enter([this](Instant now) {
            owner_.host_->on_transmit_done(now, index_, {.outcome = TransmitResult::Outcome::too_late});
        });
    }

    template <class Command>
    void set(std::optional<Command>& kept, const Command& command) {
        kept = command;
        if (owner_.usable_) forward(command);
    }

    /// The table's start and period, without its windows.
    [[nodiscard]] WindowTable on_radio_clock(const WindowTable& table) const {
        const HostClock& clock = owner_.waker_.clock();
        if (clock.shared_with_radio() || table.period <= 0ns) return {table.from, table.period};
        // Only recent instants translate well. The last period is kept, since its window may be under way.
        const Instant from = table.period_start(std::max<std::int64_t>(table.period_at(clock.now()) - 1, 0));
        const double drift = owner_.centres_times_ ? owner_.radio_clock_fit_.drift() : 0;
        const auto longer = std::chrono::round<std::chrono::nanoseconds>(table.period * drift);
        return {owner_.on_radio_clock(from),
                std::clamp<std::chrono::nanoseconds>(
                    table.period + longer, std::min<std::chrono::nanoseconds>(table.period, shortest_table_period),
                    std::max<std::chrono::nanoseconds>(table.period, furthest_order))};
    }

    template <class Command>
    void forward(Command command) {
        if constexpr (std::is_same_v<Command, Transmission>) {
            if (command.at) command.at = owner_.on_radio_clock(*command.at);
            if (command.seal) command.seal->stamp_base = owner_.earliest_on_radio_clock(command.seal->stamp_base);
        } else if constexpr (std::is_same_v<Command, ReceiveWindow>) {
            command.from = owner_.on_radio_clock(command.from);
        } else if constexpr (std::is_same_v<Command, WindowTable>) {
            loaded_ = on_radio_clock(command);
            command.from = loaded_.from;
            command.period = loaded_.period;
        }
        send<ToRadio>(*owner_.dialer_.link(), RadioCommand{index_, std::move(command)});
    }

    RemoteRadios& owner_;
    std::uint8_t index_;
    std::optional<Listen> listen_;
    std::optional<SetOverhearing> overhearing_;
    std::optional<JoinGroup> group_;
    std::optional<LoadAck> ack_;
    std::optional<LoadKey> key_;
    std::optional<WindowTable> table_;
    WindowTable loaded_;  ///< The start and period that the radio was last given for it.
    std::optional<MeasureEnergy> measuring_;
    std::optional<Transmission> transmission_;
    std::optional<Cancel> cancel_;
    net::Timer held_;
    Duration next_hold_{};
};

RemoteRadios::RemoteRadios(Waker& waker, net::Connector connector, Address address, std::size_t count,
                           const Hardware& hardware)
    : waker_(waker),
      address_(address),
      drift_ppm_(drift_allowance_ppm(hardware.clock_ppm)),
      random_(number(address)),
      beat_timer_(waker.loop(), [this] { send_beat(); }),
      dialer_(waker.loop(), std::move(connector),
              {[this] { on_open(); }, [this](ByteView bytes) { on_message(bytes); }, [this] { on_close(); }}) {
    for (std::size_t i = 0; i < count; ++i) {
        proxies_.push_back(std::make_unique<Proxy>(*this, static_cast<std::uint8_t>(i)));
    }
}

RemoteRadios::~RemoteRadios() = default;

std::vector<Radio*> RemoteRadios::radios() {
    std::vector<Radio*> all;
    for (const auto& proxy : proxies_) all.push_back(proxy.get());
    return all;
}

std::string RemoteRadios::trouble() const { return usable_ ? "" : "no link to the radios: " + dialer_.failure(); }

void RemoteRadios::let_go() {
    usable_ = false;
    for (const auto& proxy : proxies_) proxy->end_transmission();
    dialer_.stop();
}

Attach RemoteRadios::attachment() const {
    return {.address = address_, .shares_clock = waker_.clock().shared_with_radio()};
}

bool RemoteRadios::can_take() const {
    return dialer_.link() != nullptr &&
           (waker_.clock().shared_with_radio() || answered_beats_ >= beats_to_know_a_clock);
}

void RemoteRadios::take() {
    if (!std::exchange(waits_, false) || dialer_.link() == nullptr) return;
    send<ToRadio>(*dialer_.link(), attachment());
    if (waker_.clock().shared_with_radio() || answered_beats_ > 0) begin();
    dialer_.link()->flush();
}

void RemoteRadios::on_open() {
    waits_ ? send<ToRadio>(*dialer_.link(), Approach{attachment()}) : send<ToRadio>(*dialer_.link(), attachment());
    if (waker_.clock().shared_with_radio()) return waits_ ? void() : begin();
    answered_beats_ = 0;
    radio_clock_ = host_clock_at_radio_ = PeerClock(drift_ppm_);
    radio_clock_fit_ = {};
    beat_gap_ = first_beat_gap;
    send_beat();
}

void RemoteRadios::send_beat() {
    send<ToRadio>(*dialer_.link(), radio_clock_.beat(waker_.clock().now()));
    // The devices of one process link at the same moment. In step, their beats would wait for each other, which spoils
    // every round trip, and would hold up their frames.
    const Duration gap = std::exchange(beat_gap_, std::min(beat_gap_ * 3 / 2, beat_period));
    beat_timer_.set_after(random_.between(gap, 2 * gap));
}

void RemoteRadios::begin() {
    usable_ = true;
    on_link_(true);
    for (const auto& proxy : proxies_) proxy->restore();
}

void RemoteRadios::on_message(ByteView bytes) {
    const auto message = decode<ToHost>(bytes);
    if (!message) return dialer_.drop("the radio sent a malformed message");
    std::visit(Overloaded{[this](const Refusal& refusal) { dialer_.drop(refusal.reason); },
                          [this](const ClockBeat& beat) { on_beat(beat); },
                          [this](const RadioEvent& event) { on_event(event); }},
               *message);
}

void RemoteRadios::on_beat(const ClockBeat& beat) {
    const Instant now = waker_.clock().now();
    radio_clock_.on_beat(now, beat);
    if (!beat.echo) return;
    radio_clock_fit_.add(beat.echo->sent_at, beat.echo->received_at + (beat.sent_at - beat.echo->received_at) / 2, now);
    host_clock_at_radio_.on_beat(beat.echo->received_at, {.sent_at = beat.echo->sent_at});
    ++answered_beats_;
    if (waits_) return;
    const bool knows_clock = now - beat.echo->sent_at <= good_round_trip || answered_beats_ >= beats_on_a_slow_link;
    if (!usable_) return knows_clock || !centres_times_ ? begin() : void();
    for (const auto& proxy : proxies_) proxy->realign_table();
}

void RemoteRadios::on_event(const RadioEvent& event) {
    if (event.radio >= proxies_.size()) return dialer_.drop("the air has more radios than this host");
    Proxy& proxy = *proxies_[event.radio];
    waker_.enter([&](Instant now) {
        // A survey's answers cost no try when they are late, and at a cold start they would be most of the events.
        if (!std::holds_alternative<Energy>(event.what)) delays_.add(now - event.at);
        std::visit(
            Overloaded{[&](Reception reception) {
                           reception.started_at += dating_bias(reception.started_at);
                           host_->on_frame(now, event.radio, reception);
                       },
                       [&](const TransmitResult& result) { proxy.on_result(now, event.at, result); },
                       [&](const Energy& energy) {
                           proxy.end_measuring();
                           host_->on_energy(now, event.radio, energy.channel, energy.dbm);
                       },
                       [&](const WindowFailure& failure) { host_->on_window_failed(now, event.radio, failure); }},
            event.what);
    });
}

// A frame that the radio had may have gone on the air. Sending it again could reuse its nonce, so it ends as a failure.
void RemoteRadios::on_close() {
    beat_timer_.cancel();
    if (!std::exchange(usable_, false)) return;
    on_link_(false);
    std::vector<std::size_t> cut_short;
    for (std::size_t i = 0; i < proxies_.size(); ++i) {
        if (proxies_[i]->end_transmission()) cut_short.push_back(i);
    }
    for (const std::size_t radio : cut_short) {
        waker_.enter([&](Instant now) {
            host_->on_transmit_done(
                now, radio, {.outcome = TransmitResult::Outcome::no_ack, .transmissions = 1, .started_at = now});
        });
    }
}

Instant RemoteRadios::on_radio_clock(Instant instant) const {
    if (!centres_times_) return earliest_on_radio_clock(instant);
    // `time_doubt` rests on the lower bound. The upper one takes over when a clock has stepped, until the fit follows.
    return std::max(radio_clock_.earliest_there(instant),
                    std::min(radio_clock_fit_.there(instant), radio_clock_.latest_there(instant).value_or(never)));
}

Duration RemoteRadios::dating_bias(Instant dated) const {
    if (!usable_ || !centres_times_) return 0us;
    return dated - host_clock_at_radio_.earliest_there(on_radio_clock(dated));
}

Instant RemoteRadios::earliest_on_radio_clock(Instant instant) const {
    return waker_.clock().shared_with_radio() ? instant : radio_clock_.earliest_there(instant);
}

Duration RemoteRadios::time_doubt() const {
    // The doubt grows both ways from the beats that set it, so it is greatest at one end of the span.
    const Instant now = waker_.clock().now();
    return std::max(time_doubt_at(now - beat_period), time_doubt_at(now + beat_period));
}

// Each translation can only make an instant earlier, so one there and back loses at least as much as either.
Duration RemoteRadios::time_doubt_at(Instant instant) const {
    if (!usable_ || waker_.clock().shared_with_radio()) return 0us;
    return instant - host_clock_at_radio_.earliest_there(radio_clock_.earliest_there(instant));
}

}  // namespace punctual::host
