#include "punctual/controller/controller.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "punctual/controller/controller_logic.hpp"
#include "punctual/controller/history/plant_date.hpp"
#include "punctual/controller/history/stored_rows.hpp"
#include "punctual/controller/history/unreported_fail_safes.hpp"
#include "punctual/values/payload_format.hpp"

// The driver's calls end by telling the listeners. The application's calls don't: they ask for a wake-up at once.
namespace punctual {

Controller::Controller(Instant now, const ControllerConfig& config, const Directory& directory, Wire& wire,
                       DropSink& drops)
    : logic_(std::make_unique<Logic>(now, config, directory, wire, drops)) {}

Controller::~Controller() = default;

void Controller::on_link_up(Instant now, LinkId link, const Peer& peer) {
    logic_->advance(now);
    if (peer.gateway) {
        logic_->around.roster.introduce(*peer.gateway, peer.name);
        logic_->on_link_up(link, *peer.gateway);
    }
    logic_->tell();
}

void Controller::on_link_message(Instant now, LinkId link, ByteView message) {
    logic_->advance(now);
    logic_->on_message(link, message);
    logic_->tell();
}

void Controller::on_link_down(Instant now, LinkId link) {
    logic_->on_link_down(now, link);
    on_wakeup(now);
}

void Controller::on_wakeup(Instant now) {
    logic_->advance(now);
    logic_->tell();
}

void Controller::advance(Instant now) { logic_->advance(now); }

void Controller::catch_up() { logic_->catch_up_for_listener(); }

Instant Controller::next_wakeup() const { return logic_->next_wakeup(); }

void Controller::set_time_of_day(Instant now, UtcTime time_of_day) {
    logic_->around.day_offset = time_of_day.time_since_epoch() - now.time_since_epoch();
}

std::string Controller::obstacle(const FlowSpec& wanted) const { return logic_->flow(wanted.id).obstacle(wanted); }

Controller::ListsHeard Controller::lists_heard() const {
    const control::GatewayLinks& links = logic_->around.gateways;
    constexpr auto heard = &control::GatewayLink::gave_lists;
    return {links.quorum().is_majority(links.with_link(heard)), std::ranges::all_of(links.all(), heard)};
}

bool Controller::ask_links(Address gateway, const wire::LinksWanted& wanted, wire::OnLinkPage answer) {
    const control::GatewayLink* link = logic_->around.gateways.find(gateway);
    if (link == nullptr || !link->answering(now())) return false;
    logic_->on_link_page = std::move(answer);
    logic_->around.gateways.send(link->link, wanted);
    return true;
}

bool Controller::ask_last_arrivals(Address gateway, wire::OnLastArrivals answer) {
    const control::GatewayLink* link = logic_->around.gateways.find(gateway);
    if (link == nullptr) return false;
    logic_->on_last_arrivals = std::move(answer);
    logic_->around.gateways.send(link->link, wire::LastArrivalsWanted{now()});
    return true;
}

wire::StoresSeen Controller::stores_seen() const { return logic_->around.gateways.witness().seen(); }

bool Controller::has_stored_unsent() const { return logic_->around.notes.has_stored_recalled(); }

void Controller::recall(wire::StoresSeen earlier, const std::vector<HistoryRow>& unsent) {
    logic_->around.notes.recall(unsent);
    logic_->around.gateways.witness() = control::StoreWitness(std::move(earlier));
}

std::string Controller::refusal() const { return logic_->around.refusal(); }

void Controller::set_handshake_refusal(std::string why) { logic_->around.handshake_refusal = std::move(why); }

void Controller::missed(const Reading& reading) {
    auto* flow = dynamic_cast<control::ReadingFlow*>(logic_->flows.find(reading.flow));
    if (flow == nullptr) return;
    flow->on_withheld(reading);
    logic_->flows.review(*flow);
}

void Controller::queued(FlowId flow, int readings) {
    auto* found = dynamic_cast<control::ReadingFlow*>(logic_->flows.find(flow));
    if (found == nullptr) return;
    found->set_queued(readings);
    logic_->flows.review(*found);
}

void Controller::wind_up(Instant last_receipt) {
    logic_->around.last_receipt = std::min(logic_->around.last_receipt, last_receipt);
    logic_->around.notes.wind_up();
    for (control::ValveFlow* valve : logic_->flows.valves()) valve->wind_up();
    logic_->flows.review_all();
}

bool Controller::history_kept() const {
    return logic_->around.commands_in_flight == 0 && logic_->around.notes.idle() && logic_->checkpoints.idle() &&
           !logic_->has_proposal() &&
           std::ranges::none_of(logic_->flows.valves(), &control::ValveFlow::is_handing_over);
}

Instant Controller::now() const { return logic_->around.now; }

const Directory& Controller::directory() const { return logic_->directory; }

FlowStatus Controller::status(FlowId flow) const { return logic_->status(flow); }

std::vector<GatewayStatus> Controller::gateways() const {
    std::vector<GatewayStatus> all = logic_->around.gateway_states.all();
    for (GatewayStatus& each : all) each.restarts = logic_->around.gateways.is_restarting(now(), each.gateway);
    return all;
}

void Controller::subscribe(ControlListener& listener) { logic_->listeners.push_back(&listener); }

void Controller::open(FlowId flow) {
    if (control::ValveFlow* valve = logic_->flows.find_valve(flow); valve != nullptr && !valve->is_open())
        valve->on_opening();
    logic_->flow(flow).open();
    logic_->flows.review(logic_->flow(flow));
    logic_->on_gain_known(flow);
}

void Controller::close(FlowId flow) {
    if (logic_->flows.find_removed(flow) != nullptr) return;
    logic_->flow(flow).close();
    logic_->flows.review(logic_->flow(flow));
    logic_->around.notes.send_changes(now(), logic_->around.gateways);
}

void Controller::take_over(FlowId flow) {
    logic_->valve(flow).take_over();
    logic_->flows.review(logic_->flow(flow));
    logic_->on_gain_known(flow);
}

void Controller::report_refusal(const std::string& detail) {
    control::GatewayLinks& gateways = logic_->around.gateways;
    const wire::OwnRefusal refusal{logic_->around.config.instance + ++logic_->refusals, detail};
    for (const control::GatewayLink& link : gateways.all()) {
        gateways.send(link.link, refusal);
        gateways.flush(link.link);
    }
}

CommandId Controller::send(FlowId flow, const Payload& payload, Instant issued) {
    return send_for({}, flow, payload, issued);
}

CommandId Controller::send_for(const std::string& caller, FlowId flow, const Payload& payload, Instant issued) {
    control::ValveFlow& valve = logic_->valve(flow);
    if (payload.size() != valve.spec().payload_bytes) {
        throw std::invalid_argument(
            fmt::format("this flow's commands have {} bytes, not {}", valve.spec().payload_bytes, payload.size()));
    }
    const CommandId id{++logic_->commands};
    const Label label = label_to_send(payload.label, logic_->flows.labels().of(flow), directory().instruments, flow);
    // Bytes without a label were not packed from values, as a scenario's are not.
    const bool has_limits = logic_->around.config.refuses_beyond_limits && logic_->flows.labels().of(flow).limits &&
                            payload.label != Label{};
    const bool is_unsound =
        has_limits && !format_of(directory(), flow, label.meaning).refusal({payload, {label.meaning}}).empty();
    valve.send(id, {payload, label}, std::min(issued, now()), is_unsound, caller);
    logic_->flows.review(valve);
    if (valve.outran_checkpoint()) logic_->checkpoints.send();
    return id;
}

UtcTime Controller::history_date() { return logic_->around.time_of_day(now()); }

UtcTime Controller::history_from(Instant since) {
    return control::lowest_date_since(logic_->around.gateways, logic_->around.time_of_day(since));
}

void Controller::history(const HistoryQuery& query, std::function<void(History)> done) {
    const Past& past = directory().past;
    if (query.kind == RowKind::gateway) {
        const Address address{number(query.flow)};
        const auto is_it = [&](const DeviceEntry& node) {
            return node.address == address && node.role == Role::gateway;
        };
        if (std::ranges::none_of(directory().devices, is_it) &&
            std::ranges::count(past.departures, address, &Departure::address) == 0)
            throw std::invalid_argument(
                fmt::format("the plant has never had a gateway at address {}", number(address)));
    } else if (query.kind != RowKind::audit && logic_->flows.find(query.flow) == nullptr &&
               logic_->flows.find_removed(query.flow) == nullptr &&
               std::ranges::count(past.flows, query.flow, &RemovedFlow::id) == 0) {
        throw std::invalid_argument(fmt::format("the plant has never had a flow number {}", number(query.flow)));
    }
    const bool has_actions =
        query.kind == RowKind::fail_safe ||
        (query.with_fail_safes && (query.kind == RowKind::arrival || query.kind == RowKind::command));
    logic_->history.start(now(), query, [=, this, done = std::move(done)](History answer) {
        NumberSet valves;
        if (has_actions) valves.add(number(query.flow));
        control::add_unreported_fail_safes(answer.gaps, *this, valves, {query.from, query.to});
        answer.incomplete = reasons_of(answer.gaps);
        done(std::move(answer));
    });
}

void Controller::scan_history(HistoryScan scan, std::function<void(HistoryPage)> take) {
    // A follower gets the action, or a warning, when the valve is back.
    if (!scan.follows && scan.kind.value_or(RowKind::fail_safe) == RowKind::fail_safe) {
        take = [this, scan, take = std::move(take)](HistoryPage page) {
            if (page.is_last) {
                const NumberSet valves = scan.choose_flows ? scan.choose_flows(directory())
                                                           : scan.flows.value_or(control::valves_of(directory()));
                control::add_unreported_fail_safes(page.gaps, *this, valves, {scan.from, scan.to});
                page.incomplete = reasons_of(page.gaps);
            }
            take(std::move(page));
        };
    }
    logic_->feed.emplace(logic_->around.gateways, logic_->directory, logic_->last_scan_id, std::move(scan),
                         std::move(take));
    logic_->feed->poll(now());
}

void Controller::propose(const Directory& directory) { logic_->propose(directory); }

}  // namespace punctual
