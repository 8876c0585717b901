#include "punctual/mesh/forward/sender.hpp"

#include "punctual/mesh/frame/traffic_share.hpp"
#include "punctual/mesh/plan/crowd.hpp"

namespace punctual::mesh {
namespace {

/// A gateway's queues, against a device's.
constexpr std::size_t gateway_scale = 16;
/// A device's slots take hardly more within a parcel's patience. Further ones wait with those that contend.
constexpr std::size_t most_held_parcels = 16;
/// That have been sent. A busy relay has no memory for more.
constexpr std::size_t most_kept_messages = 16;
/// A wrong tag may be damage. So many in a row mean that the neighbour has restarted, or is frozen.
constexpr int false_acks_to_forget = 3;
/// For how long after a neighbour's word of damage its acknowledgements are distrusted.
constexpr Duration distrust_time = 10s;
/// At a plan's start, links in reserve ask for their clocks at random within so many cycles.
constexpr int first_ask_cycles = 30;
/// A leaf's first question, and the reports that follow it, need a channel for about so many cycles. A crowd's leaves
/// spread theirs out: all at once, they spoil each other's for five seconds (journal/mesh-crowds.md).
constexpr double cycles_for_a_start = 4;
/// From so many for each channel on, collisions make each start take more tries.
constexpr double dense_crowd = 2 * harmless_crowd;
constexpr double most_crowd_cycles = 150;
/// On each channel, for a whole crowd. With less it is slower to recover from an outage, and with more from a fade.
constexpr double cycles_for_a_wasted_try = 1.5;
/// For each link that is in use.
constexpr double reserve_links = 3;
/// At a change of plan the air may be full, and beacons bring most clocks meanwhile.
constexpr int later_ask_cycles = 512;
/// A broken appointment gives way to windows, but for one cycle in so many.
constexpr Cycle broken_appointment_cycles = 4;
/// A relay whose other ways bridge the loss of its parent puts off the report, while it has this many readings in a
/// cycle. A patch finds no appointments for them, and its parts take air that the rescue needs
/// (journal/mesh-retries.md).
constexpr double least_bridged_load = 1;
/// Meanwhile its subtree gets no grants. Few alarms last longer.
constexpr Duration longest_bridge = 5min;
/// Ways that all fail for so long are no bridge.
constexpr int bridge_cycles = 30;

/// How often a message goes to a neighbour that loses frames after acknowledging them. Where a quarter are damaged,
/// three times lose 2% of the messages. But repeats make frames longer, which on a narrow band or a crowded way spoils
/// more than they save (journal/mesh-damaged-frames.md).
int distrusted_deliveries(std::size_t channels, bool is_crowded) {
    constexpr std::size_t wide_band = 8;
    return 3 - (channels < wide_band ? 1 : 0) - (is_crowded ? 1 : 0);
}

std::size_t parcel_bits(const DataFrame& data) {
    std::size_t bits = 0;
    for (const Parcel& parcel : data.parcels) bits += encoded_bits(parcel);
    return bits;
}

std::uint8_t message_bytes(const DataFrame& data, const Frame& frame) {
    const auto counts = [](const Message& message) { return message.is_reading() || message.goes_down(); };
    const Messages& messages = data.list.messages;
    if (std::ranges::none_of(messages, counts)) return 0;
    const std::size_t bits = byte_bits * frame.body.size() - data_overhead_bits - parcel_bits(data);
    const auto share = static_cast<std::size_t>(std::ranges::count_if(messages, counts));
    return static_cast<std::uint8_t>(bits * share / messages.size() / byte_bits);
}

}  // namespace

Sender::Sender(const StationConfig& config, bool is_gateway, SharedRadios& radios, const SlotClock& clock,
               HopGuard& guard, HopWatch& watch, DropSink& drops)
    : self_(config.address),
      full_power_dbm_(static_cast<float>(config.hardware.tx_power_dbm)),
      sensitivity_dbm_(config.hardware.sensitivity_dbm),
      radios_(radios),
      clock_(clock),
      guard_(guard),
      watch_(watch),
      random_(config.random_seed, number(config.address)),
      queue_(config.hardware.queue_messages * (is_gateway ? gateway_scale : 1), drops,
             [this](Instant now, const Queued& item, DropReason reason) { on_loss(now, item, reason); }),
      sent_(most_kept_messages * (is_gateway ? gateway_scale : 1)),
      parcels_(is_gateway ? config.hardware.queue_messages * gateway_scale
                          : std::min<std::size_t>(config.hardware.queue_messages, most_held_parcels)),
      ways_up_(clock, guard),
      bounds_up_(clock, guard, ways_up_, config.fitted->upward),
      upward_(clock, ways_up_, bounds_up_, queue_, random_, config.fitted->upward),
      downward_(clock, guard, queue_, random_, config.fitted->downward),
      clocks_(config.address, radios, clock, guard, config.hardware.clock_ppm),
      runner_(radios.count(), clock.timing),
      tries_(radios.count()),
      errands_(radios.count(), clock, runner_, clocks_, watch, random_),
      span_(clock),
      poller_(clock),
      fitted_polls_(config.fitted->polls),
      idle_(radios.count()) {}

void Sender::set_plan(Instant now, const NodePlan& plan) {
    stop();
    const std::vector<LinkState> before = std::exchange(links_, {});
    const auto own = plan.links.empty() ? std::span<const Appointment>() : plan.links.front().appointments;
    const bool is_whole = std::ranges::find_first_of(before, plan.links, {}, &LinkState::plan) == before.end();
    // The failure that brought this plan says nothing of the new way.
    if (is_whole || before.front().plan.neighbour != plan.links.front().neighbour) {
        watch_.retry_way_up(now);
        ways_up_.success = 1;
        bounds_up_.forget_tries();
    }
    const bool is_first_plan_of_a_leaf =
        before.empty() && std::ranges::count(plan.links, Link::Use::down, &Link::use) == 0;
    const double crowd_cycles =
        std::min(cycles_for_a_start * crowd_ * std::max(1.0, crowd_ / dense_crowd), most_crowd_cycles);
    links_.reserve(plan.links.size());
    for (const Link& link : plan.links) {
        const auto old = std::ranges::find_if(before, [&](const LinkState& was) {
            return was.plan.neighbour == link.neighbour && was.goes_down() == (link.use == Link::Use::down);
        });
        // New slots, or a new way beyond them, may well mend a link, and probes of it would only crowd them.
        const bool starts_afresh = old == before.end() || (is_whole && (old->is_broken() || old->news.closed));
        LinkState& state = links_.emplace_back(link, own, clock_.timing, starts_afresh ? nullptr : &*old);
        const bool in_reserve = link.use == Link::Use::alternate || link.use == Link::Use::rescue;
        const double cycles = !in_reserve                   ? (is_first_plan_of_a_leaf ? crowd_cycles : 0)
                              : is_whole && !before.empty() ? later_ask_cycles
                                                            : first_ask_cycles + reserve_links * crowd_cycles;
        if (old == before.end()) state.may_ask_at = now + random_.between({}, scaled(clock_.timing.cycle(), cycles));
    }
    for (std::optional<Try>& sent : tries_) {
        if (sent) sent->slot.link = nullptr;
    }
    answer_power_dbm_ = plan.ack_power_dbm;
    errands_.set_own_windows(plan.windows);
    ways_up_.set_links(links_);
    bounds_up_.on_plan(is_whole);
    downward_.set_plan(plan, links_);
    poller_.set_plan(plan);
    span_.set_link(ways_up_.appointed());
    radios_[0].set_overhearing(span_.is_polled());
    planned_at_ = now;
    list_broken_links(now);
}

void Sender::set_crowd(double nodes_per_channel) {
    crowd_ = nodes_per_channel;
    allowance_.set_gap(
        scaled(clock_.timing.cycle(), cycles_for_a_wasted_try * std::max(nodes_per_channel - harmless_crowd, 0.0)));
}

void Sender::reconsider() {
    must_plan_ = true;
    errands_.reconsider();
}

void Sender::stop() {
    runner_.clear();
    errands_.clear();
    span_.stop();
    reconsider();
}

void Sender::submit(Instant now, const Message& message, Address from) {
    if (message.is_reading()) readings_.add(now, 1);
    message.goes_down() ? downward_.on_queued(now, message.flow) : upward_.on_queued(now, message);
    if (from == broadcast && message.is_reading() && message.expires < now + clock_.timing.cycle())
        links_.front().needs_close_clock = true;
    queue_.push(now, message, from);
    hold_up_commands(now);
    if (sent_.size() > room_for_sent()) sent_.trim(now, room_for_sent());
    expiry_ = std::min(expiry_, message.expires);
    must_plan_ = true;
}

void Sender::on_promised_reading(Instant now, Instant expires, double q, std::uint8_t priority) {
    const LinkState* parent = ways_up_.appointed();
    Instant arrival = parent != nullptr ? never : now;
    for (std::size_t index = 0; parent != nullptr && index < parent->appointments.size(); ++index) {
        const SlotClock::Turn turn = clock_.next(parent->plan.appointments[index].start, now);
        arrival = std::min(arrival, ways_up_.appointment_slot(index, turn).arrival);
    }
    idle_.on_promised_reading(now, q, priority, (expires - arrival) / clock_.timing.cycle());
}

bool Sender::carry(Instant now, const Parcel& parcel) {
    if (!parcels_.push(now, parcel, links_, clock_.timing)) return false;
    reconsider();
    return true;
}

void Sender::on_received(std::size_t radio, const Reception& reception, bool asks_clock) {
    const Timing& timing = clock_.timing;
    runner_.on_received(radio, reception.started_at + timing.frame_time(reception.frame.body.size()) + 2 * timing.turn +
                                   timing.ack_time(0));
    if (!asks_clock) return;
    clocks_.on_question(radio, reception);
    must_plan_ = true;
}

void Sender::on_answer(const Reception& reception) {
    clocks_.on_answer(reception, links_);
    reconsider();
}

void Sender::on_loss(Instant now, const Queued& item, DropReason reason) {
    item.message.goes_down() ? downward_.on_loss(now, item, reason) : upward_.on_loss(now, item, reason);
    // Other messages' failures may have made it back off, and so have cost it every try.
    const bool met_failures = item.tries > 0 || (!item.message.goes_down() && ways_up_.cut_off_since() != never);
    if (met_failures && !item.message.is_spare()) watch_.on_loss(item.message);
}

void Sender::expire(Instant now) {
    if (now < expiry_) return;
    queue_.expire(now);
    expiry_ = queue_.first_expiry();
    must_plan_ = true;
}

void Sender::run(Instant now) {
    expire(now);
    watch_span(now);
    for (std::size_t radio = 0; radio < tries_.size(); ++radio) {
        while (const std::optional<SlotRunner::Due> due = runner_.take_due(now, radio)) {
            const Slot& slot = due->booking.slot;
            must_plan_ = true;
            if (slot.polled) span_.on_answer_due();
            if (due->may_go && is_free_for(now, due->booking)) {
                const bool is_answer = due->booking.claim == Booking::Claim::answer;
                slot.link != nullptr ? send(now, slot) : is_answer ? send_answer(slot) : send_poll(now);
            } else if (slot.link != nullptr && !slot.link->goes_down()) {
                upward_.on_missed(slot);
            }
        }
    }
    if (must_plan_ || now >= errands_due()) plan(now);
}

Instant Sender::errands_due() const { return std::max(errands_.next_wakeup(), allowance_.open_to_errands_at()); }

Instant Sender::next_wakeup() const {
    return must_plan_ ? Instant::min() : std::min({runner_.next_wakeup(), errands_due(), expiry_, span_.next_wakeup()});
}

std::optional<Instant> Sender::booked_until(std::size_t radio, Instant from, Instant until) const {
    const ClockExchange::Answer* answer = clocks_.awaited(from - clock_.timing.cycle(), radio);
    if (answer != nullptr && until + clock_.timing.interframe > answer->first_bit) {
        if (const Instant end = answer->first_bit + clock_.timing.frame_time(ClockExchange::answer_bytes); from < end)
            return end;
    }
    // Whoever waits for an exchange must be back before the next poll is ordered.
    if (const Duration lead = 2 * clock_.timing.turn; from + lead < poller_.busy_until())
        return poller_.busy_until() - lead;
    return runner_.booked_until(radio, from, until);
}

void Sender::plan(Instant now) {
    using Claim = Booking::Claim;
    must_plan_ = false;
    runner_.clear();
    Few<Instant, most_radios> free;
    for (std::size_t radio = 0; radio < tries_.size(); ++radio) {
        const Instant from = runner_.free_from(now, radio);
        free.push_back(tries_[radio] ? never : from);
        if (const std::optional<ClockExchange::Answer> answer = clocks_.next_answer(radio, from)) {
            runner_.book(
                {{.radio = answer->radio, .first_bit = answer->first_bit, .body_bytes = ClockExchange::answer_bytes},
                 Claim::answer});
        }
    }
    for (const Slot& slot : downward_.choose(now, {free.data(), free.size()}, idle_))
        runner_.book({slot, slot.preempts && !slot.borrows ? Claim::preempting_command : Claim::command});
    book_appointment(now);
    if (const std::optional<Slot> slot =
            tries_[0] ? std::nullopt : upward_.choose_window(now, std::max(free[0], allowance_.open_to_messages_at())))
        runner_.book({*slot, slot->preempts ? Claim::preempting : Claim::window_up});

    if (const std::optional<HopWatch::Hop> hop = errands_.take_probe(now)) {
        const WaysUp::Way* up = ways_up_.present(now);
        errands_.set_probe(now, *hop, *hop ? downward_.present_link(now, **hop) : up != nullptr ? up->link : nullptr);
    }
    now < allowance_.open_to_errands_at() ? errands_.reconsider() : errands_.book(now, links_, parcels_);
    book_poll(now);
}

void Sender::book_appointment(Instant now) {
    if (span_.answer()) runner_.book({*span_.answer(), Booking::Claim::preempting_command});
    if (span_.is_polled()) return;
    const bool has_parcel = std::ranges::any_of(
        parcels_.items(), [](const ParcelQueue::Held& held) { return held.parcel.direction == Direction::up; });
    const bool has_probe = errands_.probes(ways_up_.appointed());
    const std::optional<Slot> slot =
        upward_.choose_appointment(now, runner_.free_from(now, 0), has_parcel || has_probe);
    if (!slot) return;
    const bool must_try = slot->link->is_broken() && slot->cycle % broken_appointment_cycles == 0;
    runner_.book({*slot, must_try ? Booking::Claim::answer : Booking::Claim::appointment});
}

bool Sender::is_free_for(Instant now, const Booking& booking) const {
    const Slot& slot = booking.slot;
    if (radios_.is_sending(slot.radio)) return false;
    const ClockExchange::Answer* answer = clocks_.awaited(now, slot.radio);
    const bool hides_answer =
        answer != nullptr && runner_.end_of(slot) - clock_.timing.interframe > answer->first_bit - clock_.timing.turn &&
        slot.first_bit - clock_.timing.turn < clocks_.free_at(now, slot.radio);
    if (hides_answer && booking.claim != Booking::Claim::preempting_command) return false;
    // Frames to one neighbour are numbered, so they go one at a time.
    return slot.link == nullptr || std::ranges::none_of(tries_, [&](const std::optional<Try>& sent) {
               return sent && sent->neighbour == slot.link->plan.neighbour;
           });
}

void Sender::send(Instant now, const Slot& slot) {
    LinkState& link = *slot.link;
    const Address neighbour = link.plan.neighbour;
    const bool is_errand = errands_.has_booked(slot);
    const bool has_clock = guard_.clock_doubt(now, neighbour).has_value();
    DataFrame data{.list = {.last_hop = link.plan.gateway.has_value()}};
    Packer packer(data, slot.body_bytes);
    if (!has_clock) {
        if (!errands_.should_ask(now, slot, false)) parcels_.pack(slot, packer);
    } else if (link.goes_down()) {
        downward_.pack(now, slot, packer, parcels_, watch_);
    } else {
        upward_.pack(now, slot, packer, parcels_, watch_);
    }
    const bool is_empty = data.list.messages.empty() && data.parcels.empty();
    Try sent{.slot = slot, .neighbour = neighbour, .is_errand = is_errand};
    sent.asks_clock = !data.has_only_parcels() && errands_.should_ask(now, slot, !data.list.messages.empty());
    sent.is_probe = errands_.probes(&link);
    if (is_errand || sent.asks_clock) errands_.reconsider();
    const bool keeps_alive =
        slot.appointed && (!link.is_broken() || now >= link.retry_at() || sent.is_probe || slot.polled);
    if (is_empty && !sent.asks_clock && !(has_clock && (keeps_alive || is_errand))) return;
    // Without the neighbour's clock, only a question can be sealed. One that has parcels gets no answer.
    data.asks_clock = sent.asks_clock || !has_clock;

    LinkChannel channel;
    std::uint8_t far_radio = 0;
    if (slot.appointed) {
        const Appointment& appointment = link.plan.appointments[slot.index];
        const ChannelSearch& search = link.appointments[slot.index].search;
        const std::size_t channels = appointment.channels.size();
        const std::uint8_t present = search.choose(slot.cycle, channels, 0).channel;
        sent.choice = slot.polled ? ChannelSearch::Choice{slot.polled->channel, slot.polled->channel}
                                  : search.choose(slot.cycle, channels, link.best_channel(now, slot.index, present));
        data.next_channel = slot.polled ? number(upward_.leftover(now)) : sent.choice.next;
        channel = appointment.channels[sent.choice.channel];
        far_radio = appointment.far_radio;
    } else {
        channel = link.plan.windows[slot.index].channel;
        far_radio = link.plan.windows[slot.index].far_radio;
    }
    sent.channel = channel.channel;
    Transmission transmission{
        .channel = channel.channel,
        .power_dbm = link.needs_full_power() ? full_power_dbm_ : static_cast<float>(channel.power_dbm),
        .wants_ack = true,
        .at = slot.first_bit};
    guard_.seal(now, neighbour, data, transmission.frame);
    transmission.frame.destination = link.plan.gateway ? radio_address(*link.plan.gateway, far_radio) : neighbour;
    transmission.message_bytes = message_bytes(data, transmission.frame);
    transmission.traffic_share = traffic_share(data.list.messages, parcel_bits(data));
    if (!data.asks_clock) add_poll(now, link, transmission);
    sent.slot.body_bytes = transmission.frame.body.size();
    tries_[slot.radio] = sent;
    runner_.on_taken(slot.radio, slot.first_bit + clock_.timing.guard);
    radios_.transmit(slot.radio, transmission, *this);
}

void Sender::send_answer(const Slot& slot) {
    const std::optional<ClockExchange::Answer> answer = clocks_.next_answer(slot.radio, slot.first_bit);
    if (!answer) return;
    const Timing& timing = clock_.timing;
    tries_[slot.radio] = Try{slot};
    runner_.on_taken(slot.radio, slot.first_bit + timing.frame_time(slot.body_bytes) + timing.interframe + 1us);
    radios_.transmit(slot.radio,
                     {.frame = clocks_.make_answer(*answer),
                      .channel = answer->channel,
                      .power_dbm = answer_power_dbm_,
                      .at = answer->first_bit},
                     *this);
}

bool Sender::read_acknowledgement(Instant now, LinkState& link, const AckBody& body) {
    const Address neighbour = link.plan.neighbour;
    if (!body.empty()) link.long_ack_at = now;
    if (body.empty() || !guard_.clock_doubt(now, neighbour)) return true;
    const std::optional<AckNews> bytes = guard_.open_ack(now, neighbour, body);
    const std::optional<News> news = bytes ? decode_news(*bytes) : std::nullopt;
    if (!news) {
        if (++link.false_acks < false_acks_to_forget) return false;
        guard_.forget_clock(neighbour);
        link.false_acks = 0;
        reconsider();
        return false;
    }
    link.false_acks = 0;
    if (news->gap && news->gap->sender == self_) missed_ = sent_.take(now, neighbour, *news->gap);
    if (news->damaging) link.distrusted_until = now + distrust_time;
    if (const auto* down = std::get_if<WayDownNews>(&news->topic)) {
        downward_.on_news(now, link, *down);
        // The neighbour is being given commands, and may go on telling of those alone. So it has a gateway again.
        link.news.closed = false;
    }
    if (const auto* up = std::get_if<WayUpNews>(&news->topic); up != nullptr && !link.goes_down()) {
        link.news = *up;
        link.news_at = now;
        if (up->closed) reconsider();
        // Its messages stay here if there is a better way for them.
        const WaysUp::Way* other = ways_up_.present(now);
        if (up->closed && other != nullptr && ways_up_.works(now, *other->link)) return false;
    }
    if (const auto* objection = std::get_if<Objection>(&news->topic);
        objection != nullptr && objection->relay == self_) {
        upward_.on_objection(now, *objection);
        // A gateway that asks for single tags may have had to drop this frame too.
        return objection->flow.has_value();
    }
    return true;
}

void Sender::on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) {
    const Try ended = std::exchange(tries_.at(radio), std::nullopt).value();
    const Timing& timing = clock_.timing;
    must_plan_ = true;
    const bool acknowledged = result.outcome == TransmitResult::Outcome::acknowledged;
    if (result.outcome == TransmitResult::Outcome::too_late) runner_.on_too_late(radio, ended.slot.first_bit);
    if (result.transmissions == 0 && has_just_polled_) runner_.on_released(radio);
    const std::optional<std::uint8_t> frame = acknowledged ? guard_.on_acknowledged(ended.neighbour) : std::nullopt;
    if (acknowledged) {
        runner_.on_taken(radio, result.started_at + timing.frame_time(ended.slot.body_bytes) + timing.turn +
                                    timing.ack_time(result.ack_body.size()) + timing.interframe + 1us);
    }
    LinkState* link = ended.slot.link;
    const bool delivered = acknowledged && (link == nullptr || read_acknowledgement(now, *link, result.ack_body));
    if (link != nullptr && result.transmissions > 0) learn(now, ended, result, delivered);
    if (delivered && frame) keep_sent(ended, *frame);
    const bool distrusts = link != nullptr && now < link->distrusted_until;
    queue_.finish(radio, delivered,
                  distrusts ? distrusted_deliveries(clock_.channels, !link->goes_down() && upward_.is_crowded()) : 1);
    sent_.trim(now, room_for_sent());
    for (const SentMessages::Sent& sent : std::exchange(missed_, {})) submit(now, sent.message, sent.from);
    expiry_ = queue_.first_expiry();
    if (!parcels_.items().empty()) errands_.reconsider();
    parcels_.finish(radio, delivered);
}

