#include "punctual/mesh/forward/errands.hpp"

#include "punctual/core/status_timing.hpp"
#include "punctual/mesh/forward/ways_up.hpp"

namespace punctual::mesh {
namespace {

/// How often a closed way is asked whether it still is.
constexpr Duration closed_way_gap = 1s;
/// Longer than the gap between heartbeats, so a device with a flow needs no such try.
constexpr Duration other_way_gap = 2s;
/// So many questions in windows go unanswered before one takes the appointment.
constexpr int asks_in_windows = 2;
/// A link that has appointments is probed in those, and in windows too after so many failures in a row. Windows fail
/// more often, so probes there would keep a sound hop in doubt, and spoil others' frames meanwhile.
constexpr int failures_to_probe_windows = 2;
/// In cycles, for each try that a window is expected to need. A probe speaks for messages, which take good windows.
constexpr double probe_try_cost = 3;
/// Commands may take every clear window. A parcel that has waited so long goes before them, or preempts: it would
/// otherwise be sent back to contend, which costs the appointments several times as much.
constexpr int parcel_wait_cycles = 5;

/// A link's windows may be too short for a question, or lie where the neighbour is never free to answer.
bool asks_in_appointment(const LinkState& link) {
    const auto is_too_short = [](const auto& window) { return window.most_bytes < ClockExchange::answer_bytes; };
    return !link.appointments.empty() &&
           (link.unanswered_asks >= asks_in_windows || std::ranges::all_of(link.windows, is_too_short));
}

bool seems_to_lead_up(Instant now, const LinkState& link) {
    return !link.goes_down() && !link.is_broken() && !WaysUp::is_closed(now, link);
}

/// When a device whose parent has failed tries its other ways up. An idle one would otherwise trust them for good, and
/// neither it nor its children would look for a real way.
Instant other_ways_due(Instant now, std::span<const LinkState> links, Instant parent_failed_at) {
    if (parent_failed_at == never) return never;
    Instant quiet_since = links.front().is_broken() ? links.front().failing_since() : parent_failed_at;
    for (const LinkState& link : links) {
        if (seems_to_lead_up(now, link)) quiet_since = std::max(quiet_since, link.succeeded_at());
    }
    return quiet_since + other_way_gap;
}

}  // namespace

void Errands::clear() {
    std::ranges::fill(chosen_, std::nullopt);
    probe_.reset();
    reconsider();
}

std::optional<HopWatch::Hop> Errands::take_probe(Instant now) {
    probe_at_ = probe_ ? never : watch_.probe_due(now);
    if (now < probe_at_) return std::nullopt;
    return std::make_optional<HopWatch::Hop>(watch_.take_probe(now));
}

void Errands::set_probe(Instant now, HopWatch::Hop hop, const LinkState* link) {
    // A link that has long been silent has been tried enough, and its retries will show when it mends.
    if (link != nullptr && !(link->is_broken() && link->failing_since() < now - timing::notice)) probe_ = {hop, link};
    probe_at_ = probe_ ? never : watch_.probe_due(now);
    reconsider();
}

std::optional<HopWatch::Hop> Errands::end_probe() {
    if (!probe_) return std::nullopt;
    reconsider();
    return std::make_optional<HopWatch::Hop>(std::exchange(probe_, std::nullopt)->hop);
}

bool Errands::has_booked(const Slot& slot) const {
    return chosen_[slot.radio] && chosen_[slot.radio]->slot.first_bit == slot.first_bit;
}

void Errands::book(Instant now, std::span<LinkState> links, const ParcelQueue& parcels) {
    const auto has_passed = [&](const std::optional<Choice>& errand) {
        return errand && errand->slot.first_bit < runner_.free_from(now, errand->slot.radio);
    };
    if (now >= choose_at_ || std::ranges::any_of(chosen_, has_passed)) choose(now, links, parcels);
    for (const std::optional<Choice>& errand : chosen_) {
        if (errand) runner_.book({errand->slot, errand->insists ? Booking::Claim::preempting : Booking::Claim::errand});
    }
}

void Errands::on_try(Instant now, LinkState& link) {
    if (WaysUp::is_closed(now, link)) link.may_ask_at = std::max(link.may_ask_at, now + closed_way_gap / 2);
}

void Errands::doubt_parent(Instant now, std::span<LinkState> links) {
    if (links.empty() || !seems_to_lead_up(now, links.front()) ||
        now < links.front().succeeded_at() + 2 * other_way_gap)
        return;
    if (!std::exchange(links.front().is_doubted, true)) reconsider();
}

Instant Errands::due_at(Instant now, const LinkState& link) const {
    Instant due = link.needs_clock && !asks_in_appointment(link) ? clocks_.ask_at(now, link, false) : never;
    // Also where it has an appointment, whose ends may be on different channels.
    if (link.needs_clock) due = std::min(due, link.retry_at());
    if (WaysUp::is_closed(now, link)) due = std::min(due, link.news_at + closed_way_gap);
    if (link.is_doubted && !link.is_broken()) due = now;
    return std::max(due, link.may_ask_at);
}

void Errands::offer(Instant now, LinkState& link, const Load& load) {
    const Duration cycle = clock_.timing.cycle();
    const std::size_t bits = load.first_bits;
    const bool insists = link.goes_down() && load.waited > parcel_wait_cycles * cycle;
    // Its answer is longer than a question.
    const std::size_t needed = std::max(bits, byte_bits * ClockExchange::answer_bytes - data_overhead_bits);
    const bool has_clear_window = std::ranges::any_of(
        link.windows, [&](const auto& window) { return Slot{.body_bytes = window.clear_bytes}.holds(needed); });
    // A question may go unanswered in one window for good.
    const bool may_preempt =
        (bits == 0 || link.goes_down()) && (!has_clear_window || (bits == 0 && link.unanswered_asks > 0));
    const bool in_use = link.plan.use == Link::Use::parent || link.carries_commands || bits > 0;
    const Instant open_at = probes(&link) ? now : backoff_.open_at(in_use ? 0 : last_rank);
    std::optional<Choice> best;
    for (std::size_t index = 0; index < link.windows.size(); ++index) {
        const std::size_t radio = link.plan.windows[index].radio;
        const Instant free =
            std::max({open_at, runner_.free_from(now, radio), bits == 0 ? clocks_.free_at(now, radio) : now});
        Slot slot = window_slot(clock_, link, index, free);
        if (!slot.holds(needed) && may_preempt) slot = preempting(slot);
        if (!slot.holds(needed)) continue;
        if (slot.preempts)
            slot.body_bytes =
                std::min(slot.body_bytes, bytes_for(data_overhead_bits + std::max(needed, load.all_bits)));
        const bool is_hidden = bits == 0 && clocks_.would_hide_answer(own_windows_, link.plan.windows[index]);
        // The answerer may be taken in a slot for good, so questions vary theirs.
        double cost = to_ms(slot.first_bit - now - load.waited) / to_ms(cycle) + (slot.preempts ? 2 : 0);
        if (probes(&link)) {
            cost += probe_try_cost / link.window_chance(now, index);
        } else {
            cost += 1 / link.window_chance(now, index) + (is_hidden ? 4 : 0) +
                    (bits == 0 ? link.unanswered_asks + 0.5 : 0.1) * random_.uniform();
        }
        if (!best || cost < best->cost) best = {cost, slot, insists || slot.preempts};
    }
    if (!best) return;
    auto& errand = chosen_[best->slot.radio];
    if (!errand || best->cost < errand->cost) errand = best;
}

void Errands::choose(Instant now, std::span<LinkState> links, const ParcelQueue& waiting) {
    std::ranges::fill(chosen_, std::nullopt);
    choose_at_ = never;
    const bool has_failed = !links.empty() && !links.front().goes_down() && !seems_to_lead_up(now, links.front());
    parent_failed_at_ = has_failed ? std::min(parent_failed_at_, now) : never;
    const Instant others_due = other_ways_due(now, links, parent_failed_at_);
    for (LinkState& link : links) {
        const Instant due =
            std::min(due_at(now, link), seems_to_lead_up(now, link) ? std::max(others_due, link.may_ask_at) : never);
        const bool needs_windows = link.appointments.empty() || link.failures() >= failures_to_probe_windows;
        if (due <= now || (probes(&link) && needs_windows)) offer(now, link, {});
        if (due > now) choose_at_ = std::min(choose_at_, due);
        if ((link.is_broken() && !link.goes_down()) || link.plan.use == Link::Use::rescue) continue;
        Load load;
        for (const ParcelQueue::Held& held : waiting.items()) {
            if (!held.may_take(link)) continue;
            if (load.first_bits == 0) load = {held.bits, 0, now - held.since};
            load.all_bits += held.bits;
        }
        if (load.first_bits > 0) offer(now, link, load);
    }
}

bool Errands::should_ask(Instant now, const Slot& slot, bool has_messages) const {
    const LinkState& link = *slot.link;
    if (!link.needs_clock || clocks_.awaited(now, slot.radio) != nullptr) return false;
    if (!slot.appointed)
        return !asks_in_appointment(link) && now >= clocks_.ask_at(now, link, false) &&
               (!has_messages || !link.goes_down());
    // The answer takes the next cycle's turn.
    const bool is_needed = asks_in_appointment(link) || !clocks_.is_known(now, link);
    return is_needed && now >= clocks_.ask_at(now, link, has_messages);
}

}  // namespace punctual::mesh
