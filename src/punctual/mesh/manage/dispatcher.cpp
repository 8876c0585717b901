#include "punctual/mesh/manage/dispatcher.hpp"

#include <algorithm>

#include "punctual/mesh/manage/courier.hpp"

namespace punctual::mesh {
namespace {

/// A gateway that is gone for less is in a planned restart, or its link has had a hiccup.
constexpr Duration patience_with_a_loss = 300ms;
/// One that comes back may go again, and the plan works without it.
constexpr Duration patience_with_a_return = 5s;
/// In cycles: with no report for this long, the rest are lost or their devices are off.
constexpr int reports_quiet = 20;
/// In cycles: the longest wait for a cold start's reports after the last has set out.
constexpr int reports_journey = 150;
/// The gateways' plans cost air, so broken links earn a region one no more often.
constexpr Duration replanning_gap = 5s;
/// Devices for each gateway. A whole plan for more takes so long beside a running one, and so many miss its start, that
/// it breaks more links than it mends: `hall` fell from 0.94 to 0.01 (journal/mesh-managing-plans.md).
constexpr std::size_t most_replanned_for_a_link = 40;
constexpr Duration rest_after_unsound_plan = 2s;

Tag digest(const std::vector<FlowSpec>& flows) { return CmacKey(Key{}).tag(encoded(flows)); }

bool includes(const std::vector<PlannedGateway>& all, const std::vector<PlannedGateway>& some) {
    return std::ranges::all_of(some, [&](const PlannedGateway& one) { return std::ranges::count(all, one) > 0; });
}

}  // namespace

Dispatcher::Dispatcher(const PlantView& view, const Key& secret, Ports ports)
    : view_(view), secret_(secret), ports_(std::move(ports)) {}

void Dispatcher::set_ready(Instant now, const std::vector<PlannedGateway>& ready) {
    if (ready == ready_) return;
    ready_ = ready;
    ready_since_ = now;
    // Another gateway may have let the lists go by while it was the first.
    lists_changed_ = true;
    if (round_ && round_->gateways != ready_) round_.reset();
}

void Dispatcher::on_report(Instant now, Address node, const DeviceReport& report) {
    using enum DeviceReport::Purpose;
    const Part* part = view_.deployment.find(node);
    if (report.purpose == survey) last_survey_at_ = now;
    if (report.ends_survey) surveyed_.insert(node);
    if (part == nullptr && report.purpose != confirm) newcomers_.insert(node);
    if (part != nullptr) faults_.on_report(now, node, report, view_);
}

bool Dispatcher::has_all_reports(Instant now, Instant reports_end) const {
    if (surveyed_.size() >= view_.lists.devices.size()) return true;
    if (now < reports_end) return false;
    const Duration cycle = Timing(view_.hardware).cycle();
    return now >= std::min(std::max(last_survey_at_, reports_end) + reports_quiet * cycle,
                           reports_end + reports_journey * cycle);
}

bool Dispatcher::needs_new_regions(Instant now) const {
    std::vector<PlannedGateway> planned;
    for (const Region& region : view_.deployment.layout().regions)
        std::ranges::copy(region.members.gateways, std::back_inserter(planned));
    if (!includes(ready_, planned)) return now >= ready_since_ + patience_with_a_loss;
    return !includes(planned, ready_) && now >= ready_since_ + patience_with_a_return;
}

void Dispatcher::review(Instant now, Instant reports_end) {
    const Layout& layout = view_.deployment.layout();
    if (ready_.empty() || ready_.front().address != view_.self || round_ || now < rests_until_) return;
    // With outdated lists it would leave out new devices, and give the hop key to revoked ones.
    if (view_.lists.version < layout.lists_version) return;
    faults_.forgive(now);
    if (layout.version == 0 ? has_all_reports(now, reports_end) : needs_new_regions(now)) {
        begin_round(now);
        ports_.divide(round_->id, order_for({ready_, view_.lists.devices}));
    } else if (layout.version != 0 && (lists_changed_ || !newcomers_.empty() || !faults_.unplanned().empty())) {
        const bool all_ready = std::ranges::all_of(
            layout.regions, [&](const Region& region) { return includes(ready_, region.members.gateways); });
        if (!all_ready) return;
        std::vector<Job> jobs = find_jobs(now);
        const bool idle = std::ranges::all_of(jobs, [](const Job& job) { return job.work == Work::none; });
        if (idle && layout.revocations == view_.lists.revocations) return;
        begin_round(now);
        send_orders(now, std::move(jobs));
    }
}

std::optional<std::size_t> Dispatcher::region_for(Address newcomer) const {
    std::optional<std::size_t> region;
    int best = -1;
    for (const LinkReport& link : view_.survey.links_of(newcomer)) {
        const std::optional<std::size_t> place = view_.deployment.region_of(link.from);
        if (!place || link.best <= best) continue;
        best = link.best;
        region = place;
    }
    return region;
}

std::vector<Dispatcher::Job> Dispatcher::find_jobs(Instant now) {
    const auto is_listed = [&](Address device) { return std::ranges::binary_search(view_.lists.devices, device); };
    std::vector<Job> jobs;
    for (const Region& region : view_.deployment.layout().regions) {
        Job& job = jobs.emplace_back(Job{region});
        std::vector<Address>& devices = job.region.members.devices;
        const bool outdated = lists_changed_ && (std::erase_if(devices, std::not_fn(is_listed)) > 0 ||
                                                 digest(view_.lists.flows_of(devices)) != region.flows_digest);
        const bool may_replan = view_.cycle_at(now - replanning_gap) >= region.start_cycle &&
                                devices.size() <= most_replanned_for_a_link * region.members.gateways.size();
        const bool broken = may_replan && std::ranges::any_of(faults_.unplanned(), [&](Address node) {
                                return view_.deployment.region_of(node) == jobs.size() - 1;
                            });
        if (outdated || broken) job.work = Work::replace;
    }
    lists_changed_ = false;
    for (const Address newcomer : std::exchange(newcomers_, {})) {
        const std::optional<std::size_t> place = region_for(newcomer);
        if (!place || !is_listed(newcomer) || view_.deployment.region_of(newcomer)) continue;
        Job& job = jobs[*place];
        std::vector<Address>& devices = job.region.members.devices;
        devices.insert(std::ranges::lower_bound(devices, newcomer), newcomer);
        job.work = std::max(job.work, Work::extend);
    }
    return jobs;
}

PlanOrder Dispatcher::order_for(const Members& members) const {
    PlanOrder order{members, round_->lists.flows_of(members.devices), view_.survey.among(members.nodes())};
    faults_.discount(order.survey);
    return order;
}

void Dispatcher::begin_round(Instant now) {
    // A peer may still answer an order of this gateway's last start.
    rounds_ = std::max<std::uint64_t>(rounds_ + 1, view_.time.mapping.to_network(now).time_since_epoch().count());
    round_ = {rounds_, ready_, view_.lists};
}

void Dispatcher::on_regions(Instant now, std::uint64_t round, const std::vector<Members>& regions) {
    if (!round_ || round_->id != round) return;
    std::vector<Job> jobs;
    jobs.reserve(regions.size());
    for (const Members& members : regions) jobs.push_back({{members}, Work::replace});
    send_orders(now, std::move(jobs));
}

void Dispatcher::send_orders(Instant now, std::vector<Job> jobs) {
    round_->jobs = std::move(jobs);
    for (std::uint32_t place = 0; place < round_->jobs.size(); ++place) {
        const Job& job = round_->jobs[place];
        if (job.work == Work::none) continue;
        PlanOrder order = order_for(job.region.members);
        if (job.work == Work::replace) faults_.on_planned(job.region.members.nodes());
        for (const Address node : job.work == Work::extend ? job.region.members.nodes() : std::vector<Address>()) {
            if (const Part* part = view_.deployment.find(node))
                order.running.push_back({node, part->parent, part->assignment.plan});
        }
        ports_.order(job.region.members.gateways.front().address, {round_->id, place}, std::move(order));
    }
    issue_if_complete(now);
}

void Dispatcher::on_plans(Instant now, Ticket ticket, const std::vector<EncodedPlan>& plans) {
    if (!round_ || round_->id != ticket.round || ticket.region >= round_->jobs.size()) return;
    if (plans.empty()) {
        round_.reset();
        lists_changed_ = true;
        rests_until_ = now + rest_after_unsound_plan;
        return;
    }
    round_->jobs[ticket.region].plans = plans;
    issue_if_complete(now);
}

/// `switching` gets the places in `update` of those parts that must start together.
void Dispatcher::add_parts(Instant now, const Job& job, bool rekeys, PlanUpdate& update,
                           std::vector<std::size_t>& switching) const {
    std::vector<EncodedPlan> plans = job.plans.value_or(std::vector<EncodedPlan>());
    Region& region = update.layout.regions.emplace_back(job.region);
    for (const Address node : rekeys && !job.plans ? region.members.nodes() : std::vector<Address>()) {
        if (const Part* part = view_.deployment.find(node))
            plans.push_back({node, part->parent, part->assignment.plan});
    }
    const bool is_whole = rekeys || job.work == Work::replace;
    if (is_whole) region.planned = update.layout.version;
    if (job.plans) region.members.devices.clear();
    for (const EncodedPlan& plan : plans) {
        if (job.plans && plan.parent) region.members.devices.push_back(plan.node);
        const Part* before = view_.deployment.find(plan.node);
        const std::optional<ParcelKey> key = view_.key_of(plan.node);
        if (!key || (!is_whole && before != nullptr && before->assignment.plan == plan.bytes)) continue;
        if (is_whole) switching.push_back(update.parts.size());
        update.parts.push_back(
            {plan.node,
             update.layout.version,
             plan.parent,
             view_.deployment.parent_at(plan.node, view_.cycle_at(now)),
             {region.start_cycle, key->wrap(update.layout.hop_key, update.layout.version), plan.bytes}});
    }
    if (job.plans) region.flows_digest = digest(round_->lists.flows_of(region.members.devices));
}

void Dispatcher::issue_if_complete(Instant now) {
    if (std::ranges::any_of(round_->jobs, [](const Job& job) { return job.work != Work::none && !job.plans; })) return;
    const Layout& before = view_.deployment.layout();
    const auto now_ms = static_cast<PlanVersion>(view_.time.mapping.to_network(now).time_since_epoch() / 1ms);
    PlanUpdate update{
        {std::max(now_ms, before.version + 1), {}, before.hop_key, view_.lists.version, view_.lists.revocations}};
    const bool rekeys = before.version == 0 || before.revocations != view_.lists.revocations;
    if (rekeys)
        update.layout.hop_key = secret_.digest(encoded(
            std::vector<std::uint64_t>{'h', number(view_.time.epoch), update.layout.version, view_.lists.version}));

    std::vector<std::size_t> switching;
    for (const Job& job : round_->jobs) add_parts(now, job, rekeys, update, switching);
    round_.reset();
    const std::int64_t start_cycle = view_.cycle_at(now + Courier::lead_time(update, Timing(view_.hardware))) + 1;
    for (const std::size_t place : switching) update.parts[place].assignment.start_cycle = start_cycle;
    for (Region& region : update.layout.regions) {
        if (region.planned == update.layout.version) region.start_cycle = start_cycle;
    }
    if (!update.parts.empty()) ports_.issue(now, update);
}

}  // namespace punctual::mesh