void Sender::keep_sent(const Try& ended, std::uint8_t frame) {
    for (const Queued& item : queue_.items()) {
        if (item.radio == ended.slot.radio && !item.message.is_spare() && item.deliveries == 0)
            sent_.add({ended.neighbour, frame, item.from, item.message});
    }
}

std::size_t Sender::room_for_sent() const { return queue_.capacity() - queue_.size(); }

void Sender::learn(Instant now, const Try& ended, const TransmitResult& result, bool delivered) {
    const Slot& slot = ended.slot;
    LinkState& link = *slot.link;
    const bool acknowledged = result.outcome == TransmitResult::Outcome::acknowledged;
    const bool was_broken = link.is_broken();
    const Instant was_bad_since = link.bad_since();
    float& success =
        slot.appointed ? link.appointments[slot.index].success[ended.choice.channel] : link.windows[slot.index].success;
    if (slot.appointed) link.appointments[slot.index].search.on_try(slot.cycle, ended.choice, acknowledged);
    // A neighbour that acknowledges and never answers has another key, or is frozen.
    if (acknowledged && (link.unanswered_asks <= 2 * failures_to_break || guard_.clock_doubt(now, ended.neighbour))) {
        link.on_success(now, ended.channel, success, result.ack_rssi_dbm - sensitivity_dbm_);
    } else {
        link.on_failure(now, ended.channel, success);
    }
    if (link.bad_since() != was_bad_since || link.is_broken() || was_broken) list_broken_links(now);
    if (was_broken || link.is_broken()) errands_.reconsider();
    if (ended.asks_clock) clocks_.on_asked(now, slot, ended.channel, acknowledged);
    if (!slot.appointed && !link.goes_down() && ways_up_.appointed() == nullptr)
        allowance_.on_try(now, acknowledged && !ended.is_errand);
    Errands::on_try(now, link);
    if (ended.is_errand && !ended.is_probe) errands_.on_ended(now, acknowledged);
    if (ended.asks_clock || ended.is_errand) errands_.reconsider();
    tell_watch(now, ended, acknowledged);
    link.goes_down() ? downward_.on_try(now, slot, delivered) : upward_.on_try(now, slot, delivered);
}

