#include "punctual/controller/controller_logic.hpp"

#include <fmt/format.h>

#include <span>
#include <stdexcept>

#include "punctual/core/directory_sense.hpp"
#include "punctual/core/lineage.hpp"
#include "punctual/core/membership.hpp"
#include "punctual/wire/list_rules.hpp"

namespace punctual {
namespace {

// A gateway that was away for this long needs some seconds to take its cell over. Valves are pardoned only then, since
// they would spend the rest of their small budgets on their old paths.
constexpr Duration long_absence = 60s;
// `relapsing` counts marks from 10 s after a change.
constexpr Duration time_to_take_a_cell = 9s;
// A listener may answer each notice with a call that makes another, as a retry does. After so many rounds of that, the
// rest wait, so that the driver reads its links, and a simulator's time moves on.
constexpr int rounds_at_once = 4;
constexpr Duration rest_between_rounds = 1ms;
// After a listener has taken this long, it is worth looking through all the notices that wait.
constexpr Duration blocking = 1ms;
// So many gateways are sent each of a keeper's statuses, since each passes them on to all observers.
constexpr int status_copies = 2;
// After a break, the gateways' answers come one after another.
constexpr Duration all_answer_within = 1s;
// With the age of the last answer before it, a pause this long can outlast the gateways' lease.
constexpr Duration long_stall = 1s;

void keep_old_pair(control::Flow& flow, FlowSpec& wanted, Instruments& instruments, std::string obstacle) {
    if (obstacle.empty()) return;
    wanted.deadline = flow.spec().deadline;
    wanted.q = flow.spec().q;
    // A watchdog that was shortened with the deadline would trip on commands that are on time.
    for (Instrument& instrument : instruments.listed) {
        if (instrument.flow == wanted.id && instrument.watchdog > 0us)
            instrument.watchdog = std::max(instrument.watchdog, wanted.period + wanted.deadline);
    }
    flow.set_change_refused(std::move(obstacle));
}

std::vector<std::uint32_t> hardware_by_address(const Directory& lists) {
    std::vector<std::uint32_t> hardware;
    for (const DeviceEntry& device : lists.devices) {
        hardware.resize(std::max<std::size_t>(hardware.size(), number(device.address) + 1));
        hardware[number(device.address)] = device.hardware;
    }
    return hardware;
}

/// All that the lists say of each flow, with its device's key.
auto rows_of(const Directory& lists) {
    const std::map<FlowId, PayloadFormat> formats = formats_of(lists);
    const std::vector<std::uint32_t> hardware = hardware_by_address(lists);
    std::map<FlowId, std::tuple<FlowEntry, PayloadFormat, std::uint32_t>> rows;
    for (const FlowEntry& flow : lists.flows)
        rows.try_emplace(flow.spec.id, flow, formats.at(flow.spec.id), hardware.at(number(flow.spec.device)));
    return rows;
}

/// The flow, or null if the gateway has missed the replacement of its device, and so speaks of the old transmitter.
template <class Flow>
Flow* unless_replaced(Flow* flow, const control::GatewayLink& gateway, const control::Roster& roster) {
    if (flow == nullptr) return nullptr;
    const Address device = flow->spec().device;
    const bool is_behind =
        number(device) < gateway.hardware.size() && gateway.hardware[number(device)] < roster.hardware(device);
    return is_behind ? nullptr : flow;
}

}  // namespace

using control::GatewayLink;

Controller::Logic::Logic(Instant now, const ControllerConfig& config, const Directory& first_directory, Wire& wire,
                         DropSink& drops)
    : around{.config = config,
             .drops = drops,
             .gateways = control::GatewayLinks(wire, config.role != ControllerRole::observer),
             .now = now,
             .started = now,
             .day_offset = config.time_of_day.time_since_epoch() - now.time_since_epoch()},
      directory(first_directory),
      flows(around),
      history(around.gateways, directory),
      next_beat_(now + beat_period) {
    list_deferred_flows();
    flows.set_directory(directory);
    around.gateway_states.set_directory(now, directory);
    if (config.mirror && around.observer()) mirror_.emplace(now);
}

void Controller::Logic::move_clock(Instant now) {
    around.thawing = now - around.now > control::notice;
    around.now = std::max(around.now, now);
    if (next_gateway_review_ <= around.now) review_gateways();
    flows.review_due();
    around.thawing = false;
}

void Controller::Logic::advance(Instant now) {
    if (now - ran_at_ > long_stall) {
        around.stall = now - ran_at_;
        around.stall_ended = now;
    }
    move_clock(now);
    ran_at_ = around.now;
    if (next_beat_ <= around.now) beat();
    if (std::exchange(reviewed_takeover_, around.took_over) != around.took_over) flows.review_all();
    if (checkpoints.due() <= around.now) checkpoints.send();
    // After the checkpoints, so that whoever takes a valve that is let go here has its last one.
    around.owners.flush(around.gateways);
}

Instant Controller::Logic::next_wakeup() const {
    if (!being_told_.empty() || !answers_.empty() || around.owners.has_news() || reviewed_takeover_ != around.took_over)
        return around.now;
    const Instant next_round = around.notices.empty() ? never : std::max(around.now, rest_until_);
    return std::min({next_round, next_beat_, next_gateway_review_, flows.next_review(), checkpoints.due()});
}

void Controller::Logic::on_link_up(LinkId link, Address gateway) {
    around.gateways.add(around.now, link, gateway, {around.config.instance, around.config.name, around.observer()});
    around.grants.on_link_up(around.gateways, link);
    around.owners.on_link_up(around.gateways, link);
}

void Controller::Logic::on_link_down(Instant now, LinkId link) {
    const bool seemed_stopped = around.may_seem_stopped();
    const GatewayLink* gone = around.gateways.find(link);
    const bool may_have_commands = gone != nullptr && gone->parting;
    around.gateways.on_link_down(now, link);
    advance(now);
    reader_.ask_again();
    if (may_have_commands || around.may_seem_stopped() != seemed_stopped) flows.review_all();
}

void Controller::Logic::on_message(LinkId link, ByteView bytes) {
    GatewayLink* from = around.gateways.find(link);
    if (from == nullptr) return;
    if (const auto message = decode_message<wire::ToController>(bytes)) {
        std::visit([&](const auto& alternative) { handle(*from, alternative); }, *message);
    } else if (why_undecoded<wire::ToController>(bytes) != Undecoded::later_message) {
        around.gateways.close(link);
    }
}

void Controller::Logic::handle(GatewayLink& from, const wire::Pulse& pulse) {
    const bool had_read = around.gateways.has_read_past();
    from.date = pulse.date;
    from.date_error = pulse.date_error;
    from.date_steps = pulse.date_steps;
    around.notes.follow(pulse.last_change);
    from.wants_statuses = pulse.wants_statuses;
    if (around.gateways.on_pulse(around.now, from, pulse)) flows.on_return();
    if (around.gateways.has_read_past() != had_read && around.gateway_trouble == Cause::none) {
        flows.save_all();
        flows.review_all();
    }
    // Clocks drift, and a second more or less is not worth a review.
    if (const Duration age = std::min<Duration>(pulse.running_for, 1h); age > around.now - around.cold_start + 1s) {
        around.cold_start = around.now - age;
        flows.review_all();
    }
    reader_.after_offers(from, [this, stopped = pulse.stopped](const GatewayLink& witness) {
        if (around.others.on_word(witness.gateway, stopped)) flows.review_all();
    });
    review_gateways();
}

void Controller::Logic::handle(GatewayLink& from, const wire::Evidence& evidence) {
    // Such a gateway may not know that it has left, and count disks that no history query reads.
    if (has_left(directory, from.gateway)) return;
    flows.prefetch(evidence.arrivals);
    for (const Arrival& arrival : evidence.arrivals) {
        if (control::Flow* found = unless_replaced(flows.find(arrival.flow), from, around.roster)) {
            around.outages.came_by(around.now, found->spec().device, from.gateway, arrival.sent_after);
            found->on_arrival(from.gateway, arrival);
            flows.review(*found);
        }
    }
    for (Proof proof : evidence.proofs) {
        // A warning has no date of its own, and stands from when it is taken.
        if (proof.sent_after < around.now - timing::notice) proof.weak_hop.reset();
        if (control::Flow* found = unless_replaced(flows.find(proof.flow), from, around.roster)) {
            // A gateway that is not ready carries no device, though it may overhear one. One that has just
            // woken has yet to say whether it is ready.
            if ((from.ready && from.is_pulsing(around.now)) || around.gateway_of(found->spec().device) == nullptr)
                around.outages.came_by(around.now, found->spec().device, from.gateway, proof.sent_after);
            if (proof.boot)
                around.roster.on_boot_report(around.now, found->spec().device, *proof.boot, proof.sent_after);
            found->on_proof(proof);
            flows.review(*found);
        }
    }
    from.has_heard_devices |= !evidence.proofs.empty() || !evidence.arrivals.empty();
    for (const wire::RouteDown& route : evidence.routes) {
        if (control::ValveFlow* found = unless_replaced(flows.find_valve(route.flow), from, around.roster)) {
            found->on_route(from.gateway, route);
            flows.review(*found);
        }
    }
}

void Controller::Logic::handle(GatewayLink& /*from*/, const wire::Claims& claims) {
    if (!around.observer()) last_words_.on_claims(around.now, claims);
    claims_.on_claims(claims);
    if (around.observer()) return;
    for (const wire::WrittenStatus& row : claims.written) {
        if (control::Flow* found = flows.find(row.flow))
            found->answer_late_mark(row, around.others.present_since(claims.instance));
    }
}

void Controller::Logic::handle(GatewayLink& from, const wire::Owners& news) {
    around.owners.on_owners(from.link, news);
    for (const wire::Owner& owner : news.owners) {
        if (control::ValveFlow* found = flows.find_valve(owner.interest.valve)) {
            found->on_owner(owner);
            flows.review(*found);
        }
    }
}

void Controller::Logic::handle(GatewayLink& from, const wire::LastReceipts& known) {
    for (const wire::LastArrival& receipt : known.receipts) {
        control::ValveFlow* found = unless_replaced(flows.find_valve(receipt.flow), from, around.roster);
        if (found == nullptr) continue;
        const Instant obeyed = around.now - (known.answered_at - receipt.sent_after);
        found->on_recalled({.serial = receipt.serial, .at = around.time_of_day(obeyed), .payload = receipt.payload},
                           obeyed);
    }
}

void Controller::Logic::handle(GatewayLink& from, const wire::Fences& heard) {
    for (const auto& [flow, next_serial] : heard.fences) {
        if (control::ValveFlow* found = unless_replaced(flows.find_valve(flow), from, around.roster)) {
            found->on_fence(next_serial);
            flows.review(*found);
        }
    }
    for (const auto& [flow, watchdog, age] : heard.watchdogs) {
        if (control::ValveFlow* found = unless_replaced(flows.find_valve(flow), from, around.roster)) {
            // A valve that is heard has no fence only if it has never been commanded.
            found->on_fence(0);
            found->on_watchdog(around.now - age, watchdog);
            flows.review(*found);
        }
    }
}

void Controller::Logic::handle(GatewayLink& from, const wire::FailSafes& news) {
    for (std::size_t i = 0; i < news.rows.size(); ++i) {
        const HistoryRow& row = news.rows[i];
        control::ValveFlow* valve = unless_replaced(flows.find_valve(row.flow), from, around.roster);
        if (valve == nullptr) continue;
        if (!news.recalled) {
            valve->on_action(row);
        } else {
            valve->on_recalled(row, i < news.ages.size() ? around.now - news.ages[i] : control::long_ago);
        }
        flows.review(*valve);
    }
}

void Controller::Logic::handle(GatewayLink& /*from*/, const wire::Statuses& statuses) {
    if (!mirror_ || !mirror_->heard(around.now, statuses)) return;
    for (const wire::StatedStatus& stated : statuses.flows) {
        const control::Flow* found = flows.find(stated.flow);
        if (found == nullptr || !mirror_->take(around.now, statuses.keeper, stated)) continue;
        if (found->is_open()) {
            around.notices.emplace_back(found->status());
            // The next row may be this flow's too.
            tell();
        } else {
            mirror_->unopened().insert(stated.flow);
        }
    }
}

void Controller::Logic::handle(GatewayLink& /*from*/, const wire::Checkpoints& saved) { reader_.on_checkpoints(saved); }

void Controller::Logic::handle(GatewayLink& from, const wire::CheckpointsOffered& offer) {
    reader_.on_offer(from, offer);
}

void Controller::Logic::handle(GatewayLink& from, const wire::CheckpointsKept& kept) {
    reader_.after_offers(from, [this, kept](const GatewayLink& keeper) { checkpoints.on_kept(keeper.gateway, kept); });
}

void Controller::Logic::handle(GatewayLink& from, const wire::Custody& custody) { reader_.on_custody(from, custody); }

void Controller::Logic::handle(GatewayLink& from, const wire::NotesKept& kept) {
    if (!has_left(directory, from.gateway)) around.notes.on_kept(kept);
}

void Controller::Logic::handle(GatewayLink& /*from*/, const wire::LinkPage& page) {
    if (on_link_page) answers_.emplace_back(std::bind_front(std::exchange(on_link_page, {}), page));
}

void Controller::Logic::handle(GatewayLink& from, wire::LastArrivals known) {
    if (!on_last_arrivals) return;
    // The answer was made between the request and now. Its clock and this one may each be off, in opposite ways.
    for (wire::LastArrival& arrival : known.arrivals) {
        const Duration age = known.answered_at - arrival.sent_after;
        arrival.sent_after = known.asked_at - age - 2 * control::drift_over(age);
    }
    const Duration running_for = known.answered_at - known.started;
    known.started = around.now - running_for + 2 * control::drift_over(running_for);
    known.answered_at = around.now;
    answers_.emplace_back(std::bind_front(on_last_arrivals, from.gateway, std::move(known)));
}

void Controller::Logic::handle(GatewayLink& from, const wire::HistoryReply& reply) {
    history.on_reply(around.now, from.gateway, reply);
}

void Controller::Logic::handle(GatewayLink& from, const wire::ScanReply& reply) {
    if (feed) feed->on_reply(around.now, from, reply);
}

void Controller::Logic::handle(GatewayLink& /*from*/, const wire::StillSearching& searching) {
    history.wait_longer(around.now, searching.request);
}

void Controller::Logic::handle(GatewayLink& from, const wire::DirectoryUpdate& update) {
    from.gave_lists = true;
    from.hardware = hardware_by_address(update.directory);
    from.other_lists.reset();
    if (update.directory == directory) return;
    // The application holds numbers, and would move one valve for another.
    if (const std::string words = clash(directory, update.directory); !words.empty()) {
        return around.gateways.shun(
            around.now, from,
            fmt::format("since it started, the plant has been numbered anew, and {}: restart it", words));
    }
    if (update.directory.version > directory.version) return put_in_force(update.directory);
    if (same_lists(update.directory, directory)) return;
    from.other_lists = std::make_shared<const Directory>(update.directory);
    from.other_lists_since = around.now;
}

void Controller::Logic::handle(GatewayLink& from, const wire::GatewayStates& stored) {
    gateway_rows_.on_stored(from.gateway, stored);
}

void Controller::Logic::list_deferred_flows() {
    if (!around.config.defers_sensors) return;
    for (const FlowEntry& entry : directory.flows) {
        if (entry.spec.direction == Direction::up) around.deferred.add(number(entry.spec.id));
    }
}

void Controller::Logic::put_in_force(Directory next) {
    inherit(next, directory);
    settle_proposal(next);
    directory = std::move(next);
    around.gateways.on_directory(directory);
    list_deferred_flows();
    flows.set_directory(directory);
    if (mirror_) mirror_->set_directory(directory);
    around.gateway_states.set_directory(around.now, directory);
    around.notices.emplace_back(control::DirectoryChange{});
}

void Controller::Logic::settle_proposal(const Directory& next) {
    const auto has_come = [&](const Directory& own) { return same_lists(own, next); };
    const bool is_amended = std::ranges::any_of(std::exchange(amended_, {}), has_come);
    if (!proposed_) return;
    if (is_amended && proposed_->directory.version > next.version) {
        proposed_->made_from = next.version;
        return;
    }
    // It would undo the change that has come first.
    const Directory wanted = std::exchange(proposed_, std::nullopt)->directory;
    if (has_come(wanted)) return;
    const auto rows_before = rows_of(directory);
    const auto rows_wanted = rows_of(wanted);
    for (const auto& [id, row] : rows_before) {
        const auto found = rows_wanted.find(id);
        control::Flow* flow = flows.find(id);
        if (flow != nullptr && (found == rows_wanted.end() || found->second != row))
            flow->set_change_refused("another change of the plant came first: propose it again");
    }
}

void Controller::Logic::propose(Directory wanted) {
    if (wanted.version <= directory.version) {
        throw std::invalid_argument(
            fmt::format("a change needs a version above {}, which is in force", directory.version));
    }
    if (const std::string words = clash(directory, wanted); !words.empty())
        throw std::invalid_argument(words + ", and no number is given out twice");
    if (const std::string name = renumbered(wanted, directory); !name.empty())
        throw std::invalid_argument(fmt::format("{} has another number: keep that, or take a new name", name));
    if (const std::string flaw = flaw_in(wanted, directory); !flaw.empty()) throw std::invalid_argument(flaw);
    if (!makes_sense(wanted))
        throw std::invalid_argument("a change needs two gateways, distinct numbers, and a listed device for each flow");
    if (wanted.band != directory.band || !same_gateways(wanted, directory)) {
        throw std::invalid_argument(
            "its gateways or channels are not those in force: start from `directory()`, and leave those to `apply`");
    }
    if (const FlowEntry* moved = moved_flow(wanted, directory))
        throw std::invalid_argument(fmt::format("{} has run with another device or direction", moved->name));
    if (const auto names = replace_revoked_keys(wanted, directory); !names.empty())
        throw std::invalid_argument(fmt::format("{}'s key has been revoked: raise its hardware number", names.front()));
    // Devices drop what misses their deadline, so the old promise stands only if they never hear of the new one.
    for (FlowEntry& entry : wanted.flows) {
        control::Flow* found = flows.find(entry.spec.id);
        if (found == nullptr) continue;
        found->set_change_refused({});
        const FlowSpec& spec = found->spec();
        const bool is_unseen = spec.direction == Direction::up && found->status().state != FlowState::admitted &&
                               (entry.spec.deadline < spec.deadline || entry.spec.q > spec.q);
        keep_old_pair(*found, entry.spec, wanted.instruments,
                      is_unseen ? "only a controller that has it admitted sees its delays: open it, and propose then"
                                : found->obstacle(entry.spec));
    }
    if (proposed_ && wanted.version > proposed_->directory.version) {
        amended_.push_back(std::move(proposed_->directory));
    } else if (proposed_ && !same_lists(wanted, proposed_->directory)) {
        throw std::invalid_argument(
            fmt::format("version {} is still on its way: wait for `on_directory`, or amend that under a higher version",
                        proposed_->directory.version));
    }
    proposed_ = wire::DirectoryUpdate{std::move(wanted), directory.version};
    proposal_checked_ = check_others_valves(proposed_->directory);
}

bool Controller::Logic::check_others_valves(Directory& wanted) {
    bool known = true;
    for (FlowEntry& entry : wanted.flows) {
        control::ValveFlow* found = flows.find_valve(entry.spec.id);
        if (found == nullptr) continue;
        const std::optional<std::string> obstacle = found->rivals_obstacle(entry.spec);
        known = known && obstacle;
        keep_old_pair(*found, entry.spec, wanted.instruments, obstacle.value_or(""));
    }
    return known;
}

void Controller::Logic::send_proposal() {
    if (!proposed_) return;
    proposal_checked_ = proposal_checked_ || check_others_valves(proposed_->directory);
    if (proposal_checked_) around.gateways.send(around.gateways.choose(around.now, 1), *proposed_);
}

void Controller::Logic::review_gateways() {
    control::Lookout lookout(around.now);
    const Cause trouble = around.gateways.trouble(lookout);
    next_gateway_review_ = lookout.next();
    if (std::exchange(around.gateway_trouble, trouble) != trouble) flows.review_all();
}

void Controller::Logic::pardon(Direction direction) {
    for (const FlowEntry& entry : directory.flows) {
        control::Flow* flow = flows.find(entry.spec.id);
        if (flow != nullptr && entry.spec.direction == direction) flow->pardon();
    }
}

void Controller::Logic::beat() {
    next_beat_ = around.now + beat_period;
    around.gateways.beat(around.now);
    reader_.ask_again();
    watch_gateways();
    review_gateways();
    if (around.wired_delays.beat(around.now, around.gateways)) flows.review_all();
    const auto answering = std::ranges::count_if(around.gateways.all(),
                                                 [&](const GatewayLink& link) { return link.answering(around.now); });
    // Gateways that only this controller has missed, in a stall or a break of its own, bring no new paths.
    const bool listening = around.gateways.listening_since(around.now) <= around.now - all_answer_within;
    const bool new_paths = listening && answering > std::exchange(answering_while_listening_, answering);
    const bool is_new_to_a_running_mesh =
        new_paths && answering_ >= 2 && around.now > std::max(around.started, fewer_since_) + long_absence;
    if (answering < answering_) fewer_since_ = around.now;
    const bool has_come = answering > std::exchange(answering_, answering);
    const auto carriers = std::ranges::count_if(around.gateways.all(), &GatewayLink::has_heard_devices);
    if (is_new_to_a_running_mesh) {
        pardon_by_ = around.now + time_to_take_a_cell;
        carriers_before_ = carriers;
        pardon(Direction::up);
    } else if (has_come || (new_paths && around.now > around.started + control::notice)) {
        flows.pardon_all(new_paths);
    }
    const bool carries_now = carriers_before_ && carriers > *carriers_before_;
    if (carries_now) carriers_before_.reset();
    if (pardon_by_ != never && (around.now >= pardon_by_ || carriers == std::ssize(around.gateways.all()))) {
        pardon_by_ = never;
        pardon(Direction::down);
    } else if (carries_now) {
        flows.on_new_plan();
    }
    // It may have missed checkpoints, or bring another controller.
    if (has_come) flows.save_all();
    history.poll(around.now);
    if (feed) feed->poll(around.now);
    disk_evidence_.beat();
    if (const auto other = around.gateways.other_lists(around.now)) put_in_force(*other);
    send_proposal();
    if (mirror_) {
        review_mirror();
        ask_for_statuses();
    }
    if (around.observer()) return;
    const bool is_back = watch_majority();
    if (around.others.review(around.now, majority_since_)) flows.review_all();
    std::vector<wire::Claim> valves = claims_.gather();
    const bool has_valve = !valves.empty();
    const bool primary = around.config.role == ControllerRole::primary;
    // If it still has a valve, either nobody has stood in for it, or it will have to take that valve again.
    if (is_back && !has_valve) around.took_over = around.now;
    around.stands_by = !has_valve && (!primary || has_been_away_);
    // What is due may visit every flow.
    const bool is_due = around.now >= list_open_at_;
    if (is_due && !primary) look_for_unwritten_marks();
    around.keeper = has_valve || primary || around.others.all_gone() || unwritten_mark_ != never;
    take_over_notes();
    if (is_due) list_open_flows();
    if (is_due || around.keeper) restate_statuses(valves);
    claims_.send(std::move(valves));
    checkpoints.send();
    around.grants.flush(around.gateways);
    send_statuses();
    around.notes.flush(around.now, around.gateways);
    if (flows.valves().empty()) return;
    Instant unsettled_from = around.now;
    for (const control::ValveFlow* valve : flows.valves())
        unsettled_from = std::min(unsettled_from, valve->unsettled_from());
    around.notes.tell_written(unsettled_from, around.gateways);
}

bool Controller::Logic::watch_majority() {
    const bool had = majority_since_ != never;
    const bool has = !around.gateways.custodians(around.now).empty();
    majority_since_ = has ? std::min(majority_since_, around.now) : never;
    has_been_away_ = has_been_away_ || (had && !has);
    return has && !had;
}

void Controller::Logic::watch_gateways() {
    for (GatewayStatus& change : around.gateway_states.beat(around.now, around.gateways)) {
        HistoryRow row = control::history_row(change, around.time_of_day(change.since));
        if (const Serial last = around.notes.serial_to_pass(around.now); last > 0) {
            row.serial = last + 1;
            around.notes.follow(row.serial);
        }
        gateway_rows_.add(around.now, std::move(row));
        around.notices.emplace_back(std::move(change));
    }
    for (HistoryRow& row : gateway_rows_.take(around.now, around.gateways.quorum().voters().size()))
        around.note(std::move(row));
    if (around.keeper) {
        const Serial after = around.notes.serial_to_pass(around.now);
        for (HistoryRow& row :
             gateway_rows_.take_corrections(last_words_.departures(), around.time_of_day(around.now), after))
            around.note(std::move(row));
    }
    const bool returned = around.outages.beat(around.now, around.gateway_states);
    if (!returned && around.now < next_culprit_review_) return;
    next_culprit_review_ = around.now + 1s;
    flows.review_culprits();
}

void Controller::Logic::review_mirror() {
    const auto tell_if_open = [this](FlowId id) {
        const control::Flow* found = flows.find(id);
        if (found == nullptr || !found->is_open()) return false;
        around.notices.emplace_back(found->status());
        return true;
    };
    std::erase_if(mirror_->unopened(), tell_if_open);
    if (!mirror_->review(around.now, around.gateway_trouble != Cause::no_gateway)) return;
    for (const FlowEntry& each : directory.flows) tell_if_open(each.spec.id);
}

void Controller::Logic::send_statuses() {
    wire::Statuses statuses{around.config.instance, around.feed.take()};
    std::erase_if(statuses.flows, [this](const wire::StatedStatus& stated) { return !speaks_for(stated.flow); });
    for (wire::StatedStatus& stated : statuses.flows) {
        const control::Flow* found = flows.find(stated.flow);
        if (found == nullptr) continue;
        const FlowStatus now = found->status();
        stated.budget_left = static_cast<std::uint16_t>(now.budget_left);
        stated.in_charge = now.in_charge;
        if (found->awaits_change() && found->spec().direction == Direction::up)
            stated.change_waiting = now.change_waiting;
    }
    if (statuses.flows.empty()) return;
    around.gateways.send_dated(around.now, status_copies, statuses);
    for (const GatewayLink& link : around.gateways.all()) {
        if (!link.wants_statuses || !link.answering(around.now)) continue;
        statuses.sent_after = link.clock.earliest_there(around.now);
        around.gateways.send(link.link, statuses);
    }
}

void Controller::Logic::ask_for_statuses() {
    const auto is_prompt = [this](const GatewayLink& link) { return link.prompt(around.now); };
    const auto listed = std::ranges::count(directory.devices, Role::gateway, &DeviceEntry::role);
    if (listed - std::ranges::count_if(around.gateways.all(), is_prompt) < status_copies) return;
    // Always the same ones, or each would soon ask.
    int asked = 0;
    for (const GatewayLink& link : around.gateways.all()) {
        if (is_prompt(link) && ++asked <= status_copies) around.gateways.send(link.link, wire::StatusesWanted{});
    }
}

FlowStatus Controller::Logic::status(FlowId id) const {
    // Listeners hear a flow's last news before they hear of its removal.
    if (const control::Flow* removed = flows.find_removed(id)) return removed->status();
    FlowStatus status = flow(id).status();
    if (const control::ValveFlow* found = flows.find_valve(id); found != nullptr && found->gain_untold()) {
        status.in_charge = false;
        status.vacant = true;
    }
    describe_valve(status);
    if (mirror_ && flow(id).is_open()) return mirror_->shown(std::move(status));
    return status;
}

void Controller::Logic::describe_valve(FlowStatus& status) const {
    if (const control::ValveFlow* found = flows.find_valve(status.flow)) found->describe(status);
}

bool Controller::Logic::speaks_for(FlowId flow) const {
    return around.keeps(flow) || (!around.observer() && around.others.knows_all() && !last_words_.has_keeper(flow));
}

void Controller::Logic::look_for_unwritten_marks() {
    const bool awaits_valve = std::ranges::any_of(flows.valves(), &control::Flow::is_open);
    if (awaits_valve) unwritten_mark_ = never;
    if (awaits_valve || around.keeper) return;
    for (const FlowEntry& entry : directory.flows) {
        control::Flow* found = flows.find(entry.spec.id);
        if (found == nullptr || !found->is_open()) continue;
        const FlowStatus own = found->status();
        if (!last_words_.lacks_mark(around.now, own)) continue;
        // Its row may no longer be set aside, as after a long pause.
        const bool is_old = around.now > own.since + control::notice;
        if (is_old) found->restate(0);
        unwritten_mark_ = std::min(unwritten_mark_, is_old ? around.now : own.since);
    }
}

void Controller::Logic::take_over_notes() {
    if (around.observer()) return;
    Instant heard = std::min(last_words_.review_keepers(around.now, around.time_of_day(around.now), around.others),
                             unwritten_mark_);
    // Until now it could not tell which flows have no keeper. Nobody has written their rows.
    if (around.others.knows_all() && !std::exchange(knew_all_others_, true) && around.config.defers_sensors)
        heard = around.started;
    if (!around.notes.has_rows_aside()) return;
    around.notes.take_over(around.time_of_day(around.now), around.time_of_day(heard), [this](const HistoryRow& row) {
        return row.kind == RowKind::status ? speaks_for(row.flow) : around.keeper;
    });
}

void Controller::Logic::list_open_flows() {
    list_open_at_ = around.now + 1s;
    NumberSet open;
    for (const FlowEntry& entry : directory.flows) {
        const control::Flow* found = flows.find(entry.spec.id);
        if (found != nullptr && found->is_open()) open.add(number(entry.spec.id));
    }
    open.remove(around.deferred);
    claims_.set_open(std::move(open));
}

void Controller::Logic::restate_statuses(const std::vector<wire::Claim>& valves) {
    const auto status_of = [this](FlowId id) {
        const control::Flow* found = flows.find(id);
        return found != nullptr && found->is_open() && speaks_for(id) ? std::optional(found->status()) : std::nullopt;
    };
    last_words_.review(around.now, around.keeper, around.notes, valves, status_of,
                       [this](FlowId id, Serial after) { flow(id).restate(after); });
}

control::Flow& Controller::Logic::flow(FlowId id) const {
    control::Flow* found = flows.find(id);
    if (found == nullptr) throw std::invalid_argument(fmt::format("flow {} is not in the directory", number(id)));
    return *found;
}

control::ValveFlow& Controller::Logic::valve(FlowId id) const {
    auto* found = dynamic_cast<control::ValveFlow*>(&flow(id));
    if (found == nullptr)
        throw std::invalid_argument(fmt::format("flow {} carries readings, not commands", number(id)));
    return *found;
}

void Controller::Logic::on_gain_known(FlowId id) const {
    if (control::ValveFlow* found = flows.find_valve(id)) found->on_gain_known();
}

void Controller::Logic::tell() {
    if (telling_) return;
    telling_ = true;
    // If a listener throws, the next call goes on from there.
    const std::unique_ptr<bool, void (*)(bool*)> done(&telling_, [](bool* telling) { *telling = false; });
    for (auto& call : history.take_finished()) answers_.push_back(std::move(call));
    if (feed) std::ranges::move(feed->take_calls(), std::back_inserter(answers_));
    while (!answers_.empty()) {
        const std::function<void()> call = std::move(answers_.front());
        answers_.pop_front();
        call();
    }
    finish_round();
    for (int round = 0; round < rounds_at_once && !around.notices.empty(); ++round) {
        being_told_.swap(around.notices);
        finish_round();
    }
    if (!around.notices.empty()) rest_until_ = around.now + rest_between_rounds;
}

void Controller::Logic::finish_round() {
    if (around.notes.has_new_rows_aside()) take_over_notes();
    around.notes.send_changes(around.now, around.gateways);
    for (; next_notice_ < being_told_.size(); ++next_notice_, next_listener_ = 0) {
        control::Notice& notice = being_told_[next_notice_];
        if (auto* changed = std::get_if<FlowStatus>(&notice);
            next_listener_ == 0 && changed != nullptr && mirror_ && !mirror_->tells(*changed))
            continue;
        if (const auto* change = std::get_if<ChargeChange>(&notice); change != nullptr && change->in_charge)
            on_gain_known(change->flow);
        while (next_listener_ < listeners.size() && tell(*listeners[next_listener_++], notice)) {
        }
    }
    being_told_.clear();
    next_notice_ = 0;
}

control::ReadingFlow* Controller::Logic::withhold(control::Notice& notice, Instant now) {
    auto* due = std::get_if<control::DueReading>(&notice);
    if (due == nullptr || now <= due->reading.expires || std::exchange(due->withheld, true)) return nullptr;
    auto* found = dynamic_cast<control::ReadingFlow*>(flows.find(due->reading.flow));
    if (found != nullptr) found->on_withheld(due->reading);
    return found;
}

void Controller::Logic::catch_up_for_listener() {
    if (const Instant fresh = around.config.clock.since(around.now); telling_ && fresh > around.now)
        catch_up(fresh, true);
}

void Controller::Logic::catch_up(Instant now, bool in_listener) {
    // No rule may be applied while readings that have expired still count as on time.
    std::vector<control::Flow*> missed;
    if (now > around.now + blocking) {
        const std::size_t first = std::min(next_notice_ + (in_listener ? 1 : 0), being_told_.size());
        for (const auto untold : {std::span(being_told_).subspan(first), std::span(around.notices)}) {
            for (control::Notice& notice : untold) {
                if (control::Flow* found = withhold(notice, now)) missed.push_back(found);
            }
        }
    }
    // Marks fall due while a listener is busy, and its end is not yet known. Each new figure restates them.
    if (const Duration busy = now - ran_at_; in_listener && busy > long_stall / 2) {
        if (around.stall_ended <= ran_at_ || busy > 2 * around.stall) around.stall = busy;
        around.stall_ended = now;
    }
    in_listener ? move_clock(now) : advance(now);
    for (control::Flow* each : missed) flows.review(*each);
}

bool Controller::Logic::tell(ControlListener& listener, control::Notice& notice) {
    const FreshClock& clock = around.config.clock;
    // The listener before may have blocked, and this one may send a command.
    if (const Instant fresh = clock.since(around.now); fresh > around.now) catch_up(fresh);
    if (auto* due = std::get_if<control::DueReading>(&notice)) {
        due->reading.handed_over = clock.since(around.now);
        if (control::Flow* missed = withhold(notice, due->reading.handed_over)) flows.review(*missed);
        if (due->withheld) return false;
        if (next_listener_ == listeners.size() && !around.withholding.empty())
            around.withholding.erase(due->reading.flow);
        listener.on_reading(due->reading);
    } else if (const auto* result = std::get_if<CommandResult>(&notice)) {
        listener.on_command_result(*result);
    } else if (const auto* action = std::get_if<FailSafe>(&notice)) {
        listener.on_failed_safe(*action);
    } else if (auto* status = std::get_if<FlowStatus>(&notice)) {
        describe_valve(*status);
        listener.on_status(*status);
    } else if (const auto* gateway = std::get_if<GatewayStatus>(&notice)) {
        listener.on_gateway(*gateway);
    } else if (auto* change = std::get_if<ChargeChange>(&notice)) {
        FlowStatus valve{change->flow};
        describe_valve(valve);
        change->last_confirmed = valve.last_confirmed;
        listener.on_charge(*change);
    } else {
        listener.on_directory(directory);
    }
    return true;
}

}  // namespace punctual
