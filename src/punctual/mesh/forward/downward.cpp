#include "punctual/mesh/forward/downward.hpp"

#include <boost/container/small_vector.hpp>

#include "punctual/mesh/forward/ways_up.hpp"

namespace punctual::mesh {
namespace {

/// A retry costs a command about this part of a cycle.
constexpr int command_steps_per_cycle = 8;
/// Of a hop that has sent no news yet.
constexpr int usual_windows = 8;
constexpr float usual_command_success = 0.97F;
/// A link that is worse is about to be left.
constexpr double least_usual_success = 0.25;
constexpr std::size_t usual_body_bytes = 22;
constexpr Duration downward_news_life = 20s;
constexpr Duration unused_news_life = 4s;
/// A way's whole delay is kept apart for so long after the last sample that made it differ.
constexpr Duration whole_delay_memory = 4s;
/// A closed way is tried again after this time.
constexpr Duration closed_way_life = 1s;
/// A link that fails more than this is to blame for a bound that does not fit.
constexpr double weak_chance = 0.8;
/// A relay whose acknowledgement was lost misses the next tries, since it is passing the command on. To leave it sooner
/// would send many copies down slow detours.
constexpr int failures_to_leave = 2 * failures_to_break;
/// Beside each one's slot: the wait for a window, and retries. Traces showed relays deaf for 4.2 ms a short command.
constexpr int ticks_to_pass_on = 20;
/// More commands than this share frames on their way on.
constexpr int most_frames_onward = 3;
/// What a command that goes at once takes for a hop, with the wait for a window. With less time it has little hope.
constexpr double usual_slots_for_a_hop = 1.5;
/// After a try on a broken link. With none, dead valves cost a sound one behind the same relays its promise.
constexpr int spare_pause_cycles = 2;
/// On each link. With 60 a second, its relays were deaf so often that sound flows got marked.
constexpr double most_borrowers_per_ms = 0.012;

/// From a try that fails to the next, on average.
Duration retry_gap(const Link& link, const Timing& timing, std::size_t body_bytes) {
    const Duration gap = timing.cycle() / std::max<int>(static_cast<int>(link.windows.size()), 1);
    return (timing.slot_ticks(body_bytes) * timing.tick / gap + 1) * gap;
}

/// For the link's next window, from any moment.
Duration mean_wait(const Link& link, const Timing& timing) {
    int squares = 0;
    for (const FarWindow& window : link.windows) {
        int gap = cycle_ticks;
        for (const FarWindow& next : link.windows)
            gap = std::min(gap, (next.start - window.start + cycle_ticks - 1) % cycle_ticks + 1);
        squares += gap * gap;
    }
    return squares * timing.tick / (2 * cycle_ticks);
}

/// A link that has only just broken is likely to mend.
bool is_dead(Instant now, const LinkState& link, const Timing& timing) {
    return link.failures() >= failures_to_leave && link.failing_since() < now - cycles_before_search * timing.cycle();
}

/// Commands try a link that they have left when its probe is due, since a busy sender has no time for probes.
bool is_shunned(Instant now, const LinkState& link) {
    return link.failures() >= failures_to_leave && now < link.retry_at();
}

/// Whether the command is forwarded by its bound. Any other always goes last.
bool goes_by_bound(const Message& command) { return !command.is_spare() && command.tenure != Tenure::heavy_newcomer; }

}  // namespace

Downward::Downward(const SlotClock& clock, const HopGuard& guard, Queue& queue, Random& random,
                   const Fitted::Downward& fitted)
    : clock_(clock),
      guard_(guard),
      queue_(queue),
      random_(random),
      fitted_(fitted),
      step_(clock.timing.cycle() / command_steps_per_cycle) {
    const Timing& timing = clock.timing;
    const Duration gap = timing.cycle() / usual_windows;
    usual_slot_ = timing.slot_ticks(usual_body_bytes) * timing.tick;
    usual_hop_ = DelayMeter({usual_slot_ + gap / 2, gap, usual_command_success}, step_).chances({});
}

void Downward::set_plan(const NodePlan& plan, std::span<LinkState> links) {
    const Timing& timing = clock_.timing;
    for (LinkState& link : links) {
        if (!link.goes_down()) continue;
        link.carries_commands = link.needs_clock = false;
        float success = 0;
        for (const FarWindow& window : link.plan.windows) success = std::max(success, window.channel.success);
        const Duration gap = retry_gap(link.plan, timing, usual_body_bytes);
        const Duration crossing = timing.frame_time(usual_body_bytes);
        link.set_planned_hop({crossing + mean_wait(link.plan, timing), gap, success}, step_);
        link.hurried.set_plan({crossing, gap, success}, step_);
    }
    spare_pauses_.clear();
    // The old routes' links are gone, and only their news is kept.
    const std::vector<Route> before = std::exchange(routes_, {});
    routes_.reserve(plan.routes.size());
    for (const CommandRoute& planned : plan.routes) {
        Route route{.flow = planned.flow};
        const auto old = std::ranges::lower_bound(before, planned.flow, {}, &Route::flow);
        const auto add = [&](CommandRoute::Way way) {
            const auto link = std::ranges::find_if(
                links, [&](const LinkState& to) { return to.goes_down() && to.plan.neighbour == way.next; });
            if (link == links.end()) return;
            link->needs_clock = true;
            link->carries_commands |= route.ways.empty();
            Way& added = route.ways.emplace_back(Way{&*link, way.next, way.hops});
            if (old == before.end() || old->flow != planned.flow) return;
            for (const Way& was : old->ways) {
                if (was.next == way.next && was.hops == way.hops)
                    added = {
                        .link = &*link, .next = way.next, .hops = way.hops, .news = was.news, .news_at = was.news_at};
            }
        };
        add(planned.way);
        if (planned.detour) add(*planned.detour);
        routes_.push_back(route);
    }
    std::ranges::sort(routes_, {}, &Route::flow);
}

const Downward::Route* Downward::find(FlowId flow) const {
    const auto found = std::ranges::lower_bound(routes_, flow, {}, &Route::flow);
    return found != routes_.end() && found->flow == flow ? &*found : nullptr;
}

Downward::Route* Downward::find(FlowId flow) {
    const Route* found = std::as_const(*this).find(flow);
    return found != nullptr ? &routes_[found - routes_.data()] : nullptr;
}

bool Downward::works(Instant now, const Way& way) const {
    return !is_shunned(now, *way.link) && !(way.news.closed && now < way.news_at + closed_way_life) &&
           guard_.clock_doubt(now, way.next);
}

const Downward::Way* Downward::present(Instant now, const Route& route) const {
    const Way* least_bad = nullptr;
    for (const Way& way : route.ways) {
        if (works(now, way)) return &way;
        if (guard_.clock_doubt(now, way.next) &&
            (least_bad == nullptr || way.link->failures() < least_bad->link->failures()))
            least_bad = &way;
    }
    return least_bad;
}

LinkState* Downward::present_link(Instant now, FlowId flow) const {
    const Route* route = find(flow);
    const Way* way = route != nullptr ? present(now, *route) : nullptr;
    return way != nullptr ? way->link : nullptr;
}

Duration Downward::waste_of(Instant now, FlowId flow) const {
    const Route* route = find(flow);
    const Way* way = route != nullptr ? present(now, *route) : nullptr;
    if (way == nullptr) return {};
    // Later hops share the first one's air, and so are taken to fail as often.
    const double failures = 1 / std::max<double>(way->link->usual_success(), least_usual_success) - 1;
    return scaled(usual_slot_, way->hops * failures / static_cast<double>(clock_.channels));
}

Duration Downward::queues_beyond(Instant now, const Way& way) const {
    return way.news.queued > 0 ? Backlog{way.news.queued * usual_slot_}.after(now - way.news_at).wait : 0us;
}

bool Downward::has_news(Instant now, const Way& way, Instant news_at) {
    // Bad news keeps commands from a way, and with them all better news.
    return now < news_at + (way.sent_at + unused_news_life < now ? unused_news_life : downward_news_life);
}

DelayCurve Downward::usual_path(int hops) const {
    DelayCurve path;
    for (int hop = 0; hop < hops; ++hop) path = CurveSum(usual_hop_, path).curve();
    return path;
}

DelayCurve Downward::beyond(Instant now, const Way& way) const {
    const DelayCurve rest = has_news(now, way, way.news_at) ? way.news.delay : usual_path(way.hops - 1);
    return rest.later_by(hop_toll(now, guard_, *way.link));
}

CurveSum Downward::delay(Instant now, const Way& way, std::uint8_t priority) const {
    return {way.link->meter_for(priority).chances(now), beyond(now, way)};
}

std::optional<Duration> Downward::bound_of(const CurveSum& path, double q) const {
    return fitted_.chebyshev > 0 ? path.chebyshev_bound(q) : path.bound(q);
}

Duration Downward::hurried_bound(Instant now, const Way& way, const Message& command) const {
    if (now >= way.bound_at + DelayMeter::tick || way.news_at > way.bound_at || way.q_class != command.q_class) {
        const CurveSum path(way.link->hurried.chances(now), beyond(now, way));
        way.bound = bound_of(path, q_classes.at(command.q_class)).value_or(ClassBounds::none);
        way.bound_at = now;
        way.q_class = command.q_class;
    }
    return way.bound;
}

std::optional<CurveSum> Downward::whole_delay(Instant now, FlowId flow, const Way& way, std::uint8_t priority) const {
    const auto own = whole_meters_.find({way.next, way.link->is_lesser(priority)});
    const auto far = whole_news_.find({flow, way.next});
    const bool differs_here = own != whole_meters_.end() && now < own->second.until;
    const bool differs_beyond = far != whole_news_.end() && has_news(now, way, far->second.at) &&
                                way.news_at < far->second.at + whole_delay_memory;
    if (!differs_here && !differs_beyond) return std::nullopt;
    return CurveSum((differs_here ? own->second.meter : way.link->meter_for(priority)).chances(now),
                    differs_beyond ? far->second.delay.later_by(hop_toll(now, guard_, *way.link)) : beyond(now, way));
}

Instant Downward::soonest(const LinkState& link, const Queued& item, Instant from) const {
    Instant first = never;
    for (std::size_t index = 0; index < link.windows.size(); ++index) {
        const LinkState::WindowState& window = link.windows[index];
        if (Slot{.body_bytes = window.most_bytes}.holds(item.bits))
            first = std::min(first, clock_.next(link.plan.windows[index].start, from).first_bit);
    }
    return first;
}

Heading Downward::heading(Instant now, const Queued& item, Instant from) const {
    const Message& message = item.message;
    const Route* route = find(message.flow);
    if (route == nullptr) return {};
    for (const Way& way : route->ways) {
        if (!goes_by_bound(message) || !works(now, way)) continue;
        const Instant latest = message.expires - hurried_bound(now, way, message) - queues_beyond(now, way);
        if (latest >= from + clock_.timing.cycle() || latest >= soonest(*way.link, item, from))
            return {way.link, latest};
    }
    const Way* way = present(now, *route);
    if (way == nullptr) return {};
    const Timing& timing = clock_.timing;
    const std::size_t bytes = bytes_for(data_overhead_bits + item.bits);
    const Duration hop = timing.slot_ticks(bytes) * timing.tick;
    const Duration left = message.expires - from;
    // Even with no wait and no failure it would be late, so it would only take the others' air.
    if (left < (way->hops - 1) * hop + timing.frame_time(bytes)) return {};
    return {.link = way->link,
            .has_hope = goes_by_bound(message) && left >= scaled(way->hops * hop, usual_slots_for_a_hop)};
}

Few<Slot, most_radios> Downward::choose(Instant now, RadiosFree free, IdleAppointments& idle) {
    const Instant from = std::ranges::min(free);
    if (from == never) return {};
    boost::container::small_vector<WaitingCommand, 16> commands;
    for (Queued& item : queue_.items()) {
        if (!item.waits(Direction::down)) continue;
        const Heading to = heading(now, item, from);
        if (to.fits() && !item.has_fitted())
            idle.on_promised_command(now, item.message, (to.latest - now) / clock_.timing.cycle());
        if (to.fits()) item.fitted = to.link->plan.neighbour;
        if (!to.fits() && !item.message.is_spare()) queue_.count_unfit(item);
        if (to.link == nullptr) continue;
        if (!to.fits()) end_wait(*to.link, item, now);
        // Commands for a dead valve would take the air of all the others.
        const Instant opens = is_dead(now, *to.link, clock_.timing) ? to.link->retry_at() : now;
        const bool borrows = !to.fits() && has_turn_to_borrow(now, *to.link, item) && !to.link->is_broken() &&
                             idle.lend(now, item.message.priority);
        if (!to.fits() && item.has_turn_to_borrow && !borrows) continue;
        commands.push_back(
            {to, &item, item.message.is_spare() ? std::max(opens, open_to_spare(*to.link)) : opens, borrows});
    }
    return choose_command_slots(now, {commands.data(), commands.size()}, free, clock_, fitted_, random_);
}

/// Lots are drawn as commands come, since those that had waited for a turn would be late further on.
bool Downward::has_turn_to_borrow(Instant now, LinkState& link, Queued& item) {
    const auto is_clear = [&](const auto& window) { return Slot{.body_bytes = window.clear_bytes}.holds(item.bits); };
    if (std::ranges::any_of(link.windows, is_clear)) return false;
    if (!item.has_turn_to_borrow) {
        // A gateway has put a marked valve's commands one priority down.
        const bool is_vital = item.message.priority <= 1;
        FadingRate& equals = is_vital ? link.vital_borrowers : link.borrowers;
        equals.add(now, 1);
        const double left = most_borrowers_per_ms - (is_vital ? 0 : link.vital_borrowers.at(now));
        item.has_turn_to_borrow = random_.uniform() * equals.at(now) < left;
    }
    return *item.has_turn_to_borrow;
}

Instant Downward::latest_start(Instant now) const {
    Instant latest = never;
    for (const Queued& item : queue_.items()) {
        if (!item.waits(Direction::down)) continue;
        if (const Heading to = heading(now, item, now); to.fits()) latest = std::min(latest, to.latest);
    }
    return latest;
}

void Downward::pack(Instant now, const Slot& slot, Packer& packer, ParcelQueue& parcels, const HopWatch& watch) {
    enum class Tier : std::uint8_t { fitting, unfit, spare };
    boost::container::small_vector<std::tuple<Tier, std::uint8_t, Instant, Queued*>, 16> order;
    for (Queued& item : queue_.items()) {
        if (!item.waits(Direction::down) || item.message.expires < slot.first_bit) continue;
        const Heading to = heading(now, item, slot.first_bit);
        if (to.link != slot.link || (item.message.is_spare() && slot.first_bit < open_to_spare(*to.link))) continue;
        const Tier tier = item.message.is_spare()       ? Tier::spare
                          : to.latest >= slot.first_bit ? Tier::fitting
                                                        : Tier::unfit;
        if (tier == Tier::unfit) queue_.count_unfit(item);
        order.emplace_back(tier, class_of(item.rank), to.latest, &item);
    }
    std::ranges::sort(order);
    bool has_parcels = false;
    for (const auto& [tier, priority, latest, item] : order) {
        if (tier != Tier::fitting && !std::exchange(has_parcels, true)) {
            parcels.pack(slot, packer);
            if (!slot.borrows) packer.limit(slot.link->windows[slot.index].clear_bytes);
        }
        // Those without a turn would only keep the next relays from listening.
        if (slot.borrows && tier != Tier::fitting && !item->has_turn_to_borrow.value_or(false)) continue;
        Message message = item->message;
        watch.stamp(now, message);
        if (!packer.may_hold(item->bits) || !packer.add(message)) continue;
        end_wait(*slot.link, *item, slot.first_bit);
        item->radio = slot.radio;
        item->tries = std::min<std::uint8_t>(item->tries, UINT8_MAX - 1) + 1;
    }
    if (!has_parcels) parcels.pack(slot, packer);
}

/// A command lets windows pass only while its bound fits all the same, so such a wait is no part of the bound. Waits
/// behind other commands are in `queues_beyond`.
void Downward::end_wait(const LinkState& link, Queued& item, Instant until) const {
    if (item.planned_arrival == never) item.planned_arrival = std::min(soonest(link, item, item.arrived), until);
}

void Downward::note_priority(const Message& command) {
    if (Route* route = find(command.flow)) route->priority = command.priority;
}

DelayMeter* Downward::whole_meter(Instant now, LinkState& link, std::uint8_t priority, bool differs) {
    const std::pair key(link.plan.neighbour, link.is_lesser(priority));
    std::erase_if(whole_meters_, [&](const auto& kept) { return now >= kept.second.until; });
    if (differs)
        whole_meters_.try_emplace(key, WholeMeter{link.meter_for(priority)}).first->second.until =
            now + whole_delay_memory;
    const auto kept = whole_meters_.find(key);
    return kept != whole_meters_.end() ? &kept->second.meter : nullptr;
}

void Downward::measure(Instant now, LinkState& link, const Queued& item, std::optional<Instant> last_try,
                       float weight) {
    note_priority(item.message);
    if (!goes_by_bound(item.message) || weight <= 0) return;
    const std::uint8_t priority = item.message.priority;
    link.best_priority = std::min(link.best_priority, priority);
    const Duration gap = retry_gap(link.plan, clock_.timing, bytes_for(data_overhead_bits + item.bits));
    // One that has expired would have needed another try at least.
    Duration tries = (last_try ? now - *last_try : gap) + std::max(item.tries - 1, 0) * gap;
    // A try that never began, as when this node was still acknowledging, costs less than one that failed.
    if (last_try) tries = std::min(tries, now - std::min(item.planned_arrival, *last_try));
    const Duration served = std::min(item.planned_arrival, now) - item.arrived + tries;
    const bool went_last = item.unfit || !item.has_fitted();
    const Duration whole = went_last ? now - item.arrived + (last_try ? 0us : clock_.timing.cycle()) : served;
    const bool differs = whole > served + usual_slot_ || (went_last && !last_try);
    // One that a gateway's bound never fitted says nothing that the bound does not.
    const bool counts = item.has_fitted() || item.from != broadcast;
    if (DelayMeter* meter = counts ? whole_meter(now, link, priority, differs) : nullptr)
        meter->add(now, whole, weight);
    if (!item.has_fitted()) return;
    link.meter_for(priority).add(now, served, weight);
    if (item.tries > 0) link.hurried.add(now, tries, weight);
}

void Downward::on_try(Instant now, const Slot& slot, bool delivered) {
    LinkState& link = *slot.link;
    for (Queued& item : queue_.items()) {
        if (item.radio != slot.radio || item.deliveries > 0) continue;
        // A relay that has taken a command is deaf while it passes it on, so retries would overstate the link's loss.
        if (item.tries == 1) link.unanswered.on_try(slot.first_bit, delivered);
        const float arrived = item.unmeasured * (delivered ? 1 : link.unanswered.chance_arrived(link.news.repeats));
        item.unmeasured -= arrived;
        measure(now, link, item, slot.first_bit, arrived);
    }
    if (!delivered) {
        if (link.is_broken()) spare_pauses_[link.plan.neighbour] = now + spare_pause_cycles * clock_.timing.cycle();
        return;
    }
    const Timing& timing = clock_.timing;
    link.busy_until = now;
    int to_pass_on = 0;
    for (const Queued& item : queue_.items()) {
        if (item.radio != slot.radio || item.deliveries > 0) continue;
        Route* route = find(item.message.flow);
        for (Way& way : route != nullptr ? std::span(route->ways.data(), route->ways.size()) : std::span<Way>()) {
            if (way.link == &link) way.sent_at = now;
        }
        const auto goes_on = [&](const Way& way) { return way.link == &link && way.hops > 1; };
        if (route != nullptr && std::ranges::any_of(route->ways, goes_on) && ++to_pass_on <= most_frames_onward)
            link.busy_until +=
                (timing.slot_ticks(bytes_for(data_overhead_bits + item.bits)) + ticks_to_pass_on) * timing.tick;
    }
}

Instant Downward::open_to_spare(const LinkState& link) const {
    const auto pause = spare_pauses_.find(link.plan.neighbour);
    return pause != spare_pauses_.end() ? pause->second : Instant::min();
}

void Downward::on_queued(Instant now, FlowId flow) {
    if (Route* route = find(flow)) route->used_at = now;
}

void Downward::on_loss(Instant now, const Queued& item, DropReason reason) {
    LinkState* link = present_link(now, item.message.flow);
    if (link == nullptr || !goes_by_bound(item.message)) return;
    if (reason != DropReason::queue_full) return measure(now, *link, item, std::nullopt, item.unmeasured);
    note_priority(item.message);
    if (DelayMeter* meter = whole_meter(now, *link, item.message.priority, !item.has_fitted())) meter->add_drop(now);
    if (item.has_fitted()) link->meter_for(item.message.priority).add_drop(now);
}

void Downward::on_news(Instant now, LinkState& link, const WayDownNews& news) {
    link.news.repeats = news.repeats;
    Route* route = find(news.flow);
    if (route == nullptr) return;
    std::erase_if(whole_news_, [&](const auto& kept) { return now >= kept.second.at + downward_news_life; });
    if (news.is_whole) {
        whole_news_[{news.flow, link.plan.neighbour}] = {news.delay, now};
        return;
    }
    for (Way& way : route->ways) {
        if (way.link != &link) continue;
        way.news = news;
        way.news_at = now;
    }
}

std::optional<WayDownNews> Downward::next_news(Instant now) {
    const Route* next = nullptr;
    for (const Route& route : routes_) {
        if (now < route.used_at + downward_news_life && (next == nullptr || route.told_at < next->told_at))
            next = &route;
    }
    loaded_ = next != nullptr ? std::optional(news_of(now, *next)) : std::nullopt;
    return loaded_;
}

void Downward::on_news_told(Instant now) {
    if (!loaded_) return;
    if (Route* route = find(loaded_->flow)) {
        route->told_at = now;
        route->told_whole = loaded_->is_whole;
    }
}

WayDownNews Downward::news_of(Instant now, const Route& route) const {
    const Way* way = present(now, route);
    if (way == nullptr) return {.flow = route.flow, .closed = true};
    const bool closed = is_dead(now, *way->link, clock_.timing);
    if (const auto whole = whole_delay(now, route.flow, *way, route.priority); whole && !closed && !route.told_whole)
        return {.flow = route.flow, .delay = whole->curve(), .is_whole = true};
    const auto waiting = std::ranges::count_if(queue_.items(), [&](const Queued& item) {
        return item.waits(Direction::down) && item.has_fitted() && !item.unfit &&
               item.message.priority <= route.priority;
    });
    const auto queued = std::min<std::ptrdiff_t>(waiting + (queues_beyond(now, *way) + usual_slot_ / 2) / usual_slot_,
                                                 WayDownNews::most_queued);
    return {route.flow, delay(now, *way, route.priority).curve(), closed, static_cast<std::uint8_t>(queued)};
}

std::optional<Downward::Assessment> Downward::assess(Instant now, const FlowSpec& flow) const {
    const Route* route = find(flow.id);
    const Way* way = route != nullptr ? present(now, *route) : nullptr;
    if (way == nullptr) return std::nullopt;
    LinkState& link = *way->link;
    const auto ahead = std::ranges::count_if(queue_.items(), [&](const Queued& item) {
        return item.waits(Direction::down) && !item.message.is_spare() && item.message.priority <= flow.priority &&
               present_link(now, item.message.flow) == &link;
    });
    const Duration wait = ahead * (clock_.timing.frame_time(usual_body_bytes) - clock_.timing.frame_time(0));
    const std::optional<CurveSum> whole = whole_delay(now, flow.id, *way, flow.priority);
    const CurveSum path = whole ? *whole : delay(now, *way, flow.priority);
    const auto behind_queues = [&](const std::optional<Duration>& bound) {
        return bound ? std::optional(*bound + wait + queues_beyond(now, *way)) : bound;
    };
    Assessment result{{.bound = behind_queues(bound_of(path, flow.q)),
                       .chebyshev_bound = behind_queues(path.chebyshev_bound(flow.q)),
                       .hops = way->hops,
                       .via = way->next},
                      !works(now, *way) || link.failures() >= failures_to_leave};
    const auto fits = [&](const std::optional<Duration>& bound) { return bound && *bound <= flow.deadline; };
    if (fits(behind_queues(bound_of(path, verdict_q(flow.q, flow.period))))) return result;
    double chance = 0;
    for (std::size_t index = 0; index < link.windows.size(); ++index)
        chance = std::max(chance, link.window_chance(now, index));
    result.path.verdict = !fits(CurveSum(usual_hop_, usual_path(way->hops - 1)).bound(flow.q)) ? Verdict::path_too_slow
                          : chance < weak_chance                                               ? Verdict::weak_link
                                                                                               : Verdict::busy_relay;
    return result;
}

}  // namespace punctual::mesh
