#include "punctual/mesh/forward/parcel_queue.hpp"

namespace punctual::mesh {
namespace {

/// A grant should arrive within a second, so a parcel that has waited for half of that had better contend.
constexpr int patience_cycles = 15;
/// Pieces of plans queue for a few windows. Four in five of their tries fail when they contend, and spoil other slots.
constexpr int piece_patience_cycles = 60;
/// A notice is soon followed by the switch, after which its receiver would not be listening in this node's slots.
constexpr int notice_patience_cycles = 5;
constexpr int most_tries = 2 * failures_to_break;

}  // namespace

bool ParcelQueue::Held::may_take(const LinkState& link) const {
    if (radio != Queued::waiting) return false;
    return parcel.direction == Direction::up ? !link.goes_down() : link.plan.neighbour == parcel.next_hop_down();
}

bool ParcelQueue::push(Instant now, const Parcel& parcel, std::span<const LinkState> links, const Timing& timing) {
    const std::size_t bits = encoded_bits(parcel);
    const bool is_piece = parcel.direction == Direction::down && bytes_for(bits) > small_parcel_bytes;
    const bool is_notice = parcel.useless_at != NetworkTime::max();
    const int cycles = is_notice ? notice_patience_cycles : is_piece ? piece_patience_cycles : patience_cycles;
    const Held held{parcel, now, now + cycles * timing.cycle(), 1 + bits};
    const std::size_t bytes = bytes_for(data_overhead_bits + held.bits);
    const auto has_room = [&](const LinkState& link) {
        const bool rests = link.is_broken() && now < link.retry_at() && !parcel.keeps_to_slots;
        if (!held.may_take(link) || rests || link.plan.use == Link::Use::rescue) return false;
        const auto in_window = [&](const LinkState::WindowState& window) {
            return (link.goes_down() ? window.most_bytes : window.clear_bytes) >= bytes;
        };
        const auto in_appointment = [&](const Appointment& slot) { return timing.body_bytes_in(slot.length) >= bytes; };
        return std::ranges::any_of(link.windows, in_window) ||
               std::ranges::any_of(link.plan.appointments, in_appointment);
    };
    if (std::ranges::none_of(links, has_room)) return false;
    if (items_.size() >= capacity_) return parcel.keeps_to_slots;
    // Parcels are large and come in bursts, so the queue keeps room only for those that it has.
    items_.reserve(items_.size() + 1);
    items_.push_back(held);
    return true;
}

void ParcelQueue::pack(const Slot& slot, Packer& packer) {
    for (Held& held : items_) {
        if (!held.may_take(*slot.link) || !slot.holds(held.bits) || !packer.add(held.parcel)) continue;
        held.radio = slot.radio;
        if (++held.tries == most_tries) held.until = slot.first_bit;
    }
}

void ParcelQueue::finish(std::size_t radio, bool delivered) {
    if (delivered) std::erase_if(items_, [&](const Held& held) { return held.radio == radio; });
    for (Held& held : items_) {
        if (held.radio == radio) held.radio = Queued::waiting;
    }
    items_.shrink_to_fit();
}

std::optional<Parcel> ParcelQueue::take_failed(Instant now) {
    const auto has_failed = [&](const Held& held) { return held.radio == Queued::waiting && now >= held.until; };
    std::erase_if(items_, [&](const Held& held) { return held.parcel.keeps_to_slots && has_failed(held); });
    const auto failed = std::ranges::find_if(items_, has_failed);
    if (failed == items_.end()) return std::nullopt;
    Parcel parcel = failed->parcel;
    items_.erase(failed);
    return parcel;
}

Instant ParcelQueue::next_wakeup() const {
    Instant first = never;
    for (const Held& held : items_) {
        if (held.radio == Queued::waiting) first = std::min(first, held.until);
    }
    return first;
}

}  // namespace punctual::mesh
