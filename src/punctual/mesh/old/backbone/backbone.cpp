#include "punctual/mesh/old/backbone/backbone.hpp"

#include "punctual/mesh/old/backbone/costs.hpp"

namespace punctual::mesh::old {
namespace {

constexpr std::size_t device_children = 64;
constexpr std::size_t gateway_children = 512;
/// Each gateway radio keeps these ticks for commands and for newcomers, which leaves room for five full frames.
constexpr std::uint8_t gateway_gap = 14;
/// With more radios, their free slots come often enough for commands.
constexpr std::size_t most_radios_off_slots = 2;
constexpr Duration plan_gap = 100ms;
/// A silence that is longer than a usual fade is blamed in proportion, up to the longest.
constexpr Duration fade_time = 400ms;
constexpr Duration longest_silence = 3s;
constexpr Duration longest_leaving = 2s;
/// A merged reading leaves out its tag, priority and q, and bears a share of the merged tag.
constexpr double merged_saving_bits = 30;
constexpr double hop_size_gain = 0.02;
constexpr double message_size_gain = 1.0 / 60;
/// The time for a request, its answer, and children to make way. A relay's other children may have to as well.
constexpr Duration longest_growth = 3s;
constexpr Duration longest_last_hop_growth = 1500ms;
constexpr double hop_gain = 0.04;
/// What a fault did to the hop's time is forgotten within this, however few messages there are to measure.
constexpr Duration hop_memory = 12s;
constexpr Moments first_hop{4, 4};
/// The radio's turn, and the time that an order takes to reach it on a host that is never late.
constexpr double lead_ticks = 0.8;
/// A link whose hop takes this share of a cycle books all of its measured load.
constexpr double queueing_cycles = 0.3;
/// For each share of tries that fail, a link books this much more, so that a backlog clears.
constexpr double retry_room = 1.5;
/// A gateway sends nothing on, so the same share of its time strains it less.
constexpr double gateway_weight = 0.86;
/// Commands need a node that is listening. So a valve counts as this much busier, and so does a relay for carrying any,
/// and for each a second.
constexpr double valve_utilisation = 1.6;
constexpr double command_path_utilisation = 0.19;
constexpr double command_utilisation = 0.027;
/// In ticks a reading: the blame for a parent that is dead, gives no appointment or too few, or fails every time.
constexpr double dead_blame = 30;
constexpr double refusal_blame = 9;
constexpr double shortage_blame = 15;
constexpr double failure_blame = 14;
/// A measured load counts for this many of its deviations less.
constexpr double load_doubt = 0.78;
/// A link keeps its appointment down to this share of the load that earns one.
constexpr double keeping_share = 0.75;
/// After a gateway's death, a weaker link gets one whatever its load.
constexpr double weak_detour_db = 6;
constexpr double scarce_utilisation = 0.72;
/// After so many failures of each appointment, messages contend.
constexpr int failures_to_contend = 1;
/// Nine in ten tries by contention fail at a gateway whose time is scarce, and they hold up its commands. Its own
/// commands also explain a failure or two.
constexpr double booked_out_chance = 0.5;
constexpr int booked_out_failures = 3;
/// A shed node asks for its parent's level after this share of the time that it has been shed.
constexpr double level_gap_share = 0.3;
constexpr Duration shortest_level_gap = 700ms;
constexpr int level_tries = 3;
constexpr Duration shed_memory = 6s;

}  // namespace

Backbone::Backbone(Instant now, const StationConfig& config, Topology& topology, Radios& radios, FrameGuard& guard,
                   Random& random)
    : topology_(topology),
      radios_(radios),
      calendar_(radios.calendar()),
      guard_(guard),
      random_(random),
      band_(to_set(config.hardware.channels)),
      demands_(calendar_.clock().cycle(), topology.is_root() ? gateway_children : device_children),
      choice_(now, topology, demands_, random),
      loaded_(topology.listening().size()),
      utilisations_(loaded_.size()),
      reserve_(CellPlan::planned_alarm),
      bits_(400ms),
      commands_(3s),
      hop_(topology.is_root() ? Moments{3.5, 1} : first_hop),
      plan_at_(now),
      planned_at_(now) {
    const std::size_t count = loaded_.size();
    for (std::size_t radio = 0; radio < count; ++radio) {
        // Where radios are many, one slot of each will do for commands and newcomers.
        const bool whole = topology.is_root() && radios.count() <= most_radios_off_slots;
        const int slot = static_cast<int>(count < slots_per_cycle ? radio * slots_per_cycle / count : radio);
        const Stretch gap = whole ? Stretch{static_cast<std::uint8_t>(radio * ticks_per_cycle / count), gateway_gap}
                                  : Stretch{start_of_slot(slot), longest_appointment};
        children_.emplace_back(calendar_, radio, topology.is_root() ? gap : Stretch{}, whole, random);
        if (topology.is_root() && radios.count() == count) backlogs_.emplace_back(calendar_.clock());
    }
}

Duration Backbone::lead() const { return scaled(calendar_.clock().tick(), lead_ticks) + lateness_.allowance(); }

void Backbone::on_frame(Instant now, std::size_t radio, const Reception& reception, const Packet& packet) {
    if (radio >= children_.size() || reception.frame.destination == broadcast) return;
    const Upkeep upkeep = packet.upkeep.value_or(Upkeep{});
    const Address sender = reception.frame.source;
    if (upkeep.demand) demands_.on_child(now, sender, radio, *upkeep.demand);
    if (radio < backlogs_.size() && children_[radio].bookings().count(sender) > 0)
        backlogs_[radio].on_frame(now, sender, std::ranges::count_if(packet.messages, std::not_fn(&Message::is_spare)));
    const int most = upkeep.request ? shares(radio, sender).of(sender) : 0;
    children_[radio].on_frame(now, reception, upkeep, lead(), most);
}

Shares Backbone::shares(std::size_t radio, Address asker) const {
    const Shares::Claim own{slots_filled(load_, is_last_hop()),
                            link_ ? static_cast<int>(link_->appointments().size()) : 0};
    return {topology_.is_root() ? std::nullopt : std::optional(own), demands_, radio, children_[radio].bookings(),
            asker};
}

void Backbone::on_own_flow(Instant now, const FlowSpec& flow, std::optional<Duration> pace) {
    demands_.on_own_flow(now, flow, pace);
}

void Backbone::on_shed(Instant now) {
    if (std::exchange(shed_at_, now) < now - shed_memory) shed_since_ = now;
    const Neighbour* parent = this->parent();
    const Duration gap = std::max(shortest_level_gap, scaled(now - shed_since_, level_gap_share));
    if (parent == nullptr || parent->advert.state[2] == 0 || !errands_.empty() ||
        std::max(parent->heard_at, asked_level_at_) > now - gap)
        return;
    asked_level_at_ = now;
    errands_.push_back({parent->address, parent->channel, {.ask = Upkeep::Ask::prospect}, level_tries});
}

void Backbone::on_message(Instant now, const Message& message, bool mergeable) {
    const std::size_t bits = message_bits(message, &message) + 3;
    const double size = mergeable ? 1 - merged_saving_bits / static_cast<double>(bits) : 1;
    hop_size_ += hop_size_gain * (size - hop_size_);
    const bool has_room = parent() != nullptr && parent()->prospect.utilisation < scarce_utilisation;
    if ((has_room || !message.is_spare()) && message.expires - now >= calendar_.clock().cycle() / 2)
        bits_.add(now, room_taken(static_cast<double>(bits)));
    if (!message.has_deadline() || (bits < largest_bits_ && now < largest_until_)) return;
    largest_bits_ = bits;
    largest_until_ = now + 2s;
}

void Backbone::on_packed(const Packet& packet) {
    BitCounter all;
    put_list(all, packet, {});
    const auto count = static_cast<double>(packet.messages.size());
    message_bits_ += std::min(1.0, count * message_size_gain) * (static_cast<double>(all.bits) / count - message_bits_);
}

void Backbone::on_hop(Duration time) {
    const double error = to_ms(std::min(time, 3 * calendar_.clock().cycle())) - hop_.mean;
    const double gain = std::clamp(to_ms(std::exchange(unsampled_, {})) / to_ms(hop_memory), hop_gain, 0.5);
    hop_ = {hop_.mean + gain * error, hop_.variance + gain * (error * error - hop_.variance)};
}

void Backbone::on_try(Instant now, const Try& ended) {
    if (ended.too_late) lateness_.on_missed_order();
    if (std::exchange(on_errand_, false) && (ended.arrived || (ended.went && --errands_.front().tries == 0)))
        errands_.erase(errands_.begin());
    ParentLink* link = std::exchange(under_way_, nullptr);
    if (link == nullptr) return;
    const bool had_appointments = !link->appointments().empty();
    if (!link->on_try(now, ended)) {
        leaving_.reset();
        if (link_) link_->appointments().clear();
        children_.front().bookings().clear();
    }
    if (ended.to != nullptr && link == &*link_) {
        // The hop's time was that of contention.
        if (!had_appointments && !link->appointments().empty()) hop_ = first_hop;
        const bool lost = had_appointments && !ended.arrived && link->appointments().empty();
        if (link->is_dead(now)) {
            // A fixed blame would keep a node with a dead parent for as long as every other way is dearer.
            const double silence = to_seconds(std::min(link->failing_for(now), longest_silence));
            ParentChoice::blame(now, *ended.to, dead_blame * std::max(1.0, silence / to_seconds(fade_time)));
            choice_.hurry(now);
            if (!had_appointments) topology_.on_parent_silent(now, *ended.to);
        }
        if (lost || ended.answer || !ended.arrived) plan_at_ = now;
    }
    write_sends(now);
}

void Backbone::write_sends(Instant now) {
    const Ticks sends = (link_ ? link_->appointments().ticks() : 0) | (leaving_ ? leaving_->appointments().ticks() : 0);
    Calendar::Page& page = calendar_.page(0);
    page.idle_sends = sends & ~(link_ ? link_->appointments().usual_ticks() : 0) &
                      ~(leaving_ ? leaving_->appointments().usual_ticks() : 0);
    const Ticks departures = link_ ? link_->appointments().departures() : 0;
    if (departures != 0 || sends == 0) page.departures = departures;
    if (std::exchange(page.sends, sends) != sends) children_.front().bookings().rearrange(now, lead_in_ticks());
}

double Backbone::utilisation(Instant now, std::size_t radio) const {
    const Bookings& bookings = children_[radio].bookings();
    double ticks = topology_.is_root() ? std::popcount(calendar_.page(radio).receives) : 0;
    for (const Demands::Child& child : demands_.children()) {
        const bool booked = bookings.count(child.address) > 0;
        if (child.radio != radio || (booked && topology_.is_root())) continue;
        ticks += child.demand.planned < least_appointed_load() && !booked
                     ? ticks_contended(child.demand.planned)
                     : ticks_taken(std::max<double>(child.demand.planned, least_appointed_load()), topology_.is_root());
    }
    if (topology_.is_root()) return gateway_weight * ticks / (ticks_per_cycle - std::popcount(bookings.reserved()));
    const double commands = 1000 * commands_.at(now);
    return ticks / ticks_per_cycle + (topology_.downlinks().has_own() ? valve_utilisation : 0) +
           std::min(1.0, commands > 0.5 ? command_path_utilisation + command_utilisation * commands : 0);
}

void Backbone::plan(Instant now) {
    for (std::size_t radio = 0; radio < backlogs_.size(); ++radio)
        calendar_.page(radio).dispensable = backlogs_[radio].dispensable(now, children_[radio].bookings().all());
    if (now < plan_at_ && now < choice_.due()) return;
    plan_at_ = now + plan_gap;
    demands_.tidy(now);
    lateness_.forget(now - planned_at_);
    const ChannelSet listening = to_set(topology_.listening());
    for (std::size_t radio = 0; radio < children_.size(); ++radio) {
        const Channel home = topology_.listening()[radio];
        children_[radio].bookings().set_channels(home, (~band_ | listening).reset(home - first_channel));
        children_[radio].bookings().expire(now);
        utilisations_[radio] = static_cast<float>(utilisation(now, radio));
    }
    demands_.forget_lapsed(
        now, [&](const Demands::Child& child) { return children_[child.radio].bookings().count(child.address) > 0; });
    topology_.is_root() ? plan_gateway(now) : plan_device(now);
    planned_at_ = now;
}

void Backbone::plan_gateway(Instant now) {
    choice_.rest();
    const Lifetime& life = guard_.lifetime();
    calendar_.clock().lead(life.began,
                           static_cast<CycleName>(1 + (number(topology_.address()) * 29U + life.epoch * 97U) % 255));
    for (std::size_t radio = 0; radio < children_.size(); ++radio)
        shares(radio).enforce(children_[radio].bookings(), lead_in_ticks());
    const double slots = static_cast<double>(children_.size()) *
                         (ticks_per_cycle - std::popcount(children_.front().bookings().reserved())) /
                         longest_appointment;
    cell_.follow(now - planned_at_, demands_.total(0), slots / slots_filled(1, true));
    reserve_ = cell_.reserve();
    prices_ = {cell_.toll(), cell_.toll()};
}

void Backbone::plan_device(Instant now) {
    if ((unsampled_ += now - planned_at_) > hop_memory) hop_ = first_hop;
    radios_.listen_out(topology_.listens_out_until());
    Neighbour* parent = this->parent();
    const Turnover& turnover = topology_.uplinks().turnover();
    // After a gateway's death the tree turns over, and the way out may be through a child.
    const bool turns = std::exchange(turned_at_, turnover.began()) != turnover.began();
    if (turns) demands_.forget_children();
    choice_.keep_to_ranks(!topology_.uplinks().news().gone(now).empty());
    const bool answers = parent != nullptr && !link_->is_dead(now) && !link_->appointments().empty();
    if (parent != nullptr && (turns || (!turnover.keeps_to_plan(now) && !choice_.is_sound(*parent, answers))))
        std::exchange(parent, nullptr)->parent_until = Instant::min();
    if (topology_.rank() == no_rank && parent == nullptr) {
        choice_.rest();
        return move_to(now, nullptr);
    }
    if (parent != nullptr && parent->prospect.cycle != 0) reserve_ = parent->prospect.reserve;
    Demand demand = demands_.total(reserve_);
    const double measured = bits_.at(now) * to_ms(calendar_.clock().cycle()) / reading_bits;
    load_ = std::max<double>(demand.planned, measured - load_doubt * std::sqrt(measured));
    demand.planned = static_cast<float>(load_);
    const auto asked = [&] {
        // A gateway counts what it has booked, and a relay what its children need.
        const int held = is_last_hop() ? std::popcount(link_->appointments().ticks()) : 0;
        const double needed =
            load_ < least_appointed_load() ? ticks_contended(load_) : ticks_taken(load_, is_last_hop());
        return ParentChoice::Case{parent,
                                  load_,
                                  utilisations_.front(),
                                  held > 0 ? held : needed,
                                  !children_.front().bookings().empty(),
                                  calendar_.clock().name()};
    };
    if (turnover.is_under_way(now) && topology_.uplinks().attached()) {
        if (Neighbour* ranked = choice_.follow_ranks(now, parent, answers); ranked != parent)
            move_to(now, parent = ranked);
    } else if (parent == nullptr || now >= choice_.due()) {
        const ParentChoice::Verdict verdict = choice_.review(now, asked());
        if (verdict.ask != nullptr && errands_.empty())
            errands_.push_back({verdict.ask->address, verdict.ask->channel, {.ask = Upkeep::Ask::prospect}, 1});
        if (verdict.move_to != nullptr || parent == nullptr) move_to(now, parent = verdict.move_to);
    }
    if (parent == nullptr) return;
    parent->parent_until = link_->is_dead(now) ? Instant::min() : now + 3s;
    const Appointments& appointments = link_->appointments();
    parent->keeps_appointments = !appointments.empty();
    if (!appointments.empty()) parent->band_margin_db = static_cast<float>(appointments.band_margin_db());
    if (link_->refusals() >= 2 && appointments.empty()) ParentChoice::blame(now, *parent, refusal_blame);
    ParentChoice::blame(now, *parent, failure_blame * std::max(0.0, appointments.failure_rate() - 0.03));
    prices_ = choice_.price(now, asked());
    plan_appointments(now, *parent, demand, measured);
}

void Backbone::plan_appointments(Instant now, Neighbour& parent, Demand demand, double measured) {
    Appointments& appointments = link_->appointments();
    Bookings& bookings = children_.front().bookings();
    const Shares shared = shares(0);
    shared.enforce(bookings, lead_in_ticks());
    if (!leaving_ || !appointments.empty()) bookings.rearrange(now, lead_in_ticks());

    // The ways round a dead gateway are long and weak. Appointments pick their channels, and a second halves the waits.
    const bool on_detour = !is_last_hop() && !topology_.uplinks().news().gone(now).empty();
    const bool stranded = topology_.is_stranded(now, parent, !appointments.empty()) ||
                          (on_detour && appointments.band_margin_db() < weak_detour_db);
    const bool appointed = stranded || load_ >= least_appointed_load() * (appointments.empty() ? 1 : keeping_share);
    scarce_ = is_last_hop() && parent.prospect.utilisation >= scarce_utilisation;
    // Prices count on slots that can be divided. Where messages queue for want of a whole one, load must go elsewhere.
    const bool queues = hop_.mean > queueing_cycles * to_ms(calendar_.clock().cycle());
    if (queues && link_->refusals() >= 2 && !is_last_hop()) ParentChoice::blame(now, parent, shortage_blame);
    const double bits =
        std::max(static_cast<double>(bits_to_book(load_, scarce_)), queues ? measured * reading_bits : 0);
    const double with_retries = hop_size_ * bits / std::max(0.5, 1 - retry_room * appointments.failure_rate());
    const std::size_t most_bits = shared.own() * Appointments::bits_in(longest_appointment);
    const std::size_t least_bits =
        on_detour && load_ >= least_appointed_load() ? Appointments::bits_in(longest_appointment) + 1 : 0;
    const std::size_t wanted =
        appointed ? std::min(most_bits, std::max(least_bits, static_cast<std::size_t>(with_retries))) : 0;
    short_since_ = wanted > appointments.capacity_bits(true) ? std::min(short_since_, now) : never;
    // A shed flow tells no demand, so it would stay shed for want of the appointment that it alone could earn.
    const double carried = appointments.carried(message_bits_) / to_ms(calendar_.clock().cycle());
    const bool has_room = parent.prospect.utilisation < scarce_utilisation && carried > 0;
    const auto for_shed = static_cast<std::size_t>(
        has_room ? static_cast<double>(appointments.capacity_bits()) * needed_capacity_ / carried : 0);
    link_->plan(now, demand, std::max(wanted, std::min(most_bits, for_shed)), scarce_, !bookings.empty());
    if (std::cmp_greater(appointments.size(), shared.own())) appointments.trim(most_bits);
    if (leaving_) {
        const std::size_t needed = std::min(wanted, static_cast<std::size_t>(hop_size_ * load_ * reading_bits));
        const std::size_t lacking = needed - std::min(needed, appointments.capacity_bits(true));
        leaving_->appointments().trim(now < leave_at_ ? lacking : 0);
    }
    write_sends(now);
    if (leaving_ && leaving_->appointments().empty() && under_way_ != &*leaving_) leaving_.reset();
}

void Backbone::move_to(Instant now, Neighbour* parent) {
    if (!link_ && parent == nullptr) return;
    under_way_ = nullptr;
    leaving_.reset();
    Neighbour* old = this->parent();
    if (old != nullptr) old->parent_until = Instant::min();
    if (old != nullptr && choice_.is_sound(*old) && !link_->appointments().empty()) {
        leaving_.emplace(*link_);
        leaving_->stop_asking();
        leave_at_ = now + longest_leaving;
    } else if (old != nullptr && errands_.size() < errands_.capacity()) {
        errands_.push_back({old->address, old->channel, {.demand = Demand{}}, 4});
    }
    link_.reset();
    hop_ = first_hop;
    if (parent != nullptr)
        link_.emplace(now, topology_.address(), *parent, topology_.listening().front(), band_, calendar_, random_);
    write_sends(now);
}

Backbone::Next Backbone::next_turn(Instant now, bool has_messages) {
    Next first;
    if (calendar_.page(0).sends == 0) return first;
    const auto position = static_cast<std::int64_t>(std::ceil(calendar_.clock().position(now) + 0.4));
    for (std::optional<ParentLink>* link : {&link_, &leaving_}) {
        if (!*link) continue;
        const auto turn = (*link)->appointments().next(position, calendar_.page(0).receives,
                                                       !has_messages && !(*link)->has_errand_for_appointment(now));
        if (turn && (first.link == nullptr || turn->position < first.turn.position)) first = {&**link, *turn};
    }
    return first;
}

Neighbour* Backbone::due_departure(Instant now, bool has_messages) {
    departing_ = next_turn(now, has_messages);
    if (departing_.link == nullptr) return nullptr;
    if (now < calendar_.clock().instant(static_cast<double>(departing_.turn.position)) - lead()) return nullptr;
    Neighbour* to = departing_.link->find(topology_.neighbours());
    if (to == nullptr) {
        departing_.link->appointments().clear();
        write_sends(now);
    }
    return to;
}

Backbone::Departure Backbone::take_departure(Instant now, bool can_wait) {
    Appointments& appointments = departing_.link->appointments();
    Appointments::Turn& turn = departing_.turn;
    appointments.aim(now, turn, can_wait, scarce_);
    return {{calendar_.clock().instant(turn.begins()), turn.aim.channel, appointments.margin_db(now, turn.aim.channel)},
            turn.body_bytes};
}

void Backbone::fill(Instant now, const Neighbour& to, bool appointed, bool backlog, Packet& packet) {
    under_way_ = appointed ? departing_.link : link_ && link_->is(to) ? &*link_ : nullptr;
    if (under_way_ == nullptr) return;
    const Upkeep upkeep = under_way_->fill(now, appointed ? std::optional(departing_.turn) : std::nullopt, backlog);
    if (upkeep != Upkeep{}) packet.upkeep = upkeep;
}

Instant Backbone::errand_due() const {
    return !errands_.empty() ? Instant::min() : link_ ? link_->errand_due() : never;
}

Neighbour* Backbone::take_errand(Instant now, Packet& packet) {
    if (!errands_.empty()) {
        packet.upkeep = errands_.front().upkeep;
        Neighbour* to = topology_.neighbours().find(errands_.front().to, errands_.front().channel);
        on_errand_ = to != nullptr;
        if (!on_errand_) errands_.erase(errands_.begin());
        return to;
    }
    Neighbour* to = parent();
    if (to == nullptr) {
        move_to(now, nullptr);
        return nullptr;
    }
    fill(now, *to, false, false, packet);
    if (!packet.upkeep) packet.upkeep.emplace();
    return to;
}

BackbonePlace Backbone::place(Instant now) {
    BackbonePlace place{.parent = parent(), .price = prices_.light, .cycle = calendar_.clock().cycle(), .delay = hop_};
    if (place.parent == nullptr) return place;
    const Appointments& held = link_->appointments();
    place.grows =
        short_since_ <= now && now < short_since_ + (is_last_hop() ? longest_last_hop_growth : longest_growth);
    place.wait = wait_for_departure(held.size(), place.cycle);
    place.beyond =
        delay_of(*place.parent) + (held.empty() ? wait_for_departure(place.parent->prospect.departures, place.cycle)
                                                : Moments{held.wait() * to_ms(calendar_.clock().tick()), 0});
    place.delay = hop_ + place.beyond;
    if (const Next next = next_turn(now, true); next.link != nullptr) {
        place.departure = calendar_.clock().instant(static_cast<double>(next.turn.position));
        const Appointments& appointments = next.link->appointments();
        place.capacity_bits = static_cast<std::size_t>(
            static_cast<double>(std::max(appointments.capacity_bits(), link_->appointments().capacity_bits())) /
            hop_size_);
        place.carries =
            std::max(appointments.carried(message_bits_), held.carried(message_bits_)) / to_ms(place.cycle) +
            spilt_.at(now);
        place.largest_bits = appointments.largest_bits();
        place.next_body_bits = byte_bits * next.turn.body_bytes;
        place.booked_out = scarce_ && place.parent->link.free_chance() < booked_out_chance;
        place.failing = appointments.failures() >= (place.booked_out ? booked_out_failures : failures_to_contend);
    }
    return place;
}

void Backbone::set_advert(const Advert& advert, bool bare, bool urgent, bool with_pulse) {
    advert_ = advert;
    bare_ = bare;
    urgent_ = urgent;
    with_pulse_ = with_pulse;
    ++advert_number_;
}

Instant Backbone::load_ack(Instant now, std::size_t radio) {
    using enum ChildLinks::Wanted::Form;
    const ChildLinks::Wanted wanted = children_[radio].wanted(now, lead());
    auto form = wanted.form;
    if (form == any && !with_pulse_) form = prospect;
    if (wanted.form == any && bare_) form = bare;
    if (form == bare && urgent_) form = any;
    const std::optional<Objection> objection =
        objections_ != nullptr ? objections_->load(now, radio, wanted.child) : std::nullopt;
    // What was asked for comes first, and a share of the rest tells that the gateway lives.
    const bool has_room = !objection && !urgent_ && (wanted.form == any ? !with_pulse_ : wanted.form == bare);
    const std::optional<ChildGrant> grant = grants_->load(now, radio, has_room, wanted.child);
    if (objection || grant) form = any;
    const Loaded loaded{form, form == answer ? wanted.answer.ticket : std::uint16_t{},
                        form == bare ? 0 : advert_number_, objection, grant};
    if (std::exchange(loaded_[radio], loaded) == loaded) return wanted.until;
    Ack ack{.advert = advert_, .objection = objection, .grant = grant};
    if (form == answer) ack.answer = wanted.answer;
    if (form == prospect) {
        const double own = std::popcount(calendar_.page(radio).sends);
        ack.prospect = {
            .cycle = calendar_.clock().name(),
            .departures = static_cast<std::uint8_t>(std::min<std::size_t>(link_ ? link_->appointments().size() : 0, 3)),
            .busy = calendar_.usually_busy(radio),
            .heavy_price = static_cast<float>(prices_.heavy),
            .utilisation =
                utilisations_[radio] +
                static_cast<float>((topology_.is_root() ? own : ticks_taken(load_, is_last_hop())) / ticks_per_cycle),
            .reserve = static_cast<float>(reserve_),
            .deviation_ms = static_cast<float>(std::sqrt(place(now).delay.variance))};
    }
    radios_.load_ack(radio, form == bare ? AckBody() : guard_.make_ack(now, ack));
    return wanted.until;
}

Instant Backbone::give_orders(Instant now, bool has_messages) {
    Instant wakeup = choice_.due();
    for (std::size_t radio = 0; radio < children_.size(); ++radio) {
        wakeup = std::min({wakeup, load_ack(now, radio),
                           children_[radio].bookings().order_windows(now, lead(), radios_.radio(radio))});
    }
    if (const Next next = next_turn(now, has_messages); next.link != nullptr) {
        const Instant due = calendar_.clock().instant(static_cast<double>(next.turn.position)) - lead();
        // If that has passed, the radio is busy, and its answer is the next event.
        if (due > now) wakeup = std::min(wakeup, due);
    }
    return wakeup;
}

}  // namespace punctual::mesh::old
