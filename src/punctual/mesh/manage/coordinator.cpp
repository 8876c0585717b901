#include "punctual/mesh/manage/coordinator.hpp"

#include <algorithm>
#include <memory>

#include "punctual/core/overloaded.hpp"
#include "punctual/mesh/manage/choked.hpp"
#include "punctual/mesh/manage/passing_losses.hpp"
#include "punctual/wire/tagged.hpp"

namespace punctual::mesh {

using namespace between_gateways;

namespace {

constexpr Duration review_gap = 50ms;
/// A review waits this long at most for the courier's slices to end.
constexpr Duration patience_with_the_courier = 5ms;
constexpr Duration status_gap = review_gap;
/// A relay's death is known this much later at most.
constexpr Duration signs_of_life_gap = 2 * review_gap;
/// Each 50 ms more costs a dead gateway's flows as much. Less would take a host that stalls for dead.
constexpr Duration longest_peer_silence = 4 * status_gap;
/// A peer that has stopped in order may be away for the whole silence, and has this long to link again.
constexpr Duration time_to_link = 100ms;
/// A gateway that has just started gives its peers this long to link, and to tell it of a plan that is running.
constexpr Duration time_to_learn = 1s;
/// After an outage of the gateways, a small plant's devices find within this time that their ways up work again.
constexpr Duration time_to_find_ways = 4s;
/// Only so many gateways together can plan.
constexpr int least_to_plan = 2;
/// In a very deep plant, the far devices miss every survey.
constexpr int most_false_starts = 2;
/// Nodes measure and report the noise on new channels in this time, before a plan uses them.
constexpr Duration time_to_scan = 3s;

/// In a frame of its own.
constexpr std::size_t command_overhead_bytes = 14;

/// Network time may have been corrected by this much since a peer was told it.
constexpr Duration most_time_correction = 100ms;
/// The knowledge of more might not fit one message.
constexpr std::size_t most_changed_nodes = 512;
/// Stands for the plans among the nodes that have changed.
constexpr Address any_plan = broadcast;

struct Saved {
    struct Gateway {
        Address address{};
        GatewayLoad load;
        std::optional<NetworkTime> known_until;
        std::optional<PlannedGateway> ready;

        static auto fields(auto& self) { return std::tie(self.address, self.load, self.known_until, self.ready); }
    };

    Epoch epoch{};
    std::vector<Knowledge> knowledge;
    ChangedNodes::Saved changed;
    std::vector<Gateway> gateways;

