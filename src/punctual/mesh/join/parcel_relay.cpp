#include "punctual/mesh/join/parcel_relay.hpp"

#include <cmath>

#include "punctual/mesh/join/planned_opening.hpp"

namespace punctual::mesh {
namespace {

/// In cycles. A cold start's reports are sent once, and wait long in its crowd. Later parcels are repeated by whoever
/// sent them, so an old one only holds up the new.
constexpr int parcel_life = 300;
constexpr int planned_parcel_life = 90;
constexpr int most_failures = 40;
/// In cycles. A parcel that has found no gap in the plan for this long takes the radio from an appointment.
constexpr int gap_patience = 1;
/// In cycles. While a plan runs, each frame that contends may spoil a planned one, and a crowd that retries eagerly
/// breaks links, which makes more parcels. So a node's tries are this far apart: more after each failure, and less
/// after each success.
constexpr double least_pace = 0.125;
constexpr double most_pace = 4;
/// Gateways are no crowd, and all parcels start or end there.
constexpr double most_gateway_pace = 0.25;
/// On their last hop. The gateway has paced them, and links stay broken until they arrive.
constexpr double most_piece_pace = 0.5;
/// In cycles. A parcel that has a slot in the plan, which has no room for it yet, waits for this long.
constexpr int slot_patience = 8;
constexpr int tries_with_one_neighbour = 3;
constexpr std::size_t parcels_remembered = 64;
/// A copy comes after about as many hops as the first did. One that comes after more has been round a loop.
constexpr int loop_hops = 2;
/// In cycles: how long a node distrusts ranks after that.
constexpr int loop_memory = 300;

// What makes a way up dearer, in tries.
constexpr float for_each_queued = 0.15F;
constexpr float for_a_busy_channel = 0.3F;
/// A neighbour with a plan takes the parcel the rest of the way without contention.
constexpr float for_no_plan = 5;
constexpr float for_a_child = 20;
constexpr float for_a_loop = 15;
constexpr float for_a_copy = 5;
constexpr float most_at_random = 0.5F;
/// In cycles: how long a neighbour's trouble and queue are remembered.
constexpr double trouble_life = 45;

/// It needs no room there, so it is never refused.
bool ends_at_next_device(const Parcel& parcel) { return parcel.direction == Direction::down && parcel.route.empty(); }

bool goes_to_planless(const Parcel& parcel) { return parcel.is_for_planless && ends_at_next_device(parcel); }

/// Whether the next node may be expected to follow the sender's plan.
bool may_take_slots(const Parcel& parcel) {
    return !goes_to_planless(parcel) &&
           std::ranges::count(parcel.openings, parcel.next_hop_down(), &Opening::node) == 0;
}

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
    std::size_t count = queue_.size();
    for (const std::optional<Flight>& flight : flights_) count += flight ? flight->load.size() : 0;
    return count;
}

/// The rest of a device's queue is for the frame that it accepts last, and for its own parcels.
std::size_t ParcelRelay::refusing_backlog() const {
    return std::max<std::size_t>(state_.hardware.queue_messages * 7 / 8, 1);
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

bool ParcelRelay::carry(Instant now, const Parcel& parcel) {
    return state_.runner.active() != nullptr && may_take_slots(parcel) && state_.runner.carry(now, parcel);
}

bool ParcelRelay::awaits_slot(Instant now, const Waiting& waiting) const {
    const Parcel& parcel = waiting.parcel;
    const bool is_up = parcel.direction == Direction::up;
    const std::optional<Address> next = is_up ? state_.parent() : parcel.next_hop_down();
    const Link* link = next ? state_.planned_link(*next) : nullptr;
    if (link == nullptr || !may_take_slots(parcel) || now >= waiting.since + slot_patience * state_.timing.cycle())
        return false;
    if (is_up) return state_.runner.cut_off_since() == never && bytes_for(encoded_bits(parcel)) <= small_parcel_bytes;
    const Tick needed = state_.timing.slot_ticks(parcel_frame_bytes(encoded_bits(parcel)));
    return std::ranges::any_of(link->windows, [&](const FarWindow& window) { return window.longest >= needed; });
}

void ParcelRelay::send(Instant now, const Parcel& parcel) {
    if (!carry(now, parcel)) enqueue(now, parcel, false);
}

void ParcelRelay::on_returned(Instant now, const Parcel& parcel) { enqueue(now, parcel, true); }

bool ParcelRelay::is_copy(Instant now, const Parcel& parcel) {
    const Seen seen{digest(parcel), state_.is_gateway ? std::uint8_t{0} : parcel.hops};
    if (std::ranges::any_of(
            seen_, [&](const Seen& old) { return old.digest == seen.digest && seen.hops < old.hops + loop_hops; }))
        return true;
    // A crowd makes loops too, which end by themselves while the planned way works.
    const bool has_lost_its_way = state_.synced && state_.last_doubtful_stamp();
    if (has_lost_its_way && std::ranges::count(seen_, seen.digest, &Seen::digest) > 0) circled_at_ = now;
    seen_[next_seen_++ % seen_.size()] = seen;
    return false;
}

void ParcelRelay::on_parcel(Instant now, Parcel parcel) {
    const bool is_down = parcel.direction == Direction::down;
    if (is_down && (state_.is_gateway || parcel.next_hop_down() != state_.self)) return void(++drops_.astray);
    if (!parcel.is_overheard && is_copy(now, parcel)) return void(++drops_.copies);
    if (is_down ? parcel.route.empty() : state_.is_gateway) return listener_.on_parcel_arrived(now, parcel);
    if (is_down) parcel.route.pop_back();
    const auto is_own = [&](const Opening& opening) { return opening.node == state_.self; };
    parcel.openings.erase(std::remove_if(parcel.openings.begin(), parcel.openings.end(), is_own),
                          parcel.openings.end());
    if (!is_down && ++parcel.hops > most_route_hops) return void(++drops_.astray);
    send(now, parcel);
}

void ParcelRelay::on_frame(Instant now, Address sender, const ParcelFrame& frame) {
    state_.tables.front().on_rank(sender, frame.rank);
    const bool refuses = loaded_ && loaded_->refuses;
    for (const Parcel& parcel : frame.parcels) {
        if (!refuses || ends_at_next_device(parcel)) on_parcel(now, parcel);
    }
}

void ParcelRelay::on_knock(Instant now, std::size_t radio, const Reception& reception) {
    const Duration guard = state_.timing.guard;
    const Instant from = reception.started_at + knock_delay(state_.timing) - guard;
    if (now < from) state_.open_window(now, radio, {reception.channel, from, 2 * guard});
}

void ParcelRelay::load_ack(Instant now) {
    if (state_.runner.active() != nullptr) return loaded_.reset();

    const std::size_t queued = state_.is_gateway ? 0 : backlog();
    const RelayState news{state_.rank(now), static_cast<std::uint8_t>(std::min<std::size_t>(queued, UINT8_MAX)),
                          queued >= refusing_backlog()};
    if (std::exchange(loaded_, news) == news) return;
    const AckBody body = state_.codec.seal_ack(state_.self, news);
    for (std::size_t radio = 0; radio < state_.radios.count(); ++radio)
        state_.radios[radio].load_ack(body, static_cast<float>(state_.hardware.tx_power_dbm));
}

std::optional<ParcelRelay::Hop> ParcelRelay::choose_way_up(Instant now, bool goes_round) {
    NeighbourTable& table = state_.tables.front();
    const double elapsed = to_seconds(std::chrono::abs(now - std::exchange(faded_at_, now)));
    const auto fade = static_cast<float>(std::exp(-elapsed / to_seconds(state_.timing.cycle()) / trouble_life));
    const NodePlan* plan = state_.runner.active();
    const auto is_child = [&](Address neighbour) {
        return plan != nullptr && std::ranges::any_of(plan->links, [&](const Link& link) {
                   return link.neighbour == neighbour && link.use == Link::Use::down;
               });
    };
    const std::optional<Stamp> doubtful = state_.last_doubtful_stamp();
    // Ranks that are wrong take minutes to count up. The way by which the newest stamp came has no loop.
    const bool circles = plan != nullptr && now < circled_at_ + loop_memory * state_.timing.cycle();
    std::optional<Hop> best;
    float least_cost = INFINITY;
    for (Neighbour& neighbour : table.all()) {
        neighbour.trouble *= fade;
        neighbour.queued *= fade;
        const bool leads_up = neighbour.rank < table.rank() ||
                              (neighbour.has_plan && (plan == nullptr || state_.runner.cut_off_since() != never));
        const bool is_peer =
            neighbour.rank >= table.rank() - perfect_hop / 2 && neighbour.rank <= table.rank() + perfect_hop / 2;
        const bool is_way_out = circles && neighbour.address == state_.synced->stamp_source;
        if (!(leads_up || is_way_out || (goes_round && is_peer)) || neighbour.rank == no_rank) continue;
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
        if (goes_round && is_peer) cost -= 2 * for_no_plan;
        // A child would only hand the parcel back, unless it has found a way round the fault.
        const bool leads_round = doubtful && neighbour.stamp > *doubtful && neighbour.rank < table.rank();
        if (is_child(neighbour.address) && !leads_round && !is_way_out) cost += for_a_child;
        if (is_way_out) cost -= for_a_loop;
        // Under a plan, tries are too far apart for trouble to add up, and too dear to spend on one neighbour.
        if (plan != nullptr) cost += static_cast<float>(neighbour.silences);
        if (plan == nullptr && neighbour.address == stays_with_) cost -= for_a_copy;
        if (cost >= least_cost) continue;
        least_cost = cost;
        best = {neighbour.address,
                neighbour.gateway ? radio_address(neighbour.gateway->group, radio) : neighbour.address, stay};
    }
    return best;
}

ParcelRelay::Places ParcelRelay::companions(std::size_t first) const {
    const Parcel& leader = queue_[first].parcel;
    const std::size_t most =
        std::clamp<std::size_t>(state_.hardware.queue_messages - refusing_backlog(), 1, most_frame_parcels);
    Places places{first};
    std::size_t bits = encoded_bits(leader);
    for (std::size_t place = first + 1; place < queue_.size() && places.size() < most; ++place) {
        const Parcel& parcel = queue_[place].parcel;
        const bool same_way = parcel.direction == leader.direction &&
                              (parcel.direction == Direction::up || parcel.next_hop_down() == leader.next_hop_down());
        if (!same_way || bytes_for(bits + encoded_bits(parcel)) > most_parcel_bytes) continue;
        bits += encoded_bits(parcel);
        places.push_back(place);
    }
    return places;
}

void ParcelRelay::launch(Instant now, const Places& places, std::size_t radio, Address neighbour, Address far_address,
                         const Transmission& how, bool knocks) {
    Flight& flight = flights_[radio].emplace(Flight{.neighbour = neighbour});
    ParcelFrame contents{state_.rank(now)};
    for (const std::size_t place : places) contents.parcels.push_back(flight.load.emplace_back(queue_[place]).parcel);
    for (auto place = places.rbegin(); place != places.rend(); ++place)
        queue_.erase(queue_.begin() + static_cast<std::ptrdiff_t>(*place));
    Transmission transmission = state_.transmission(contents, far_address, how.channel);
    transmission.wants_ack = true;
    if (knocks) {
        flight.after_knock = std::exchange(transmission, state_.transmission(Knock{}, far_address, how.channel));
        transmission.wants_ack = true;
    }
    transmission.at = how.at;
    transmission.csma = how.csma;
    state_.radios.transmit(radio, transmission, *this);
}

std::optional<Instant> ParcelRelay::try_home(Instant now, const Places& places, std::size_t bytes,
                                             Instant radio_needed_at) {
    const Timing& timing = state_.timing;
    Waiting& waiting = queue_[places.front()];
    const bool is_up = waiting.parcel.direction == Direction::up;
    Instant& not_before = is_up ? up_not_before_ : waiting.not_before;
    const bool has_plan = state_.runner.active() != nullptr;
    // With the assessment before it, and under a plan the knock.
    const Duration length = timing.slot_ticks(bytes, relay_state_bytes) * timing.tick + timing.interframe +
                            (has_plan ? knock_delay(timing) : 0us);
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
    const std::optional<Hop> hop = is_up
                                       ? choose_way_up(now, waiting.parcel.goes_round)
                                       : Hop{next, next, state_.synced->timetable.home({next}, 1, state_.network(now))};
    if (!hop) return not_before = now + timing.cycle();
    if (is_sending_to(hop->neighbour)) return never;
    if (const Instant moves_at = state_.local(hop->stay.until); now + length > moves_at)
        return not_before = moves_at + state_.random.between(timing.interframe, length);
    // Without a plan, a busy channel is the crowd's, and to talk over it would only make that worse.
    const bool is_setup = state_.network(now) < state_.synced->timetable.setup_end();
    const Neighbour* known = state_.tables.front().find(hop->neighbour);
    const bool may_have_plan = has_plan || !is_setup || (known != nullptr && known->has_plan);
    // A knock is of no use to hosts that are too slow to follow it up.
    const bool knocks = may_have_plan && (waiting.failures % 4 == 3) == goes_to_planless(waiting.parcel);
    launch(now, places, radio, hop->neighbour, hop->radio_address,
           {.channel = hop->stay.channel,
            .csma = state_.assessment(waiting.times_busy / (is_setup && !may_have_plan ? 4 : 1))},
           knocks);
    return std::nullopt;
}

bool ParcelRelay::is_sending_to(Address neighbour) const {
    return std::ranges::any_of(flights_, [&](const auto& flight) { return flight && flight->neighbour == neighbour; });
}

std::optional<Instant> ParcelRelay::try_to_send(Instant now, std::size_t place, Instant radio_needed_at) {
    const Timing& timing = state_.timing;
    const Waiting& waiting = queue_[place];
    const bool is_up = waiting.parcel.direction == Direction::up;
    if (const Instant not_before = is_up ? up_not_before_ : waiting.not_before; now < not_before) return not_before;
    if (!waiting.was_returned) {
        if (carry(now, waiting.parcel))
            return queue_.erase(queue_.begin() + static_cast<std::ptrdiff_t>(place)), std::nullopt;
        if (awaits_slot(now, waiting)) return now + timing.cycle() / 2;
    }

    if (now < paced_until_) return waiting.was_returned ? paced_until_ : std::min(paced_until_, now + timing.cycle());
    const Places places = companions(place);
    std::size_t bits = 0;
    for (const std::size_t one : places) bits += encoded_bits(queue_[one].parcel);
    const std::size_t bytes = parcel_frame_bytes(bits);
    // A neighbour that has restarted, or still waits for its plan, opens no windows.
    const bool in_window = waiting.was_returned || goes_to_planless(waiting.parcel) ? waiting.failures % 3 == 2
                                                                                    : waiting.failures % 3 != 1;
    const std::optional<Address> next = is_up ? state_.parent() : waiting.parcel.next_hop_down();
    // A named window may be of a part that the neighbour has lost.
    auto opening = waiting.failures % 3 != 2
                       ? named_opening(state_, now, waiting.parcel, waiting.failures - waiting.failures / 3)
                       : std::nullopt;
    if (!opening && in_window && next &&
        (may_take_slots(waiting.parcel) || goes_to_planless(waiting.parcel) || waiting.failures % 2 == 1))
        opening = next_opening(state_, now, *next, bytes);
    if (!opening) return try_home(now, places, bytes, radio_needed_at);

    const Instant order_at = opening->first_bit - state_.lead();
    if (now < order_at) return order_at;
    const Instant end = opening->first_bit + timing.slot_ticks(bytes) * timing.tick;
    if (state_.radios.is_sending(opening->radio) || is_sending_to(*next) || end > radio_needed_at)
        return opening->first_bit;
    launch(now, places, opening->radio, *next, opening->far_address,
           {.channel = opening->channel, .at = opening->first_bit});
    return std::nullopt;
}

void ParcelRelay::learn_from(const Flight& flight, const TransmitResult& result,
                             const std::optional<RelayState>& news) {
    NeighbourTable& table = state_.tables.front();
    const bool answered = result.outcome == TransmitResult::Outcome::acknowledged;
    if (result.transmissions > 0) {
        const bool tries_again = !answered && (flight.load.front().failures + 1) % tries_with_one_neighbour != 0;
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
    const bool is_late = result.outcome == TransmitResult::Outcome::too_late;
    if (is_late) state_.lateness.on_missed_order();
    std::optional<Transmission> parcels = std::exchange(flights_[radio]->after_knock, std::nullopt);
    if (parcels && result.outcome == TransmitResult::Outcome::acknowledged) {
        parcels->at = result.started_at + knock_delay(state_.timing);
        return state_.radios.transmit(radio, *parcels, *this);
    }
    Flight flight = *std::exchange(flights_[radio], std::nullopt);
    Waiting& waiting = flight.load.front();
    const bool is_up = waiting.parcel.direction == Direction::up;
    const bool answered = result.outcome == TransmitResult::Outcome::acknowledged;
    const auto news = answered ? state_.codec.open_ack(flight.neighbour, result.ack_body) : std::nullopt;
    const bool ends_there = std::ranges::all_of(flight.load, ends_at_next_device, &Waiting::parcel);
    const bool taken = answered && (!news || !news->refuses || ends_there);
    if (is_up) learn_from(flight, result, news);
    waiting.failures += result.transmissions + (is_late ? 1 : 0);
    waiting.times_busy = result.transmissions > 0 ? waiting.times_busy / 2 : waiting.times_busy + 1;

    if (state_.runner.active() != nullptr) {
        const bool is_piece = ends_there && waiting.parcel.useless_at == NetworkTime::max();
        const double slowest = most_pace * (2 * state_.caution() - 1);
        pace_ = std::clamp(pace_ * (taken                                  ? 0.6
                                    : parcels || result.transmissions == 0 ? 1
                                                                           : 2),
                           least_pace,
                           state_.is_gateway ? most_gateway_pace
                           : is_piece        ? most_piece_pace
                                             : slowest);
        if (now > paced_until_ + scaled(state_.timing.cycle(), 8 * slowest)) pace_ = least_pace;
        paced_until_ = now + scaled(state_.timing.cycle(),
                                    (result.transmissions > 0 ? pace_ : least_pace) * state_.random.uniform() * 2);
    }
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
        const bool gives_up = waiting.failures >= most_failures;
        drops_.unanswered += gives_up ? 1 : 0;
        queue_.insert(queue_.begin(), flight.load.begin() + (gives_up ? 1 : 0), flight.load.end());
    }
    if (is_up) up_not_before_ = now + wait;
    for (Waiting& other : queue_) {
        if (!is_up && other.parcel.direction == Direction::down && other.parcel.next_hop_down() == flight.neighbour)
            other.not_before = now + wait;
    }
}

Instant ParcelRelay::run(Instant now, Instant radio_needed_at) {
    const Duration life =
        (state_.runner.active() != nullptr ? planned_parcel_life : parcel_life) * state_.timing.cycle();
    drops_.expired += std::erase_if(queue_, [&](const Waiting& waiting) {
        return now >= waiting.since + life || (state_.synced && state_.network(now) >= waiting.parcel.useless_at);
    });
    if (!state_.synced) return never;
    if (state_.is_surveying(now)) return state_.local(state_.synced->timetable.survey_end());
    // A neighbour that lacks its own part can't take the others in its slots.
    std::stable_partition(queue_.begin(), queue_.end(),
                          [](const Waiting& one) { return ends_at_next_device(one.parcel); });
    Instant due = never;
    bool tried_up = false;
    // `carry` may hand another parcel back, which joins the queue's end.
    for (std::size_t place = 0;
         place < queue_.size() && !std::ranges::all_of(flights_, &std::optional<Flight>::has_value);) {
        const bool is_up = queue_[place].parcel.direction == Direction::up;
        const std::optional<Instant> retry = is_up && tried_up ? never : try_to_send(now, place, radio_needed_at);
        if (!retry) continue;
        tried_up |= is_up;
        due = std::min(due, *retry);
        ++place;
    }
    load_ack(now);
    return due;
}

}  // namespace punctual::mesh