bool Sender::is_bridged(Instant now, const LinkState& link) const {
    const Duration cycle = clock_.timing.cycle();
    // A link that has never worked under this plan may be to a node that has missed its start.
    return link.plan.use == Link::Use::parent && link.bad_since() > planned_at_ + bridge_cycles * cycle &&
           readings_.at(now) * to_ms(cycle) > least_bridged_load &&
           ways_up_.cut_off_since() > now - bridge_cycles * cycle;
}

void Sender::list_broken_links(Instant now) {
    std::vector<BrokenLink> all;
    for (const LinkState& link : links_) {
        if ((link.plan.use != Link::Use::parent && !link.carries_commands) || link.bad_since() == never) continue;
        const Duration delay = is_bridged(now, link) ? longest_bridge : 0s;
        all.push_back(
            {link.plan.neighbour, link.bad_since() + delay, link.is_broken() ? link.failing_since() + delay : never});
    }
    std::ranges::stable_sort(all, {}, &BrokenLink::since);
    all.resize(std::min(all.size(), broken_links_.capacity()));
    broken_links_.assign(all.begin(), all.end());
}

void Sender::tell_watch(Instant now, const Try& ended, bool delivered) {
    const HopWatch::Outcome outcome = delivered ? HopWatch::Outcome::arrived : HopWatch::Outcome::unanswered_in_slot;
    Few<HopWatch::Hop, most_messages> hops;
    for (const Queued& item : queue_.items()) {
        if (item.radio != ended.slot.radio) continue;
        const Message& message = item.message;
        const HopWatch::Hop hop = message.goes_down() ? HopWatch::Hop(message.flow) : std::nullopt;
        if (std::ranges::count(hops, hop) == 0) watch_.on_try(now, hops.emplace_back(hop), outcome);
        const bool has_few_tries = message.has_deadline() && message.expires - item.arrived <= eight_tries;
        if (!delivered && !hop && item.from == broadcast && has_few_tries) watch_.doubt_way_up(now);
    }
    const std::optional<HopWatch::Hop> probed = ended.is_probe ? errands_.end_probe() : std::nullopt;
    if (probed && std::ranges::count(hops, *probed) == 0) watch_.on_probe(now, *probed, outcome);
}

}  // namespace punctual::mesh