    static auto fields(auto& self) { return std::tie(self.epoch, self.knowledge, self.changed, self.gateways); }
};

}  // namespace

Coordinator::Coordinator(Instant now, const RootCarrierPorts& ports, Joining& joining, PlanRunner& runner,
                         SendToPeer send_to_peer)
    : view_{.self = ports.config.address,
            .hardware = ports.config.hardware,
            .fitted = ports.config.fitted,
            .host = ports.host},
      setup_(ports.config.hardware),
      radios_(ports.radios.size()),
      random_seed_(ports.config.random_seed),
      joining_(joining),
      runner_(runner),
      send_to_peer_(std::move(send_to_peer)),
      deafness_(now, view_, joining),
      review_at_(now) {}

void Coordinator::set_directory(const Directory& directory) {
    view_.lists = Lists(directory);
    view_.survey.keep_only(view_.lists.nodes);
    if (acting_) acting_->dispatcher.on_lists();
}

void Coordinator::on_stored_page(ByteView bytes) {
    stored_survey_.on_page(bytes);
    stored_plan_.on_page(bytes);
}

wire::LinkPage Coordinator::links(Instant now, const wire::LinksWanted& wanted) const {
    return acting_ && now >= acting_->since + time_to_learn ? link_page(now, wanted, view_, log_) : wire::LinkPage{};
}

Coverage Coordinator::coverage(Instant now) const {
    if (!acting_) return {};
    Coverage coverage{.stranded = acting_->dispatcher.stranded(), .channels = view_.hardware.channels};
    const Layout& layout = view_.deployment.layout();
    coverage.owes_hop_key = !layout.regions.empty() && layout.hop_key.revocations != view_.lists.revocations;
    for (const Region& region : layout.regions) {
        // The plan that is about to start may be the one that brings the key.
        if (view_.cycle_at(now) < region.notice.start_cycle) return {.owes_hop_key = view_.lists.revocations > 0};
        for (const PlannedGateway& gateway : region.members.gateways) coverage.cells.push_back(gateway.address);
        if (region.channels != view_.hardware.channels) coverage.channels.clear();
    }
    return coverage;
}

template <class Result>
void Coordinator::compute(std::function<Computed<Result>(const JobProgress&)> work,
                          std::function<void(Instant, const Result&)> done) {
    const auto computed = std::make_shared<Computed<Result>>();
    view_.host.compute(
        [computed, work = std::move(work)](const JobProgress& progress) { return (*computed = work(progress)).work; },
        [this, computed, done = std::move(done), epoch = view_.time.epoch](Instant now) {
            follow_epoch(now);
            if (acting_ && view_.time.epoch == epoch) done(now, computed->result);
        });
}

void Coordinator::fulfil_order(Address asker, Dispatcher::Ticket ticket, PlanOrder order) {
    compute<std::vector<EncodedPlan>>(
        [order = std::move(order), hardware = view_.hardware, fitted = view_.fitted](const JobProgress& progress) {
            return fulfil(order, hardware, *fitted, progress);
        },
        [this, asker, ticket](Instant now, const std::vector<EncodedPlan>& plans) {
            asker == view_.self ? acting_->dispatcher.on_plans(now, ticket, plans) : send(asker, Plans{ticket, plans});
        });
}

void Coordinator::follow_epoch(Instant now) {
    const std::optional<SharedTime>& time = joining_.time();
    const bool is_same = time && acting_ && time->epoch == view_.time.epoch;
    if (time) view_.time = *time;
    log_.follow_time();
    if (is_same || (!time && !acting_)) return;
    acting_.reset();
    view_.deployment = {};
    view_.holdings.clear();
    view_.health = {};
    view_.survey.end_epoch();
    view_.ready.clear();
    ready_at_.clear();
    for (auto& [address, peer] : peers_) peer.has_our_knowledge = peer.gave_its_knowledge = false;
    review_at_ = now;
    if (!time) return;
    Dispatcher::Ports ports{
        .order =
            [this](Address gateway, Dispatcher::Ticket ticket, PlanOrder order) {
                gateway == view_.self ? fulfil_order(gateway, ticket, std::move(order))
                                      : send(gateway, Order{ticket, std::move(order)});
            },
        .divide =
            [this](std::uint64_t round, PlanOrder plant) {
                compute<std::vector<Members>>(
                    [plant = std::move(plant), hardware = view_.hardware, fitted = view_.fitted](
                        const JobProgress& /*progress*/) { return divide(plant, hardware, *fitted); },
                    [this, round](Instant at, const std::vector<Members>& regions) {
                        acting_->dispatcher.on_regions(at, round, regions);
                    });
            },
        .issue =
            [this](Instant at, const PlanUpdate& update) {
                const Knowledge news{.plans = update};
                send_to_all(news);
                learn(at, news);
            }};
    acting_.emplace(Acting{Dispatcher(view_, std::move(ports)), Courier(view_, joining_, radios_, random_seed_),
                           PlanKeeper(view_.self, radios_, view_.hardware, time->epoch),
                           Surveyor(view_.hardware, Random(random_seed_)),
                           SurveyCheck(view_.self, view_.hardware, view_.survey), now});
    recall_plans(now);
}

void Coordinator::recall_plans(Instant now) {
    StoredPlan::Recalled recalled = stored_plan_.take_recalled(now);
    if (recalled.plans.empty() || !joining_.has_asked_devices()) return;
    stored_survey_.recall(false);
    learn(now, Knowledge{.holdings = std::move(recalled.holdings)});
    for (PlanUpdate& update : recalled.plans) learn(now, Knowledge{.plans = std::move(update)});
}

void Coordinator::send_bytes(Address gateway, ByteView bytes) {
    if (!ways_.via(gateway)) return send_to_peer_(gateway, bytes);
    pass_on({view_.self, gateway, PeerWays::most_wires, {bytes.begin(), bytes.end()}});
}

void Coordinator::pass_on(Relayed relayed) {
    if (relayed.wires_left-- == 0) return;
    const Address next = ways_.via(relayed.to).value_or(relayed.to);
    send_to_peer_(next, tagged::encoded(between_gateways::Message{std::move(relayed)}));
}

void Coordinator::send(Address gateway, decltype(InEpoch::body) body) {
    send_bytes(gateway, tagged::encoded(between_gateways::Message{InEpoch{view_.time.epoch, std::move(body)}}));
}

void Coordinator::send_to_all(decltype(InEpoch::body) body) {
    const Buffer bytes = tagged::encoded(between_gateways::Message{InEpoch{view_.time.epoch, std::move(body)}});
    for (const auto& [address, peer] : peers_) {
        if (peer.has_our_knowledge) send_bytes(address, bytes);
    }
}

std::vector<Knowledge> Coordinator::all_knowledge() const {
    std::vector<Knowledge> all{{.survey = view_.survey.among(view_.lists.nodes), .is_news = false}};
    for (const auto& [device, holding] : view_.holdings) all.front().holdings.push_back(holding);
    std::ranges::sort(all.front().holdings, {}, &Holding::device);
    for (PlanUpdate& update : view_.deployment.whole()) all.push_back({.plans = std::move(update)});
    all.push_back({.logs = log_.all()});
    all.back().is_last = true;
    return all;
}

std::vector<Knowledge> Coordinator::knowledge_since(Instant time) const {
    const std::optional<std::vector<Address>> nodes = acting_ ? acting_->changed.since(time) : std::nullopt;
    if (!nodes || nodes->size() > most_changed_nodes) return all_knowledge();
    const auto is_unlisted = [&](Address node) { return !std::ranges::binary_search(view_.lists.nodes, node); };
    Knowledge news{.is_news = false, .is_last = true};
    // Any layout would have the receiver's courier look at every device again.
    const bool has_plans = std::ranges::binary_search(*nodes, any_plan);
    if (has_plans) news.plans.layout = view_.deployment.layout();
    for (const Address node : *nodes) {
        if (is_unlisted(node)) continue;
        for (RadioReport& report : view_.survey.told_by(node, node)) {
            std::erase_if(report.links, [&](const LinkReport& link) { return is_unlisted(link.from); });
            news.survey.push_back(std::move(report));
        }
        if (view_.holdings.contains(node)) news.holdings.push_back(view_.holdings.at(node));
        if (has_plans) std::ranges::move(view_.deployment.parts_of(node), std::back_inserter(news.plans.parts));
        if (log_.of(node).node == node) news.logs.push_back(log_.of(node));
    }
    return {std::move(news)};
}

std::optional<NetworkTime> Coordinator::in_step_until(Address gateway) const {
    if (!acting_) return std::nullopt;
    if (acting_->known_until.contains(gateway)) return acting_->known_until.at(gateway);
    const auto peer = peers_.find(gateway);
    const bool is_in_step = peer != peers_.end() && peer->second.gave_its_knowledge &&
                            peer->second.status.epoch == view_.time.epoch && !ways_.via(gateway);
    return is_in_step ? std::optional(peer->second.status.at) : std::nullopt;
}

void Coordinator::learn(Instant now, const Knowledge& knowledge) {
    ChangedNodes& changed = acting_->changed;
    for (const RadioReport& report : knowledge.survey) {
        changed.add(now, report.node);
        if (knowledge.is_news) view_.survey.on_surveyed(report.node);
        knowledge.is_news ? view_.survey.add(report, true) : view_.survey.add_old(report);
    }
    if (knowledge.is_news) log_.on_survey(view_.time.mapping.to_network(now), knowledge.survey);
    for (const RadioReport& report : knowledge.corrections) {
        changed.add(now, report.node);
        view_.survey.add(report, true);
        acting_->dispatcher.on_correction(now, report);
    }
    for (const Address device : knowledge.heard) view_.health.on_message(now, device);
    for (const NodeLog& other : knowledge.logs) log_.merge(other);
    for (const Holding& holding : knowledge.holdings) merge(now, holding);
    if (knowledge.plans.layout.version == 0) return;
    changed.add(now, any_plan);
    for (const Part& part : knowledge.plans.parts) changed.add(now, part.node);
    merge(now, knowledge.plans);
    stored_plan_.on_update(knowledge.plans);
    acting_->courier.reconsider(now);
    follow_layout(now);
}

void Coordinator::merge(Instant now, const Holding& told) {
    acting_->changed.add(now, told.device);
    Holding& holding = view_.holdings[told.device];
    const Challenge before = holding.challenge;
    holding.merge(told);
    acting_->courier.on_holding(told.device);
    stored_plan_.on_holding(told.device, holding.challenge != before);
}

void Coordinator::merge(Instant now, const PlanUpdate& update) {
    const Layout& own = view_.deployment.layout();
    const auto is_given_up = [&](const PlannedGateway& gateway) {
        const auto has_it = [&](const Region& each) { return std::ranges::count(each.members.gateways, gateway) > 0; };
        return gateway.address != view_.lists.changing && std::ranges::none_of(update.layout.regions, has_it);
    };
    // With later lists, its issuer may know that a gateway is leaving.
    const bool may_lack_cells = update.layout.supersedes(own) && update.layout.lists_version <= view_.lists.version;
    Layout mended = update.layout;
    bool is_mended = false;
    for (const Region& region : own.regions) {
        if (may_lack_cells && !region.members.devices.empty() && view_.can_run(region) &&
            std::ranges::all_of(region.members.gateways, is_given_up))
            is_mended |= mended.take_back(own, region);
    }
    if (!is_mended) return view_.deployment.merge(update);
    mended.version = std::max(view_.next_version(now), mended.version + 1);
    view_.deployment.merge({mended, update.parts});
    for (PlanUpdate& each : view_.deployment.whole()) send_to_all(Knowledge{.plans = std::move(each)});
}

void Coordinator::follow_layout(Instant now) {
    const Deployment& deployment = view_.deployment;
    const Layout& layout = deployment.layout();
    const std::optional<ParcelKey> key = view_.key_of(view_.self);
    if (!key) return;
    PlanKeeper& keeper = acting_->keeper;
    bool is_awaited = false;
    for (const Change& change : layout.changes) {
        for (const Region& region : change.regions) {
            const Part* part = deployment.find(region.planned, view_.self);
            if (part != nullptr) keeper.store(part->version, part->assignment, *key);
            is_awaited |= part != nullptr && !layout.regions.empty();
        }
    }
    const std::optional<std::size_t> place = deployment.region_of(view_.self);
    if (const Part* own = deployment.find(view_.self); own != nullptr && place) {
        keeper.store(own->version, own->assignment, *key);
        const Notice& notice = layout.regions[*place].notice;
        if (std::exchange(acting_->followed, notice) != notice && view_.cycle_at(now) <= notice.start_cycle)
            keeper.pass_on(notice, layout.hop_key.key);
        keeper.start(own->version, std::max(notice.start_cycle, view_.cycle_at(now)));
        adopt_own_part(now, layout.regions[*place]);
    } else if (!place && (is_awaited || keeper.running())) {
        // A gateway that gives up its cell serves it until the next plan starts, and tells it of that start.
        const auto last =
            std::ranges::max_element(layout.regions, {}, [](const Region& each) { return each.notice.start_cycle; });
        const Notice next = last != layout.regions.end() ? last->notice : Notice{};
        const bool hands_over =
            (handing_over_ || view_.self == view_.lists.changing) && view_.cycle_at(now) <= next.start_cycle;
        if (hands_over && keeper.running()) keeper.pass_on(next, layout.hop_key.key);
        // With the hop key and no links, it exchanges clocks with the neighbours that it is to have.
        keeper.stop();
        const NetworkTime from{(hands_over ? next.start_cycle : 0) * Timing(view_.hardware).cycle()};
        runner_.adopt(now, {{.node = view_.self}, from, layout.hop_key.key});
    }
    runner_.expect(keeper.expected_neighbours());
    while (keeper.has_parcel()) joining_.send(now, keeper.take_parcel());
}

/// A gateway keeps its part when another annexes some of its devices, but for the routes to those.
void Coordinator::adopt_own_part(Instant now, const Region& own) {
    const Notice& latest = view_.deployment.layout().regions.back().notice;
    const bool cedes = latest.annexes && latest != own.notice && std::exchange(acting_->ceded_to, latest) != latest;
    if (cedes) acting_->keeper.hand_over_again();
    std::optional<Assignment> assignment = acting_->keeper.take_assignment();
    if (!assignment) return;
    std::erase_if(assignment->plan.routes, [&](const CommandRoute& route) {
        const FlowSpec* valve = view_.host.find_flow(route.flow);
        return valve != nullptr && view_.deployment.region_of(valve->device) && !own.members.contains(valve->device);
    });
    const NetworkTime annexed_at{latest.start_cycle * Timing(view_.hardware).cycle()};
    if (cedes) assignment->starts_at = std::max(assignment->starts_at, annexed_at);
    runner_.adopt(now, std::move(*assignment));
}

void Coordinator::learn_holding(Instant now, const Report& report, const DeviceReport& contents) {
    using enum DeviceReport::Purpose;
    merge(now, contents.held ? Holding{report.device, {}, {{*contents.held, report.sent_at}}}
                             : Holding{report.device, report.sent_at});
    const Part* part = view_.deployment.find(report.device);
    if (contents.purpose == confirm || part == nullptr) return;
    if (contents.purpose != ask && contents.held == part->version) return;
    // It may hold the part and have missed the notice. Each piece tells the start too.
    std::erase_if(view_.holdings.at(report.device).confirmed, [&](const Holding::Word& word) {
        return word.version == part->version && word.told_at <= report.sent_at;
    });
    if (!view_.holds(*part)) acting_->courier.on_asked(now, report.device);
}

void Coordinator::learn(Instant now, const Report& report, bool is_from_a_peer) {
    std::optional<DeviceReport> contents = decode_report(report.contents, setup_);
    if (!contents || !std::ranges::binary_search(view_.lists.nodes, report.device)) return;
    // An answer to a plea would cost the device its plan, which may work again now that this gateway is back.
    if (contents->purpose == DeviceReport::Purpose::plea && now < acting_->since + time_to_find_ways) return;
    acting_->changed.add(now, report.device);
    if (is_from_a_peer) deafness_.on_report_through_a_peer(now, report.device, *contents);
    if (contents->purpose == DeviceReport::Purpose::news) {
        // News of a loss that has waited out an outage may be overtaken by that of its end.
        NetworkTime& latest = acting_->news_sent_at[report.device];
        if (report.sent_at < latest) return;
        latest = report.sent_at;
    }
    // A device with an old survey loses little by missing the new one.
    const RadioReport* known = view_.survey.find({report.device, 0});
    const bool is_remembered = contents->purpose == DeviceReport::Purpose::ask && known != nullptr && known->noise;
    contents->ends_survey |= is_remembered && view_.survey.take_as_surveyed(report.device, contents->links);
    acting_->false_start.on_report(now, report.device,
                                   is_remembered ? DeviceReport::Purpose::survey : contents->purpose);
    acting_->dispatcher.on_report(now, report.device, *contents);
    if (contents->has_challenge())
        merge(now, Holding{.device = report.device, .challenge = contents->challenge, .challenged_at = report.sent_at});
    const bool is_ask = contents->purpose == DeviceReport::Purpose::ask;
    const bool is_plea = contents->purpose == DeviceReport::Purpose::plea;
    const bool is_survey = contents->purpose == DeviceReport::Purpose::survey;
    if (contents->noise || !contents->links.empty())
        view_.survey.add({report.device, 0, contents->noise, contents->links}, !is_ask && !is_plea);
    if (contents->hears_well_again) learn(now, Knowledge{.corrections = mended_links(view_.survey, report.device)});
    log_.on_report(report.device, report.sent_at, *contents);
    if (is_survey) view_.survey.on_surveyed(report.device);
    // A stray has dropped its parts for its survey, and what its neighbours once told may be why it is lost.
    const bool starts_afresh = is_survey && acting_->dispatcher.is_stray(now, report.device);
    if (starts_afresh) view_.survey.drop_far_ends(report.device, contents->links);
    const bool seemed_current = view_.is_current(report.device);
    if (!is_survey || starts_afresh) learn_holding(now, report, *contents);
    // One that has only missed a notice is first sent its part again.
    if (!is_plea || !seemed_current || view_.is_current(report.device)) request_survey(now, report.device, *contents);
}

void Coordinator::request_survey(Instant now, Address device, const DeviceReport& report) {
    const std::vector<Address> way = acting_->dispatcher.take_request(now, device, report);
    if (way.empty() || way.back() != view_.self) return;
    const std::optional<ParcelKey> key = view_.key_of(device);
    if (!key) return;
    Parcel parcel{
        .direction = Direction::down, .device = device, .route = {way.begin(), way.end() - 1}, .is_for_planless = true};
    key->seal(view_.time.mapping.to_network(now), encode_contents(SurveyRequest{}), parcel);
    joining_.send(now, parcel);
}

void Coordinator::on_parcel(Instant now, const Parcel& parcel) {
    follow_epoch(now);
    const std::optional<ParcelKey> key = acting_ ? view_.key_of(parcel.device) : std::nullopt;
    if (!key || parcel.direction != Direction::up) return;
    std::optional<ParcelKey::Opened> opened = key->open(view_.time.mapping.to_network(now), parcel);
    const std::optional<ParcelKey> other = opened ? std::nullopt : view_.key_of(parcel.device, true);
    if (other) opened = other->open(view_.time.mapping.to_network(now), parcel);
    if (!opened) return;
    view_.host.keys().on_heard(parcel.device, other.has_value());
    const Report report{parcel.device, opened->sent_at, {opened->contents.begin(), opened->contents.end()}};
    send_to_all(report);
    learn(now, report);
}

void Coordinator::on_traffic(Instant now, std::size_t body_bytes) {
    const Timing timing(view_.hardware);
    load_.add(now, to_ms(timing.slot_ticks(body_bytes) * timing.tick));
    if (acting_) acting_->courier.on_traffic(now, body_bytes);
}

void Coordinator::on_command(Instant now, std::size_t payload_bytes) {
    on_traffic(now, command_overhead_bytes + payload_bytes);
}

void Coordinator::send_grant(Instant now, const Grant& grant) {
    if (!acting_) return;
    if (const FlowSpec* flow = view_.host.find_flow(grant.flow))
        return acting_->courier.send_grant(now, flow->device, grant);
    const auto removed = view_.lists.devices_of_removed_flows.find(grant.flow);
    if (removed != view_.lists.devices_of_removed_flows.end()) acting_->courier.send_grant(now, removed->second, grant);
}

void Coordinator::on_peer_link(Instant now, Address gateway, bool up) {
    const bool has_parted = !up && peers_.contains(gateway) && peers_.at(gateway).status.parting;
    has_parted ? void(parted_.insert(gateway)) : void(parted_.erase(gateway));
    if (has_parted && ready_at_.contains(gateway)) ready_at_.at(gateway).second = now + time_to_link;
    if (const auto until = has_parted ? in_step_until(gateway) : std::nullopt) acting_->known_until[gateway] = *until;
    if (ways_.via(gateway)) return void(peers_[gateway].is_linked = up);
    up ? void(peers_[gateway] = {.is_linked = true}) : void(peers_.erase(gateway));
    if (acting_) acting_->dispatcher.on_gateways(now);
    review_at_ = now;
}

void Coordinator::follow_wires(Instant now) {
    for (const Address gateway : ways_.review(now, view_.lists.gateways, longest_peer_silence)) {
        // What was sent by the old way may be lost, as when a link goes down.
        Peer& peer = peers_[gateway];
        peer.has_our_knowledge = false;
        if (!peer.is_linked && !ways_.via(gateway)) peers_.erase(gateway);
        if (acting_) acting_->dispatcher.on_gateways(now);
    }
    // No link's end tells that a way round has lost messages.
    for (auto& [address, peer] : peers_) peer.has_our_knowledge &= is_with_us(now, peer) || !ways_.via(address);
}

void Coordinator::on_peer(Instant now, Address gateway, ByteView bytes) {
    follow_epoch(now);
    std::optional<between_gateways::Message> message = tagged::decode<between_gateways::Message>(bytes);
    if (!message) return;
    if (const auto* status = std::get_if<Status>(&*message)) ways_.on_status(now, gateway, status->unheard);
    auto* relayed = std::get_if<Relayed>(&*message);
    if (relayed == nullptr) return on_message(now, gateway, std::move(*message));
    if (relayed->to != view_.self) return pass_on(std::move(*relayed));
    if (auto inner = tagged::decode<between_gateways::Message>(relayed->message))
        on_message(now, relayed->from, std::move(*inner));
}

void Coordinator::on_message(Instant now, Address gateway, between_gateways::Message message) {
    const auto peer = peers_.find(gateway);
    if (peer == peers_.end() || std::holds_alternative<Relayed>(message)) return;
    if (const auto* status = std::get_if<Status>(&message)) {
        if (status->epoch != peer->second.status.epoch) peer->second.has_our_knowledge = false;
        if (std::exchange(peer->second.status, *status) != *status) review_at_ = now;
        peer->second.heard_at = now;
        // One that is just back has no load yet, which would start the standby plan that its load has held back.
        if (status->ready) view_.loads[gateway] = status->load;
        if (is_with_us(now, peer->second)) acting_->flaps.merge(status->flaps);
        const std::optional<PlannedGateway>& ready = status->ready;
        if (is_with_us(now, peer->second) && ready && ready->address == gateway && ready->radios > 0)
            ready_at_[gateway] = {*ready, now};
        return;
    }
    auto& [epoch, body] = std::get<InEpoch>(message);
    if (!acting_ || epoch != view_.time.epoch) return;
    std::visit(Overloaded{[&](const Knowledge& knowledge) {
                              peer->second.gave_its_knowledge |= knowledge.is_last;
                              if (knowledge.is_last) acting_->known_until.erase(gateway);
                              learn(now, knowledge);
                          },
                          [&](const Report& report) { learn(now, report, true); },
                          [&](Order& order) { fulfil_order(gateway, order.ticket, std::move(order.order)); },
                          [&](const Plans& plans) { acting_->dispatcher.on_plans(now, plans.ticket, plans.plans); }},
               body);
}

bool Coordinator::is_with_us(Instant now, const Peer& peer) const {
    return acting_ && peer.status.epoch == view_.time.epoch && now < peer.heard_at + longest_peer_silence;
}

bool Coordinator::is_planned_for() const {
    const std::vector<Change>& changes = view_.deployment.layout().changes;
    return view_.deployment.region_of(view_.self) || std::ranges::count(changes, view_.self, &Change::absent) > 0;
}

bool Coordinator::has_handed_over(Instant now) const {
    const Layout& layout = view_.deployment.layout();
    const auto is_starting = [&](const Region& region) { return view_.cycle_at(now) <= region.notice.start_cycle; };
    if (!view_.deployment.region_of(view_.self)) return std::ranges::none_of(layout.regions, is_starting);
    const auto takes_the_cell = [&](const Change& change) {
        return change.absent == view_.self && layout.allows(change);
    };
    return std::ssize(view_.ready) - view_.is_ready(view_.self) < least_to_plan ||
           std::ranges::none_of(layout.changes, takes_the_cell);
}

void Coordinator::follow_tuning(Instant now) {
    if (!acting_ || !view_.time.tuning) return;
    acting_->surveyor.follow(now, view_.time);
    const ChannelSet channels = view_.time.tuning->at(view_.time.mapping.to_network(now - time_to_scan));
    if (channels == channel_set(view_.hardware.channels)) return;
    view_.hardware.channels = channels_in(channels);
    acting_->dispatcher.on_lists();
}

void Coordinator::forget_silent_gateways(Instant now) {
    const auto is_lost = [&](const auto& entry) { return now >= entry.second.second + longest_peer_silence; };
    // A split takes several at once, but their last words are up to a gap apart. If the first went alone, its standby
    // plan would be put in force for the others, which can't hear that until the split heals.
    for (const auto& lost : ready_at_) {
        const auto may_follow = [&](const auto& other) {
            return !is_lost(other) && other.second.second < lost.second.second + 2 * status_gap;
        };
        if (is_lost(lost) && std::ranges::any_of(ready_at_, may_follow)) return;
    }
    // A gateway that is left alone may itself be the one that has gone.
    const bool is_witness = std::ssize(ready_at_) - std::ranges::count_if(ready_at_, is_lost) >= least_to_plan;
    for (const auto& entry : ready_at_) {
        // One that still talks has chosen not to serve, or keeps the record of its own deafness.
        const bool talks = peers_.contains(entry.first) && is_with_us(now, peers_.at(entry.first));
        if (is_witness && is_lost(entry) && !talks && entry.first != view_.self && !parted_.contains(entry.first))
            acting_->flaps.on_departure(view_.time.mapping.to_network(now), entry.first);
    }
    std::erase_if(ready_at_, is_lost);
}

std::vector<PlannedGateway> Coordinator::trusted_gateways(Instant now) const {
    std::vector<PlannedGateway> all;
    std::vector<PlannedGateway> steady;
    for (const auto& [address, said] : ready_at_) {
        all.push_back(said.first);
        if (view_.deployment.region_of(address) ||
            !acting_->flaps.holds_off(view_.time.mapping.to_network(now), address))
            steady.push_back(said.first);
    }
    if (steady.size() == all.size() || std::ssize(steady) < least_to_plan) return all;
    const auto has_no_place = [&](Address device) {
        return view_.holdings.contains(device) && !view_.deployment.region_of(device);
    };
    return std::ranges::any_of(view_.lists.devices, has_no_place) ? all : steady;
}

void Coordinator::tell_status(Instant now) {
    follow_wires(now);
    const auto hears_devices = [&](const auto& peer) {
        return is_with_us(now, peer.second) && peer.second.status.hears_devices;
    };
    const NetworkTime time = view_.time.mapping.to_network(now);
    const auto flaps = [&] { return acting_ && acting_->flaps.holds_off(time, view_.self); };
    if (acting_ && deafness_.take_dropout(now, flaps()))
        acting_->flaps.on_departure(time, view_.self, FlapDamping::Cause::deafness);
    deafness_.review(now, {.has_heirs = std::ssize(ready_at_) - ready_at_.contains(view_.self) >= least_to_plan,
                           .a_peer_hears_devices = std::ranges::any_of(peers_, hears_devices),
                           .flaps = flaps()});
    Status own{
        .unheard = ways_.unheard(), .hears_devices = deafness_.hears_devices(now), .parting = parting_, .at = time};
    if (acting_) own.epoch = view_.time.epoch;
    if (acting_) own.flaps = acting_->flaps.records();
    if (acting_ && group_ && serving_ && !handing_over_ && !deafness_.is_deaf(now) &&
        (acting_->surveyed || is_planned_for()))
        own.ready = {view_.self, *group_, static_cast<std::uint8_t>(radios_)};
    own.load = view_.loads[view_.self] = {static_cast<std::uint16_t>(std::min(100 * load_.at(now), 1e4)),
                                          acting_ && acting_->courier.is_full(now),
                                          acting_ && acting_->courier.has_an_alarm(now)};
    if (own.ready) ready_at_[view_.self] = {*own.ready, now};
    for (auto& [address, peer] : peers_) {
        own.knows_until = acting_ && acting_->known_until.contains(address) ? in_step_until(address) : std::nullopt;
        if (std::exchange(peer.told, own) != own || now >= peer.told_at + status_gap) {
            peer.told_at = now;
            send_bytes(address, tagged::encoded(between_gateways::Message{own}));
        }
        if (!is_with_us(now, peer) || std::exchange(peer.has_our_knowledge, true)) continue;
        const std::optional<NetworkTime> known = peer.status.knows_until;
        const Instant since = known ? view_.time.mapping.to_local(*known) - most_time_correction : Instant::min();
        for (Knowledge& knowledge : knowledge_since(since)) send(address, std::move(knowledge));
    }
    if (!acting_) return;
    forget_silent_gateways(now);
    const std::vector<PlannedGateway> ready = trusted_gateways(now);
    if (std::exchange(view_.ready, ready) == ready) return;
    acting_->dispatcher.on_gateways(now);
    acting_->courier.reconsider(now);
}

void Coordinator::report_own_news(Instant now) {
    std::optional<DeviceReport> own =
        acting_->surveyor.poll(now, findings_of(joining_), [&] { return joining_.survey(now).front(); });
    if (!own) return;
    own->held = acting_->keeper.running();
    const Report report{view_.self, view_.time.mapping.to_network(now), encode_contents(*own, view_.hardware)};
    send_to_all(report);
    learn(now, report);
}

void Coordinator::share_signs_of_life(Instant now) {
    if (heard_.empty() || now < heard_shared_at_ + signs_of_life_gap) return;
    heard_shared_at_ = now;
    Knowledge news{.heard = std::exchange(heard_, {})};
    if (!acting_) return;
    std::ranges::sort(news.heard);
    news.heard.erase(std::unique(news.heard.begin(), news.heard.end()), news.heard.end());
    send_to_all(news);
    learn(now, news);
}

void Coordinator::check_survey(Instant now) {
    for (const Sighting& sighting : joining_.take_sightings()) {
        if (!acting_ || !acting_->surveyed) return;
        const Knowledge news{.corrections = acting_->survey_check.on_sighting(sighting)};
        if (news.corrections.empty()) continue;
        send_to_all(news);
        learn(now, news);
    }
}

bool Coordinator::keeps_survey(Instant now) {
    const auto has_devices = [](const Region& region) { return !region.members.devices.empty(); };
    const bool is_first = !view_.ready.empty() && view_.ready.front().address == view_.self;
    if (!is_first || false_starts_ == most_false_starts ||
        std::ranges::any_of(view_.deployment.layout().regions, has_devices))
        return true;
    const FalseStart::Verdict verdict = acting_->false_start.verdict(now, view_.lists.devices.size());
    if (verdict == FalseStart::Verdict::start_again) {
        ++false_starts_;
        joining_.start_again(now);
        follow_epoch(now);
    }
    return verdict == FalseStart::Verdict::go_on;
}

void Coordinator::run(Instant now) {
    follow_epoch(now);
    const bool courier_is_busy = acting_ && !acting_->courier.run(now);
    if (now < review_at_ + (courier_is_busy ? patience_with_the_courier : 0s)) return;
    review_at_ = now + review_gap;
    follow_tuning(now);
    if (acting_ && now >= joining_.surveyed_at() && !std::exchange(acting_->surveyed, true)) {
        // One that has restarted has heard too little to replace what its peers have kept for it.
        const bool is_needed = joining_.report_spread() > 0s || !is_planned_for();
        Knowledge own;
        for (const RadioSurvey& radio : joining_.survey(now)) own.survey.push_back(to_report(radio, view_.hardware));
        if (is_needed) {
            send_to_all(own);
            learn(now, own);
        }
    }
    tell_status(now);
    if (acting_) report_own_news(now);
    share_signs_of_life(now);
    check_survey(now);
    if (!acting_ || now < acting_->since + time_to_learn) return;
    const bool knows_all = std::ranges::all_of(
        peers_, [&](const auto& peer) { return !is_with_us(now, peer.second) || peer.second.gave_its_knowledge; });
    const Instant reports_end = acting_->surveyed ? joining_.surveyed_at() + joining_.report_spread() : never;
    if (!knows_all) return;
    stored_survey_.recall(view_.deployment.layout().version != 0);
    if (!view_.deployment.layout().regions.empty() && !stored_plan_.save_some(now)) stored_survey_.save_some();
    if (is_choked(now, view_)) {
        joining_.start_again(now);
        return follow_epoch(now);
    }
    if (keeps_survey(now)) acting_->dispatcher.review(now, reports_end);
}

Instant Coordinator::next_wakeup() const {
    return std::min(review_at_, acting_ ? acting_->courier.next_wakeup() : never);
}

Buffer Coordinator::save(Instant since) const {
    Saved saved{view_.time.epoch, knowledge_since(since)};
    if (acting_) saved.changed = acting_->changed.save(since);
    for (const auto& [address, load] : view_.loads) {
        const auto ready = std::ranges::find(view_.ready, address, &PlannedGateway::address);
        saved.gateways.push_back(
            {address, load, in_step_until(address), ready != view_.ready.end() ? std::optional(*ready) : std::nullopt});
    }
    return tagged::encoded(saved);
}

void Coordinator::resume(Instant now, ByteView saved) {
    follow_epoch(now);
    const std::optional<Saved> before = tagged::decode<Saved>(saved);
    if (!acting_ || !before || before->epoch != view_.time.epoch) return;
    // An earlier place only adds to its knowledge.
    for (const auto& gateway : view_.loads.empty() ? before->gateways : std::vector<Saved::Gateway>()) {
        // By the loads it knows that an alarm is on, which must go on holding the standby plans back.
        view_.loads[gateway.address] = gateway.load;
        if (gateway.known_until) acting_->known_until[gateway.address] = *gateway.known_until;
        if (!gateway.ready) continue;
        view_.ready.push_back(*gateway.ready);
        ready_at_[gateway.address] = {*gateway.ready, now + time_to_link};
        parted_.insert(gateway.address);
    }
    // None of this is news.
    const ChangedNodes changed = acting_->changed;
    for (const Knowledge& knowledge : before->knowledge) learn(now, knowledge);
    acting_->changed = changed;
    acting_->changed.resume(before->changed);
    // The radios are not yet waiting for it.
    while (!acting_->courier.run(now)) {
    }
}

}  // namespace punctual::mesh
