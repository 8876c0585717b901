#include "punctual/mesh/link/acknowledger.hpp"

#include "punctual/core/status_timing.hpp"

namespace punctual::mesh {
namespace {

/// A radio is busy from an appointed frame in every other cycle, over about this many.
constexpr int busy_memory_cycles = 16;
constexpr double busy_frames_per_cycle = 0.5;
/// News is given twice a second. More would keep bounds fresher, and in a crowd would cost tries.
constexpr int bare_cycles = 15;
/// By chance, far fewer than one frame in a thousand is lost unseen. Two among about this many are no chance.
constexpr double damage_memory = 64;
constexpr double damaging_share = 1.5 / damage_memory;
/// A node asks for repeats over so many frames after a single damaged one. They take only spare room, and one heartbeat
/// that is lost ends a lease.
constexpr int wary_frames = 250;
/// The share of repeats is then known to a fifth, where it is a tenth.
constexpr float repeat_memory = 256;
constexpr float least_repeat_memory = 16;
/// A tag must not run out while a late host renews it.
constexpr Duration renewal_gap = HopGuard::ack_life * 9 / 10;
/// Long enough for a sender that has an appointment, or retries, to come again.
constexpr int cycles_after_refusal = 5;

}  // namespace

bool may_answer_with_news(const SlotClock& clock, const LinkState& link, Instant first_bit) {
    const Instant last = first_bit + clock.timing.frame_time(max_body_bytes / 2);
    const auto is_news = [&](Instant at) { return is_news_cycle(link.plan.neighbour, clock.cycle_at(at)); };
    return is_news(first_bit) || is_news(last) || last > link.long_ack_at + bare_cycles * clock.timing.cycle();
}

Acknowledger::Acknowledger(Address self, bool is_gateway, SharedRadios& radios, const SlotClock& clock,
                           const HopGuard& guard, Ask ask)
    : self_(self),
      is_gateway_(is_gateway),
      radios_(radios),
      clock_(clock),
      guard_(guard),
      ask_(std::move(ask)),
      states_(radios.count(), {FadingRate(busy_memory_cycles * clock.timing.cycle())}) {}

void Acknowledger::on_accepted(Instant now, std::size_t radio, Address sender, const HopGuard::Opened& frame) {
    if (const std::optional<FrameGap>& told = states_.at(radio).gap; told && told->sender == sender) {
        gaps_.on_told(*told);
        refresh();
    }
    const bool after_a_gap = frame.lost_before > 0;
    damaged_share_ += ((after_a_gap ? 1 : 0) - damaged_share_) / damage_memory;
    frames_remembered_ = std::clamp(frames_remembered_ + 1, least_repeat_memory, repeat_memory);
    repeated_share_ += ((frame.is_repeat ? 1.0F : 0.0F) - repeated_share_) / frames_remembered_;
    // The gap shows that the refused frame was a neighbour's.
    const bool was_damaged = after_a_gap && now < refused_at_ + timing::notice;
    wary_frames_left_ = was_damaged ? wary_frames : std::max(wary_frames_left_ - 1, 0);
    if (!after_a_gap) return;
    gaps_.add(now, {sender, static_cast<std::uint8_t>(frame.number - frame.lost_before),
                    static_cast<std::uint8_t>(frame.lost_before)});
    lengthen(now, radio);
    refresh();  // The sender's next frame may come to another radio.
}

void Acknowledger::set_power(float dbm) {
    power_dbm_ = dbm;
    refresh();
}

void Acknowledger::refresh() {
    for (std::size_t radio = 0; radio < states_.size(); ++radio) {
        states_[radio].is_long = true;
        refresh(radio);
    }
}

void Acknowledger::set_level(Instant now, FlowRank level) {
    if (level < last_rank) tells_level_until_ = now + level_life;
    if (std::exchange(level_, level) != level) refresh(0);
}

void Acknowledger::stop() {
    for (std::size_t radio = 0; radio < states_.size(); ++radio) radios_[radio].load_ack({}, power_dbm_);
    refresh();
}

bool Acknowledger::is_busy(Instant now, const State& state) const {
    return state.frames.at(now) * to_ms(clock_.timing.cycle()) > busy_frames_per_cycle;
}

void Acknowledger::on_messages(Instant now, std::size_t radio, Room room) {
    State& state = states_.at(radio);
    if (room != Room::window)
        state.frames.add(now, room == Room::full_appointment && !is_busy(now, state) ? busy_memory_cycles : 1);
    if (!state.is_long) return;
    state.bare_until = now + bare_cycles * clock_.timing.cycle();
    refresh(radio);
}

void Acknowledger::on_refused(Instant now, std::size_t radio) {
    refused_at_ = now;
    lengthen(now, radio);
}

void Acknowledger::lengthen(Instant now, std::size_t radio) {
    // A long acknowledgement runs into the next slot. Where damage is usual, that spoils more than the damage does.
    if (wary_frames_left_ > 0 && is_busy(now, states_.at(radio))) return;
    states_[radio].refused_until = now + cycles_after_refusal * clock_.timing.cycle();
    refresh(radio);
}

void Acknowledger::run(Instant now) {
    if (now < due_) return;
    due_ = never;
    for (std::size_t radio = 0; radio < states_.size(); ++radio) {
        if (now >= states_[radio].due) load(now, radio);
        due_ = std::min(due_, states_[radio].due);
    }
}

void Acknowledger::load(Instant now, std::size_t radio) {
    State& state = states_[radio];
    state.due = now + renewal_gap;
    const bool busy = is_busy(now, state) || now < tells_level_until_;
    const std::optional<FrameGap> gap = gaps_.next(now);
    bool has_room = !busy && (now >= state.bare_until || gap);
    if (now < state.refused_until) {
        has_room = true;
        state.due = state.refused_until;
    } else if (!busy && !has_room) {
        state.due = state.bare_until;
    } else if (busy) {
        const int every = is_gateway_ ? cycles_per_gateway_news : cycles_per_long_ack;
        // The mapping rounds, so a wake-up at a cycle's start may find the cycle before.
        Cycle cycle = clock_.cycle_at(now + clock_.timing.tick);
        has_room = is_news_cycle(self_, cycle, every);
        for (++cycle; !has_room && !is_news_cycle(self_, cycle, every);) ++cycle;
        state.due = std::min(state.due, clock_.start_of(cycle));
    }
    Word word = ask_(now, radio);
    if (auto* up = std::get_if<WayUpNews>(&word.topic)) up->repeats = repeated_share_;
    if (auto* down = std::get_if<WayDownNews>(&word.topic)) down->repeats = repeated_share_;
    const bool was_long = std::exchange(state.is_long, has_room || word.urgent);
    state.gap = state.is_long ? gap : std::nullopt;
    if (state.is_long) {
        const bool damaging = damaged_share_ > damaging_share || wary_frames_left_ > 0;
        radios_[radio].load_ack(guard_.seal_ack(now, encode(News{word.topic, damaging, gap})), power_dbm_);
    } else if (was_long) {
        radios_[radio].load_ack({}, power_dbm_);
    }
}

}  // namespace punctual::mesh
