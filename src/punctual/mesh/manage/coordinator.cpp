#include "punctual/mesh/manage/coordinator.hpp"

#include <algorithm>
#include <memory>

#include "punctual/core/overloaded.hpp"

namespace punctual::mesh {

using namespace between_gateways;

namespace {

constexpr Duration review_gap = 50ms;
constexpr Duration status_gap = 100ms;
constexpr Duration longest_silence = 3 * status_gap;
/// A gateway that has just started gives its peers this long to link, and to tell it of a plan that is running.
constexpr Duration time_to_learn = 1s;

}  // namespace

Coordinator::Coordinator(Instant now, const RootCarrierPorts& ports, Joining& joining, PlanRunner& runner,
                         SendToPeer send_to_peer)
    : view_{.self = ports.config.address, .hardware = ports.config.hardware, .host = ports.host},
      secret_(ports.keys.device),
      radios_(ports.radios.size()),
      random_seed_(ports.config.random_seed),
      joining_(joining),
      runner_(runner),
      send_to_peer_(std::move(send_to_peer)),
      review_at_(now) {}

void Coordinator::set_directory(const Directory& directory) {
    view_.lists = Lists(directory);
    view_.survey.keep_only(view_.lists.nodes);
    if (acting_) acting_->dispatcher.on_lists();
}

template <class Result>
void Coordinator::compute(std::function<Computed<Result>()> work, std::function<void(Instant, const Result&)> done) {
    const auto computed = std::make_shared<Computed<Result>>();
    view_.host.compute([computed, work = std::move(work)] { return (*computed = work()).work; },
                       [this, computed, done = std::move(done), epoch = view_.time.epoch](Instant now) {
                           follow_epoch(now);
                           if (acting_ && view_.time.epoch == epoch) done(now, computed->result);
                       });
}

void Coordinator::fulfil_order(Address asker, Dispatcher::Ticket ticket, PlanOrder order) {
    compute<std::vector<EncodedPlan>>(
        [order = std::move(order), hardware = view_.hardware] { return fulfil(order, hardware); },
        [this, asker, ticket](Instant now, const std::vector<EncodedPlan>& plans) {
            asker == view_.self ? acting_->dispatcher.on_plans(now, ticket, plans) : send(asker, Plans{ticket, plans});
        });
}

void Coordinator::follow_epoch(Instant now) {
    const std::optional<SharedTime>& time = joining_.time();
    const bool is_same = time && acting_ && time->epoch == view_.time.epoch;
    if (time) view_.time = *time;
    if (is_same || (!time && !acting_)) return;
    acting_.reset();
    view_.deployment = {};
    view_.holdings.clear();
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
                    [plant = std::move(plant), hardware = view_.hardware] { return divide(plant, hardware); },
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
    acting_.emplace(
        Acting{Dispatcher(view_, secret_, std::move(ports)), Courier(view_, joining_, radios_, random_seed_), now});
}

void Coordinator::send(Address gateway, decltype(InEpoch::body) body) {
    send_to_peer_(gateway, encoded(between_gateways::Message{InEpoch{view_.time.epoch, std::move(body)}}));
}

void Coordinator::send_to_all(decltype(InEpoch::body) body) {
    const Buffer bytes = encoded(between_gateways::Message{InEpoch{view_.time.epoch, std::move(body)}});
    for (const auto& [address, peer] : peers_) {
        if (peer.has_our_knowledge) send_to_peer_(address, bytes);
    }
}

Knowledge Coordinator::all_knowledge() const {
    Knowledge all{.survey = view_.survey.among(view_.lists.nodes), .plans = view_.deployment.whole(), .is_all = true};
    for (const auto& [device, holding] : view_.holdings) all.holdings.push_back(holding);
    return all;
}

void Coordinator::learn(Instant now, const Holding& holding) {
    Holding& known = view_.holdings.try_emplace(holding.device, holding).first->second;
    if (holding.told_at < known.told_at) return;
    const bool has_lost_it = holding.version < known.version;
    known = holding;
    if (has_lost_it) acting_->courier.on_wanted(now, holding.device);
}

void Coordinator::learn(Instant now, const Knowledge& knowledge) {
    for (const RadioReport& report : knowledge.survey) view_.survey.add(report, !knowledge.is_all);
    for (const Holding& holding : knowledge.holdings) learn(now, holding);
    if (knowledge.plans.layout.version == 0) return;
    view_.deployment.merge(knowledge.plans);
    for (const Part& part : knowledge.plans.parts) {
        if (!view_.is_current(part.node)) acting_->courier.on_wanted(now, part.node);
    }
    const Part* own = view_.deployment.find(view_.self);
    const std::optional<ParcelKey> key = view_.key_of(view_.self);
    if (own == nullptr || !key || std::exchange(acting_->adopted, own->version) == own->version) return;
    if (std::optional<Assignment> assignment =
            own->assignment.open(*key, own->version, view_.self, radios_, view_.hardware))
        runner_.adopt(now, std::move(*assignment));
}

void Coordinator::learn(Instant now, const Report& report) {
    const std::optional<DeviceReport> contents = decode_report(report.contents, view_.hardware);
    if (!contents || !std::ranges::binary_search(view_.lists.nodes, report.device)) return;
    const bool is_survey = contents->purpose == DeviceReport::Purpose::survey;
    if (contents->noise || !contents->links.empty())
        view_.survey.add({report.device, 0, contents->noise, contents->links}, is_survey);
    if (!is_survey) learn(now, Holding{report.device, report.sent_at, contents->held.value_or(0)});
    const bool asks = !is_survey && contents->purpose != DeviceReport::Purpose::confirm;
    if (asks && !view_.is_current(report.device)) acting_->courier.on_asked(now, report.device);
    acting_->dispatcher.on_report(now, report.device, *contents);
}

void Coordinator::on_parcel(Instant now, const Parcel& parcel) {
    follow_epoch(now);
    const std::optional<ParcelKey> key = acting_ ? view_.key_of(parcel.device) : std::nullopt;
    if (!key || parcel.direction != Direction::up) return;
    const std::optional<ParcelKey::Opened> opened = key->open(view_.time.mapping.to_network(now), parcel);
    if (!opened) return;
    const Report report{parcel.device, opened->sent_at, {opened->contents.begin(), opened->contents.end()}};
    send_to_all(report);
    learn(now, report);
}

void Coordinator::send_grant(Instant now, const Grant& grant) {
    if (!acting_) return;
    if (const FlowSpec* flow = view_.host.find_flow(grant.flow))
        return acting_->courier.send_grant(now, flow->device, grant);
    const auto removed = view_.lists.devices_of_removed_flows.find(grant.flow);
    if (removed != view_.lists.devices_of_removed_flows.end()) acting_->courier.send_grant(now, removed->second, grant);
}

void Coordinator::on_peer_link(Instant now, Address gateway, bool up) {
    up ? void(peers_[gateway] = {}) : void(peers_.erase(gateway));
    review_at_ = now;
}

void Coordinator::on_peer(Instant now, Address gateway, ByteView bytes) {
    follow_epoch(now);
    std::optional<between_gateways::Message> message = decode<between_gateways::Message>(bytes, codec::Source::message);
    const auto peer = peers_.find(gateway);
    if (!message || peer == peers_.end()) return;
    if (const auto* status = std::get_if<Status>(&*message)) {
        if (status->epoch != peer->second.status.epoch) peer->second.has_our_knowledge = false;
        if (std::exchange(peer->second.status, *status) != *status) review_at_ = now;
        peer->second.heard_at = now;
        return;
    }
    auto& [epoch, body] = std::get<InEpoch>(*message);
    if (!acting_ || epoch != view_.time.epoch) return;
    std::visit(Overloaded{[&](const Knowledge& knowledge) {
                              peer->second.gave_its_knowledge |= knowledge.is_all;
                              learn(now, knowledge);
                          },
                          [&](const Report& report) { learn(now, report); },
                          [&](Order& order) { fulfil_order(gateway, order.ticket, std::move(order.order)); },
                          [&](const Plans& plans) { acting_->dispatcher.on_plans(now, plans.ticket, plans.plans); }},
               body);
}

bool Coordinator::is_with_us(Instant now, const Peer& peer) const {
    return acting_ && peer.status.epoch == view_.time.epoch && now < peer.heard_at + longest_silence;
}

void Coordinator::tell_status(Instant now) {
    Status own;
    if (acting_) own.epoch = view_.time.epoch;
    if (acting_ && group_ && serving_ && view_.survey.has(view_.self))
        own.ready = {view_.self, *group_, static_cast<std::uint8_t>(radios_)};
    std::vector<PlannedGateway> ready;
    if (own.ready) ready.push_back(*own.ready);
    for (auto& [address, peer] : peers_) {
        if (std::exchange(peer.told, own) != own || now >= peer.told_at + status_gap) {
            peer.told_at = now;
            send_to_peer_(address, encoded(between_gateways::Message{own}));
        }
        if (!is_with_us(now, peer)) continue;
        if (!std::exchange(peer.has_our_knowledge, true)) send(address, all_knowledge());
        if (peer.status.ready && peer.status.ready->address == address && peer.status.ready->radios > 0)
            ready.push_back(*peer.status.ready);
    }
    std::ranges::sort(ready, {}, &PlannedGateway::address);
    if (acting_) acting_->dispatcher.set_ready(now, ready);
}

void Coordinator::report_broken_links(Instant now) {
    if (now < acting_->may_report_at) return;
    DeviceReport own{.purpose = DeviceReport::Purpose::broken, .held = acting_->adopted};
    for (const auto& [neighbour, since] : runner_.broken_links()) {
        if (now >= worth_reporting_at(since, view_.hardware)) own.broken.push_back(neighbour);
    }
    if (own.broken.empty()) return;
    acting_->may_report_at = worth_reporting_at(now, view_.hardware);
    const Report report{view_.self, view_.time.mapping.to_network(now), encode_contents(own, view_.hardware)};
    send_to_all(report);
    learn(now, report);
}

void Coordinator::run(Instant now) {
    follow_epoch(now);
    if (acting_) acting_->courier.run(now);
    if (now < review_at_) return;
    review_at_ = now + review_gap;
    if (acting_ && now >= joining_.surveyed_at() && !std::exchange(acting_->surveyed, true)) {
        // One that came late has heard too little to replace what its peers have kept for it.
        const bool is_needed = joining_.report_spread() > 0s || !view_.survey.has(view_.self);
        Knowledge own;
        for (const RadioSurvey& radio : joining_.survey(now)) own.survey.push_back(to_report(radio, view_.hardware));
        if (is_needed) {
            send_to_all(own);
            learn(now, own);
        }
    }
    tell_status(now);
    if (acting_) report_broken_links(now);
    if (!acting_ || now < acting_->since + time_to_learn) return;
    const bool knows_all = std::ranges::all_of(
        peers_, [&](const auto& peer) { return !is_with_us(now, peer.second) || peer.second.gave_its_knowledge; });
    const Instant reports_end = acting_->surveyed ? joining_.surveyed_at() + joining_.report_spread() : never;
    if (knows_all) acting_->dispatcher.review(now, reports_end);
}

Instant Coordinator::next_wakeup() const {
    return std::min(review_at_, acting_ ? acting_->courier.next_wakeup() : never);
}

Buffer Coordinator::save() const { return encoded(InEpoch{view_.time.epoch, all_knowledge()}); }

void Coordinator::resume(Instant now, ByteView saved) {
    follow_epoch(now);
    const std::optional<InEpoch> before = decode<InEpoch>(saved);
    const Knowledge* knowledge = before ? std::get_if<Knowledge>(&before->body) : nullptr;
    if (acting_ && knowledge != nullptr && before->epoch == view_.time.epoch) learn(now, *knowledge);
}

}  // namespace punctual::mesh
