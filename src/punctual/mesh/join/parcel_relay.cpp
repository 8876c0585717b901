#include "punctual/mesh/join/parcel_relay.hpp"

#include <cmath>

namespace punctual::mesh {
namespace {

/// In cycles. Whoever sent a parcel has repeated it by then.
constexpr int parcel_life = 300;
constexpr int most_failures = 40;
/// In cycles. A parcel that has found no gap in the plan for this long takes the radio from an appointment.
constexpr int gap_patience = 3;
constexpr int tries_with_one_neighbour = 3;
constexpr std::size_t parcels_remembered = 64;
/// A copy comes after about as many hops as the first did. One that comes after more has been round a loop.
constexpr int loop_hops = 2;

// What makes a way up dearer, in tries.
constexpr float for_each_queued = 0.15F;
constexpr float for_a_busy_channel = 0.3F;
/// A neighbour with a plan takes the parcel the rest of the way without contention.
constexpr float for_no_plan = 5;
constexpr float most_at_random = 0.5F;
/// In cycles: how long a neighbour's trouble and queue are remembered.
constexpr double trouble_life = 45;

/// FNV-1a.
std::uint64_t digest(const Parcel& parcel) {
    constexpr std::uint64_t prime = 0x100000001b3;
    std::uint64_t hash = (0xcbf29ce484222325 ^ number(parcel.device)) * prime;
    for (const std::uint8_t byte : parcel.sealed) hash = (hash ^ byte) * prime;
    return hash;
}

}  // namespace

ParcelRelay::ParcelRelay(JoinState& state, JoiningListener& listener)
    : state_(state),
      listener_(listener),
      capacity_(state.is_gateway ? Joining::most_gateway_backlog : state.hardware.queue_messages),
      flights_(state.radios.count()),
      seen_(parcels_remembered * state.radios.count()) {}

std::size_t ParcelRelay::backlog() const {
    return queue_.size() + std::ranges::count_if(flights_, &std::optional<Flight>::has_value);
}

void ParcelRelay::end_epoch() {
    drops_.expired += queue_.size();
    queue_.clear();
}

void ParcelRelay::enqueue(Instant now, const Parcel& parcel, bool was_returned) {
    if (backlog() >= capacity_) return void(++drops_.no_room);
    queue_.push_back({.parcel = parcel, .since = now, .not_before = now, .was_returned = was_returned});
    state_.wakeup = now;
}

void ParcelRelay::send(Instant now, const Parcel& parcel) {
    if (state_.runner.active() == nullptr || !state_.runner.carry(now, parcel)) enqueue(now, parcel, false);
}

void ParcelRelay::on_returned(Instant now, const Parcel& parcel) { enqueue(now, parcel, true); }

bool ParcelRelay::is_copy(const Parcel& parcel) {
    const Seen seen{digest(parcel), state_.is_gateway ? std::uint8_t{0} : parcel.hops};
    if (std::ranges::any_of(
            seen_, [&](const Seen& old) { return old.digest == seen.digest && seen.hops < old.hops + loop_hops; }))
        return true;
    seen_[next_seen_++ % seen_.size()] = seen;
    return false;
}

void ParcelRelay::on_parcel(Instant now, Parcel parcel) {
    const bool is_down = parcel.direction == Direction::down;
    if (is_down && (state_.is_gateway || parcel.next_hop_down() != state_.self)) return void(++drops_.astray);
    if (is_copy(parcel)) return void(++drops_.copies);
    if (is_down ? parcel.route.empty() : state_.is_gateway) return listener_.on_parcel_arrived(now, parcel);
    if (is_down) parcel.route.pop_back();
    if (!is_down && ++parcel.hops > most_route_hops) return void(++drops_.astray);
    send(now, parcel);
}

void ParcelRelay::on_frame(Instant now, Address sender, const ParcelFrame& frame) {
    state_.tables.front().on_rank(sender, frame.rank);
    const bool ends_here = frame.parcel.direction == Direction::down && frame.parcel.route.empty();
    if (!loaded_ || !loaded_->refuses || ends_here) on_parcel(now, frame.parcel);
}

void ParcelRelay::load_ack(Instant now) {
    if (state_.runner.active() != nullptr) return loaded_.reset();
    // The rest of the queue is kept for the node's own parcels.
    const std::size_t queued = state_.is_gateway ? 0 : backlog();
    const RelayState news{state_.rank(now), static_cast<std::uint8_t>(std::min<std::size_t>(queued, UINT8_MAX)),
                          queued >= std::max<std::size_t>(capacity_ * 7 / 8, 1)};
    if (std::exchange(loaded_, news) == news) return;
    const AckBody body = state_.codec.seal_ack(state_.self, news);
    for (std::size_t radio = 0; radio < state_.radios.count(); ++radio)
        state_.radios[radio].load_ack(body, static_cast<float>(state_.hardware.tx_power_dbm));
}

std::optional<ParcelRelay::Hop> ParcelRelay::choose_way_up(Instant now) {
    NeighbourTable& table = state_.tables.front();
    const double elapsed = to_seconds(std::chrono::abs(now - std::exchange(faded_at_, now)));
    const auto fade = static_cast<float>(std::exp(-elapsed / to_seconds(state_.timing.cycle()) / trouble_life));
    const NodePlan* plan = state_.runner.active();
    const auto is_child = [&](Address neighbour) {
        return plan != nullptr && std::ranges::any_of(plan->links, [&](const Link& link) {
                   return link.neighbour == neighbour && link.use == Link::Use::down;
               });
    };
    std::optional<Hop> best;
    float least_cost = INFINITY;
    for (Neighbour& neighbour : table.all()) {
        neighbour.trouble *= fade;
        neighbour.queued *= fade;
        const bool leads_up = neighbour.rank < table.rank() || (neighbour.has_plan && plan == nullptr);
        if (!leads_up || neighbour.rank == no_rank) continue;
        const std::size_t radios = neighbour.gateway ? neighbour.gateway->count : 1;
        const auto radio = static_cast<std::uint8_t>(state_.random.below(radios));
        const Timetable::Stay stay =
            state_.synced->timetable.home({neighbour.address, radio}, radios, state_.network(now));
        float cost = static_cast<float>(neighbour.way() - neighbour.cost) / perfect_hop +
                     table.tries_on(neighbour, stay.channel) + for_each_queued * neighbour.queued +
                     neighbour.trouble / static_cast<float>(radios) +
                     most_at_random * static_cast<float>(state_.random.uniform());
        if (!neighbour.has_plan && !neighbour.gateway && state_.network(now) >= state_.synced->timetable.setup_end())
            cost += for_no_plan;
        // A child would only hand the parcel back.
        if (is_child(neighbour.address)) cost += 4 * for_no_plan;
        if (neighbour.address == stays_with_) cost -= for_no_plan;
        if (cost >= least_cost) continue;
        least_cost = cost;
        best = {neighbour.address,
                neighbour.gateway ? radio_address(neighbour.gateway->group, radio) : neighbour.address, stay};
    }
    return best;
}

std::optional<Instant> ParcelRelay::try_to_send(Instant now, Waiting& waiting, Instant radio_needed_at) {
    const Timing& timing = state_.timing;
    const bool is_up = waiting.parcel.direction == Direction::up;
    Instant& not_before = is_up ? up_not_before_ : waiting.not_before;
    if (now < not_before) return not_before;
    if (state_.runner.active() != nullptr && !waiting.was_returned && state_.runner.carry(now, waiting.parcel))
        return std::nullopt;

    // With the frame's own fields, and the assessment before it.
    const std::size_t bytes = bytes_for(encoded_bits(waiting.parcel)) + 2 + tag_bytes;
    const Duration length = timing.slot_ticks(bytes, relay_state_bytes) * timing.tick + timing.interframe;
    if (now + length > radio_needed_at) return radio_needed_at;
    std::size_t radio = 0;
    Instant gap = never;
    for (std::size_t other = 0; other < state_.radios.count() && gap > now; ++other) {
        if (flights_[other]) continue;
        Instant free_at = state_.next_gap(other, now, length);
        if (free_at == never)
            free_at = std::max(now, std::max(waiting.since, not_before) + gap_patience * timing.cycle());
        if (state_.radios.is_sending(other)) free_at = std::max(free_at, now + timing.interframe);
        if (free_at < gap) radio = other;
        gap = std::min(gap, free_at);
    }
    if (gap > now) return gap;

    const Address next = waiting.parcel.next_hop_down();
    const std::optional<Hop> hop =
        is_up ? choose_way_up(now) : Hop{next, next, state_.synced->timetable.home({next}, 1, state_.network(now))};
    if (!hop) return not_before = now + timing.cycle();
    if (std::ranges::any_of(flights_,
                            [&](const auto& flight) { return flight && flight->neighbour == hop->neighbour; }))
        return never;
    if (const Instant moves_at = state_.local(hop->stay.until); now + length > moves_at)
        return not_before = moves_at + state_.random.between(timing.interframe, length);

    Transmission transmission =
        state_.transmission(ParcelFrame{state_.rank(now), waiting.parcel}, hop->radio_address, hop->stay.channel);
    transmission.wants_ack = true;
    // Without a plan, a busy channel is the crowd's, and to talk over it would only make that worse.
    const bool is_setup = state_.network(now) < state_.synced->timetable.setup_end();
    transmission.csma = state_.assessment(waiting.times_busy / (is_setup ? 4 : 1));
    flights_[radio] = {waiting, hop->neighbour};
    state_.radios.transmit(radio, transmission, *this);
    return std::nullopt;
}

void ParcelRelay::learn_from(const Flight& flight, const TransmitResult& result,
                             const std::optional<RelayState>& news) {
    NeighbourTable& table = state_.tables.front();
    const bool answered = result.outcome == TransmitResult::Outcome::acknowledged;
    if (result.transmissions > 0) {
        const bool tries_again = !answered && (flight.waiting.failures + 1) % tries_with_one_neighbour != 0;
        stays_with_ = tries_again ? std::optional(flight.neighbour) : std::nullopt;
        answered ? table.on_answer(flight.neighbour) : table.on_silence(flight.neighbour);
    }
    if (news) table.on_rank(flight.neighbour, news->rank);
    Neighbour* neighbour = table.find(flight.neighbour);
    if (neighbour == nullptr) return;
    neighbour->trouble = answered ? 0 : neighbour->trouble + (result.transmissions > 0 ? 1 : for_a_busy_channel);
    if (news) neighbour->queued = news->queued;
    if (news && news->refuses) neighbour->trouble = 1;
}

void ParcelRelay::on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) {
    state_.wakeup = now;
    Flight flight = *std::exchange(flights_[radio], std::nullopt);
    Waiting& waiting = flight.waiting;
    const bool is_up = waiting.parcel.direction == Direction::up;
    const bool answered = result.outcome == TransmitResult::Outcome::acknowledged;
    const auto news = answered ? state_.codec.open_ack(flight.neighbour, result.ack_body) : std::nullopt;
    const bool ends_there = !is_up && waiting.parcel.route.empty();
    const bool taken = answered && (!news || !news->refuses || ends_there);
    if (is_up) learn_from(flight, result, news);
    waiting.failures += result.transmissions;
    waiting.times_busy = result.transmissions > 0 ? waiting.times_busy / 2 : waiting.times_busy + 1;

    const Duration frame = state_.timing.frame_time(max_body_bytes);
    Duration wait{};
    if (taken) {
        // The neighbour needs time to pass its queue on. Going down there is no other way to take meanwhile.
        wait = (news ? news->queued : 0) * frame / 14 + state_.random.between(0us, frame / 3) +
               (is_up || ends_there ? 0us : frame);
    } else {
        // A long queue backs off less, so the relays next to a gateway win the air from the crowd behind them.
        const Duration most =
            std::min<Duration>(48 * frame / (1 + std::ssize(queue_)), frame * (2 << std::min(waiting.failures, 6)));
        wait = state_.random.between(0us, most + frame * 3 / 4);
        waiting.failures < most_failures ? queue_.push_front(waiting) : void(++drops_.unanswered);
    }
    if (is_up) up_not_before_ = now + wait;
    for (Waiting& other : queue_) {
        if (!is_up && other.parcel.direction == Direction::down && other.parcel.next_hop_down() == flight.neighbour)
            other.not_before = now + wait;
    }
}

Instant ParcelRelay::run(Instant now, Instant radio_needed_at) {
    const Duration life = parcel_life * state_.timing.cycle();
    drops_.expired += std::erase_if(queue_, [&](const Waiting& waiting) { return now >= waiting.since + life; });
    if (!state_.synced) return never;
    if (state_.is_surveying(now)) return state_.local(state_.synced->timetable.survey_end());
    Instant due = never;
    bool tried_up = false;
    // `carry` may hand another parcel back, which joins the queue's end.
    for (std::size_t place = 0; place < queue_.size() && backlog() < queue_.size() + flights_.size();) {
        const bool is_up = queue_[place].parcel.direction == Direction::up;
        const std::optional<Instant> retry =
            is_up && tried_up ? never : try_to_send(now, queue_[place], radio_needed_at);
        if (!retry) {
            queue_.erase(queue_.begin() + static_cast<std::ptrdiff_t>(place));
            continue;
        }
        tried_up |= is_up;
        due = std::min(due, *retry);
        ++place;
    }
    load_ack(now);
    return due;
}

}  // namespace punctual::mesh
