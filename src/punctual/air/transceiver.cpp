#include "punctual/air/transceiver.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "punctual/core/check.hpp"
#include "punctual/radio/seal.hpp"

namespace punctual {
namespace {

using Outcome = TransmitResult::Outcome;

constexpr float lowest_busy_dbm = -95;
constexpr int largest_backoff_exponent = 16;

}  // namespace

void Transceiver::listen(Channel channel) {
    if (!powered_) return;
    check_channel(channel);
    catch_up(ether_.now);
    if (std::exchange(home_, channel) != channel) index_table();
    windows_.close();
    follow_windows(ether_.now);
}

void Transceiver::open_window(const ReceiveWindow& window) {
    if (!powered_) return;
    check_window(window.channel, window.length);
    catch_up(ether_.now);
    const bool late = is_past(window.from);
    if (late || !windows_.has_room()) {
        using enum WindowFailure::Cause;
        return ether_.hosts.push(ether_.now, id_, WindowFailure{window.id, late ? too_late : no_room});
    }
    windows_.add({.turn_at = std::max(clock_.when(window.from) - ether_.timing.turnaround, ether_.now),
                  .until = clock_.when(window.from + window.length),
                  .channel = window.channel});
    change_window(ether_.now);
}

void Transceiver::load_windows(const WindowTable& table) {
    if (!powered_) return;
    for (const WindowTable::Window& window : table.windows) check_window(window.channel, window.length);
    catch_up(ether_.now);
    if (table.windows.empty()) {
        windows_.unload();
    } else {
        windows_.load({table, clock_, ether_.timing.turnaround, ether_.now}, ether_.now,
                      {receiver().lock.from, receiving_until()});
    }
    index_table();
    change_window(ether_.now);
}

void Transceiver::set_overhearing(bool all_frames) {
    if (powered_) ether_.receivers.filter(id_).overhears = all_frames;
}

void Transceiver::join_group(std::optional<Address> group) {
    if (powered_) ether_.receivers.filter(id_).group = group.value_or(broadcast);
    if (powered_ && group) antenna_.on_join(id_, *group);
}

void Transceiver::load_ack(const AckBody& body, float power_dbm) {
    if (!powered_) return;
    ack_body_ = body;
    ack_power_dbm_ = power_dbm;
}

void Transceiver::load_key(const Key& key) {
    if (powered_) key_.emplace(key);
}

void Transceiver::transmit(const Transmission& transmission) {
    if (!powered_) return;
    check(phase_ == Phase::idle, "a radio sends one frame at a time");
    check_channel(transmission.channel);
    check(transmission.message_bytes <= transmission.frame.body.size(), "message bytes are part of the body");
    check(!transmission.seal || (key_ && transmission.retries == 0 && transmission.frame.body.size() >= seal_bytes),
          "a sealed frame has a key, room for its seal and no retries");
    const bool late = transmission.at && is_past(*transmission.at);
    catch_up(ether_.now);
    job_ = transmission;
    result_ = {};
    phase_ = Phase::waiting;
    if (late) return finish(Outcome::too_late);
    if (measuring_ == Receivers::untuned) begin_try();
}

void Transceiver::cancel() {
    if (phase_ == Phase::idle || phase_ == Phase::sending || phase_ == Phase::awaiting_ack) return;
    catch_up(ether_.now);
    const bool was_turning = phase_ == Phase::turning;
    finish(Outcome::cancelled);
    if (was_turning) turn_back();
}

void Transceiver::measure_energy(Channel channel) {
    if (!powered_) return;
    check(phase_ == Phase::idle && measuring_ == Receivers::untuned, "a radio measures only when it is idle");
    check_channel(channel);
    catch_up(ether_.now);
    measuring_ = channel;
    enter(Phase::idle, ether_.now + ether_.timing.assessment);
}

void Transceiver::set_power(bool on) {
    powered_ = on;
    if (on) return;
    if (on_air_) antenna_.cut(emission_);
    for (const TimerKind kind : {TimerKind::signal_end, TimerKind::window, TimerKind::job, TimerKind::ack_start}) {
        ether_.timers.clear(id_, kind);
    }
    ether_.receivers.turn(id_, Receivers::untuned, ether_.now, ether_.now);
    ether_.receivers.filter(id_) = {.address = receiver().filter.address};
    phase_ = Phase::idle;
    on_air_ = held_by_window_ = false;
    windows_ = {};
    window_change_ = end_of_time;
    index_table();
    home_ = measuring_ = Receivers::untuned;
    ack_ends_ = TrueTime::min();
    ack_power_dbm_ = std::numeric_limits<float>::max();
    ack_body_.clear();
    key_.reset();
}

void Transceiver::run_windows(TrueTime up_to) {
    // Only the first change can be held up by a frame. After it, each window's turn wipes out what came before.
    while (window_change_ <= up_to) {
        if (!change_window(window_change_) || window_change_ > up_to) continue;
        windows_.skip_to(up_to);
        set_window_change(windows_.next_change());
    }
}

bool Transceiver::change_window(TrueTime time) {
    const TrueTime change = windows_.next_change();
    // The wait for an acknowledgement is not the window's, nor is what it hears.
    const bool finishes_frame = windows_.open() && phase_ != Phase::awaiting_ack && receiver().lock.from < change;
    const TrueTime due = finishes_frame ? std::max(change, receiving_until()) : change;
    if (due > time) {
        set_window_change(due);
        return false;
    }
    if (windows_.advance(time) && receiver().hears_from != end_of_time && phase_ != Phase::awaiting_ack) {
        ether_.receivers.turn(id_, home(), time, time + ether_.timing.turnaround);
    }
    follow_windows(time);
    return true;
}

void Transceiver::follow_windows(TrueTime time) {
    set_window_change(std::max(windows_.next_change(), time));
    if (!windows_.open() && std::exchange(held_by_window_, false)) ether_.timers.set(id_, TimerKind::job, time);
    settle(time);
}

void Transceiver::set_window_change(TrueTime time) {
    window_change_ = time;
    if (time < ether_.now) return;  // It is catching up, and will come here again.
    if (windows_.table() != nullptr) {
        ether_.tables.set_stale_from(id_, time);
        // CSMA waits for windows to close, and it and single windows use channels that the index does not know of.
        if (!assessing() && phase_ != Phase::backing_off) time = std::max(time, windows_.next_single());
    }
    const bool had_timer = std::exchange(has_window_timer_, time != end_of_time);
    if (had_timer || has_window_timer_) ether_.timers.set(id_, TimerKind::window, time);
}

void Transceiver::index_table() {
    if (windows_.table() == nullptr) return ether_.tables.remove(id_);
    const auto listens = home_ == Receivers::untuned ? std::nullopt : std::optional(home_);
    ether_.tables.enter(id_, *windows_.table(), listens, ether_.now);
}

void Transceiver::on_job_timer() {
    catch_up(ether_.now);
    held_by_window_ = windows_.open() && (assessing() || phase_ == Phase::backing_off);
    if (held_by_window_) return;
    if (measuring_ != Receivers::untuned) return finish_measuring();
    switch (phase_) {
        case Phase::waiting:
            return begin_try();
        case Phase::backing_off:
            return leave_home();
        case Phase::assessing:
            return assess();
        case Phase::turning:
            return send();
        case Phase::awaiting_ack:
            return give_up_on_ack();
        case Phase::idle:
        case Phase::sending:
            check(false, "a timer runs only in a phase that waits");
    }
}

void Transceiver::begin_try() {
    TrueTime begins = job_.at ? clock_.when(*job_.at) : ether_.now;
    if (!job_.csma) {
        begins = std::max({std::max(begins, may_send_from_) - ether_.timing.turnaround, ack_ends_, ether_.now});
        if (begins > timed_turn()) return finish(Outcome::too_late);
    } else if (ether_.options.ifs_before_backoff) {
        begins = std::max(begins, may_send_from_);
    }
    if (begins > ether_.now) return enter(Phase::waiting, begins);
    if (!job_.csma) return turn_to_send();
    busy_assessments_ = 0;
    back_off();
}

void Transceiver::back_off() {
    const Timing& timing = ether_.timing;
    const Csma& csma = *job_.csma;
    const int exponent =
        std::min({csma.min_exponent + busy_assessments_, int{csma.max_exponent}, largest_backoff_exponent});
    const TrueTime over = ether_.now + ether_.random.below(1U << exponent) * timing.backoff_period;
    // The backoff counts towards the interframe space, and so do the assessment and the turns that follow it.
    const TrueTime may_assess_from = may_send_from_ - timing.turnaround - timing.assessment;
    if (!csma.listen_meanwhile) {
        phase_ = Phase::assessing;
        settle();
        return enter(Phase::assessing, std::max(std::max(over, may_assess_from) + timing.assessment, assessable_at()));
    }
    const TrueTime leaves = std::max(over, may_assess_from - (home_ == job_.channel ? 0us : timing.turnaround));
    if (leaves > ether_.now) return enter(Phase::backing_off, leaves);
    leave_home();
}

void Transceiver::leave_home() {
    const TrueTime free_at = std::max(receiver().channel == home_ ? receiving_until() : ether_.now, ack_ends_);
    if (free_at > ether_.now) return enter(Phase::backing_off, free_at);
    phase_ = Phase::assessing;
    settle();
    enter(Phase::assessing, std::max({ether_.now + ether_.timing.assessment, assessable_at(),
                                      may_send_from_ - ether_.timing.turnaround}));
}

void Transceiver::assess() {
    if (assessable_at() > ether_.now) return enter(Phase::assessing, assessable_at());
    ++area_.counters.assessments;
    const float dbm = ether_.medium.energy_dbm(id_, job_.channel, {ether_.now - ether_.timing.assessment, ether_.now});
    if (dbm < std::max(job_.csma->busy_dbm, lowest_busy_dbm)) return turn_to_send();
    ++area_.counters.busy_assessments;
    if (busy_assessments_++ < job_.csma->backoffs) return back_off();
    ++area_.counters.access_failures;
    finish(Outcome::channel_busy);
}

void Transceiver::turn_to_send() {
    ether_.receivers.turn(id_, job_.channel, ether_.now, end_of_time);
    enter(Phase::turning, ether_.now + ether_.timing.turnaround);
    if (windows_.open()) follow_windows(ether_.now);  // It may have been kept open for the frame that this turn drops.
}

void Transceiver::send() {
    const TrueTime end = ether_.now + ether_.timing.on_air(mac_overhead_bytes + job_.frame.body.size());
    emission_.kind = Emission::Kind::frame;
    emission_.wants_ack = job_.wants_ack;
    emission_.serves_message = job_.message_bytes > 0;
    emission_.traffic_share = job_.traffic_share;
    emission_.signal = {{ether_.now, end}, id_, limited(job_.power_dbm), job_.channel};
    emission_.frame = job_.frame;
    result_.started_at = clock_.local(ether_.now);
    ++result_.transmissions;
    if (job_.seal) apply_seal(emission_.frame, *key_, *job_.seal, result_.started_at);
    area_.counters.message_bytes += job_.message_bytes;
    (emission_.serves_message ? area_.counters.piggybacked_bytes : area_.counters.control_bytes) +=
        job_.frame.body.size() - job_.message_bytes;
    phase_ = Phase::sending;
    on_air_ = true;
    antenna_.emit(emission_);
}

void Transceiver::on_sent() {
    on_air_ = false;
    if (emission_.kind != Emission::Kind::frame) {
        ack_ends_ = TrueTime::min();
    } else {
        may_send_from_ = ether_.now + ether_.timing.interframe_space;
        if (job_.wants_ack) {
            enter(Phase::awaiting_ack, ether_.now + ether_.timing.ack_wait);
        } else {
            finish(Outcome::sent);
        }
    }
    turn_back();
}

void Transceiver::give_up_on_ack() {
    // The wait is for the acknowledgement to begin, so one that has begun is heard out.
    if (receiver().locked_onto == Receivers::Interest::ack && receiver().lock.until > ether_.now) {
        return enter(Phase::awaiting_ack, receiver().lock.until);
    }
    antenna_.close_try(id_, false);
    if (result_.transmissions > job_.retries) return finish(Outcome::no_ack);
    begin_try();
}

void Transceiver::finish(Outcome outcome) {
    result_.outcome = outcome;
    ether_.hosts.push(ether_.now, id_, result_);
    phase_ = Phase::idle;
    if (measuring_ == Receivers::untuned) enter(Phase::idle, end_of_time);
}

void Transceiver::finish_measuring() {
    if (assessable_at() > ether_.now) return enter(phase_, assessable_at());
    const float dbm = ether_.medium.energy_dbm(id_, measuring_, {ether_.now - ether_.timing.assessment, ether_.now});
    ether_.hosts.push(ether_.now, id_, Energy{measuring_, std::round(dbm)});
    measuring_ = Receivers::untuned;
    if (phase_ == Phase::waiting) return begin_try();
    settle();
}

bool Transceiver::on_received(const Emission& emission, const Frame& frame, float dbm) {
    dbm = std::round(dbm);
    if (emission.kind != Emission::Kind::frame) return take_ack(emission, frame, dbm);
    if (!receiver().filter.passes(frame.destination) || !ether_.hosts.has_free_buffer(id_)) return false;
    ether_.hosts.push(ether_.now, id_,
                      Reception{frame, emission.signal.channel, dbm, clock_.local(emission.signal.during.from)});
    if (emission.wants_ack && receiver().filter.answers_to(frame.destination)) acknowledge(emission, frame);
    return true;
}

bool Transceiver::take_ack(const Emission& emission, const Frame& frame, float dbm) {
    if (phase_ != Phase::awaiting_ack || frame.sequence != job_.frame.sequence) return false;
    const bool is_for_it =
        frame.destination == job_.frame.source && ether_.receivers.share_network(emission.signal.sender, id_);
    if (emission.kind == Emission::Kind::long_ack && !is_for_it) return false;
    result_.ack_body.assign(frame.body.begin(), frame.body.end());
    result_.ack_rssi_dbm = dbm;
    may_send_from_ = ether_.now + ether_.timing.interframe_space;
    antenna_.close_try(id_, true);
    finish(Outcome::acknowledged);
    return true;
}

void Transceiver::acknowledge(const Emission& emission, const Frame& frame) {
    const TrueTime start = ether_.now + ether_.timing.turnaround;
    const TrueTime end =
        start + ether_.timing.on_air(ack_body_.empty() ? short_ack_bytes : mac_overhead_bytes + ack_body_.size());
    if (end > timed_turn()) return;
    ack_ends_ = end;
    // The body is the one loaded beforehand: the host can't answer this frame in it.
    emission_.kind = ack_body_.empty() ? Emission::Kind::short_ack : Emission::Kind::long_ack;
    emission_.wants_ack = false;
    emission_.serves_message = emission.serves_message;
    emission_.traffic_share = emission.traffic_share;
    emission_.signal = {{start, ack_ends_}, id_, limited(ack_power_dbm_), emission.signal.channel};
    emission_.frame.source = receiver().filter.address;
    emission_.frame.destination = frame.source;
    emission_.frame.sequence = frame.sequence;
    emission_.frame.body.assign(ack_body_.begin(), ack_body_.end());
    ether_.receivers.turn(id_, emission.signal.channel, ether_.now, end_of_time);
    ether_.timers.set(id_, TimerKind::ack_start, start);
}

void Transceiver::on_ack_timer() {
    (emission_.serves_message ? area_.counters.piggybacked_bytes : area_.counters.control_bytes) +=
        emission_.frame.body.size();
    on_air_ = true;
    antenna_.emit(emission_);
}

void Transceiver::enter(Phase phase, TrueTime until) {
    phase_ = phase;
    held_by_window_ = false;
    ether_.receivers.filter(id_).awaits_ack = phase == Phase::awaiting_ack;
    ether_.timers.set(id_, TimerKind::job, until);
    if (windows_.table() != nullptr) set_window_change(window_change_);  // The phase decides whether that has a timer.
    settle();
}

void Transceiver::settle(TrueTime time) {
    if (receiver().hears_from == end_of_time) return;
    Channel channel = home();
    if (phase_ == Phase::awaiting_ack) {
        channel = job_.channel;
    } else if (assessing() && !windows_.open()) {
        channel = measuring_ != Receivers::untuned ? measuring_ : job_.channel;
    }
    if (channel != receiver().channel) ether_.receivers.turn(id_, channel, time, time + ether_.timing.turnaround);
}

void Transceiver::turn_back() {
    // One turn serves both to receive again and to change channel.
    ether_.receivers.turn(id_, receiver().channel, ether_.now, ether_.now + ether_.timing.turnaround);
    settle();
}

TrueTime Transceiver::assessable_at() const {
    return (acknowledging() ? ack_ends_ + ether_.timing.turnaround : receiver().hears_from) + ether_.timing.assessment;
}

TrueTime Transceiver::receiving_until() const {
    // Whom a frame is for shows only once its header is in.
    const Span lock = receiver().lock;
    return receiver().locked_onto == Receivers::Interest::frame
               ? lock.until
               : std::min(lock.until, lock.from + ether_.timing.until_destination);
}

TrueTime Transceiver::timed_turn() const {
    const bool timed = phase_ == Phase::waiting && job_.at && !job_.csma && result_.transmissions == 0;
    return timed ? clock_.when(*job_.at) - ether_.timing.turnaround : end_of_time;
}

bool Transceiver::is_past(Instant time) const {
    const Instant now = clock_.local(ether_.now);
    check(time <= now + furthest_order, "an order is for a time within a day");
    return time < now;
}

float Transceiver::limited(float power_dbm) const {
    return std::min(power_dbm, static_cast<float>(area_.hardware.tx_power_dbm));
}

void Transceiver::check_channel(Channel channel) const {
    check(std::ranges::count(area_.hardware.channels, channel) > 0, "a radio uses only the plant's channels");
}

void Transceiver::check_window(Channel channel, Duration length) const {
    check_channel(channel);
    check(length > 0us && length <= furthest_order, "a window's length is over 0 and at most a day");
}

}  // namespace punctual
