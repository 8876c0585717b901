#include "punctual/mesh/manage/dispatcher.hpp"

#include <algorithm>

#include "punctual/mesh/manage/passing_losses.hpp"
#include "punctual/mesh/manage/standby.hpp"
#include "punctual/mesh/manage/stranded.hpp"

namespace punctual::mesh {
namespace {

/// A gateway that is gone for less is in a planned restart, or its link has had a hiccup.
constexpr Duration patience_with_a_loss = 400ms;
/// One that is nobody's parent has time to restart.
constexpr Duration patience_with_an_idle_one = 3s;
/// One that comes back may go again, and the plan works without it.
constexpr Duration patience_with_a_return = 1s;
/// In cycles: with no report for this long, the rest are lost or their devices are off.
constexpr int reports_quiet = 20;
/// In cycles: the longest wait for a cold start's reports after the last has set out.
constexpr int reports_journey = 150;
/// Of one radio's time. While no gateway has this load, whole plans arrive quickly and harm no flow.
constexpr std::size_t least_percent_to_annex = 33;
/// The plant is divided anew once one device in so many has joined a region since the last time.
constexpr std::size_t devices_for_a_latecomer = 5;
constexpr Duration rest_after_unsound_plan = 2s;
/// A whole plan or a hop key that is made without a gateway strands the devices that only it can reach, which then take
/// 10 s to find again. So those wait this long for it. Gateways refuse a revoked device's messages meanwhile.
constexpr Duration patience_with_an_outage = 15s;

/// The parts in force of all other nodes.
std::vector<EncodedPlan> parts_outside(const PlantView& view, const Members& members) {
    std::vector<EncodedPlan> parts;
    for (const Address node : view.lists.nodes) {
        const Part* part = view.deployment.find(node);
        if (part != nullptr && !members.contains(node)) parts.push_back({node, part->parent, part->assignment.plan});
    }
    return parts;
}

bool has_annexed_cell(const Layout& layout) {
    return std::ranges::any_of(layout.regions, [](const Region& region) { return region.notice.annexes; }) ||
           std::ranges::any_of(layout.changes, &Change::annexes);
}

}  // namespace

Dispatcher::Dispatcher(PlantView& view, Ports ports)
    : view_(view), ports_(std::move(ports)), changeover_(view), standbys_(view), repairs_(view) {}

void Dispatcher::on_gateways(Instant now) {
    ready_since_ = now;
    has_tried_annexing_ = false;
    // Another gateway may have let the lists go by while it was the first.
    lists_changed_ = true;
    rounds_.clear();
    standbys_.forget_tries();
    stranded_.clear();
}

void Dispatcher::on_lists() {
    lists_changed_ = true;
    stranded_.clear();
}

void Dispatcher::on_report(Instant now, Address node, const DeviceReport& report) {
    using enum DeviceReport::Purpose;
    if (report.purpose == survey || report.ends_survey) last_survey_at_ = now;
    if (report.ends_survey) surveyed_.insert(node);
    repairs_.on_report(now, node, report, ready_since_);
}

bool Dispatcher::has_all_reports(Instant now, Instant reports_end) const {
    if (surveyed_.size() >= view_.lists.devices.size()) return true;
    if (now < reports_end) return false;
    const Duration cycle = Timing(view_.hardware).cycle();
    return now >= std::min(std::max(last_survey_at_, reports_end) + reports_quiet * cycle,
                           reports_end + reports_journey * cycle);
}

std::vector<PlannedGateway> Dispatcher::gateways_to_plan() const {
    std::vector<PlannedGateway> gateways = view_.ready;
    if (stranded_.empty() && gateways.size() > 1)
        std::erase_if(gateways, [&](const PlannedGateway& gateway) { return gateway.address == view_.lists.changing; });
    return gateways;
}

bool Dispatcher::needs_new_regions(Instant now) const {
    const Layout& layout = view_.deployment.layout();
    std::vector<const Region*> regions;
    for (const Region& region : layout.regions) regions.push_back(&region);
    for (const Change& change : layout.changes) {
        if (!view_.wants(change)) continue;
        std::erase_if(regions, [&](const Region* region) { return change.ends(region->name); });
        for (const Region& region : change.regions) regions.push_back(&region);
    }
    const std::vector<PlannedGateway> wanted = gateways_to_plan();
    const auto is_wanted = [&](const PlannedGateway& gateway) { return std::ranges::count(wanted, gateway) > 0; };
    std::size_t planned = 0;
    for (const Region* region : regions) {
        if (!view_.can_run(*region)) {
            const auto is_cut_off = [&](Address device) { return view_.way_in_force(now, device).empty(); };
            return now >= ready_since_ + (std::ranges::any_of(region->members.devices, is_cut_off)
                                              ? patience_with_a_loss
                                              : patience_with_an_idle_one);
        }
        if (!std::ranges::all_of(region->members.gateways, is_wanted)) return true;
        planned += region->members.gateways.size();
    }
    // Borders that were drawn without many of the devices would part others from their best neighbours.
    if (regions.size() > 1 && devices_for_a_latecomer * joined_since_drawn_.size() > view_.lists.devices.size() &&
        !view_.is_changing())
        return true;
    return planned < wanted.size() && now >= ready_since_ + (planned > 0 ? patience_with_a_return : 0s);
}

void Dispatcher::review(Instant now, Instant reports_end) {
    const Layout& layout = view_.deployment.layout();
    if (view_.ready.empty() || view_.ready.front().address != view_.self) return;
    // One that hears no peer has been cut off or frozen, or is about to stop serving.
    if (view_.ready.size() < std::min<std::size_t>(2, view_.lists.gateways.size())) return;
    // With outdated lists or keys it would leave out new devices, and give the hop key to revoked ones.
    if (view_.lists.version < layout.lists_version || view_.host.keys().hop_renewals() < layout.hop_key.renewals)
        return;
    if (mend_next_plan(now)) return;
    if (std::optional<Layout> next = changeover_.review(now, !rounds_.empty())) {
        lists_changed_ = true;
        awaits_urgent_plan_ &= next->starts == layout.starts;
        std::erase_if(rounds_, [](const auto& round) { return !round.second.absent; });
        return ports_.issue(now, {std::move(*next)});
    }
    if (is_planning(std::nullopt) || now < rests_until_) return;
    if (layout.version == 0 ? has_all_reports(now, reports_end) : needs_new_regions(now) || repairs_.take_redraw(now)) {
        if (!begin_annexing(now)) redraw(now, layout.regions, {gateways_to_plan(), view_.lists.devices}, std::nullopt);
        return;
    }
    const auto can_run = [&](const Region& region) { return view_.can_run(region); };
    if (!std::ranges::all_of(layout.regions, can_run)) return;
    if (layout.regions.empty() || (!begin_jobs(now) && !view_.is_changing())) begin_standbys(now);
}

bool Dispatcher::begin_annexing(Instant now) {
    const std::vector<Region>& regions = view_.deployment.layout().regions;
    const auto can_run = [&](const Region& region) { return view_.can_run(region); };
    const auto small = [&](const Region& region) { return is_small(view_, region); };
    const auto is_busy = [&](const PlannedGateway& gateway) {
        return view_.load_of(gateway.address) >= least_percent_to_annex;
    };
    std::vector<PlannedGateway> idle = view_.ready;
    std::erase_if(idle, [&](const PlannedGateway& gateway) { return view_.deployment.region_of(gateway.address); });
    if (idle.size() != 1 || view_.lists.changing || view_.is_changing() || !std::ranges::all_of(regions, can_run) ||
        std::ranges::all_of(regions, small) || std::ranges::none_of(view_.ready, is_busy) ||
        std::exchange(has_tried_annexing_, true))
        return false;
    Round& round = begin_round(now);
    PlanOrder order = order_for(now, round, {view_.ready, view_.lists.devices}, Work::annex);
    order.annexer = idle.front();
    order.running = parts_outside(view_, {});
    const Region region{
        .members = {idle}, .channels = order.channels, .ordered_at = view_.time.mapping.to_network(now)};
    round.jobs = {{region, Work::annex, true, std::nullopt, idle.front().address}};
    repairs_.put_off_redraw(now);
    ports_.order(idle.front().address, {round.id, 0}, std::move(order));
    return true;
}

bool Dispatcher::begin_jobs(Instant now) {
    const bool awaits_a_return =
        now < ready_since_ + patience_with_an_outage &&
        std::ranges::count(view_.deployment.layout().changes, Change::Kind::comeback, &Change::kind) > 0;
    const bool may_replace = !view_.is_changing() && !awaits_a_return;
    const bool rekeys = view_.needs_new_hop_key() && may_replace;
    const std::vector<Repairs::Need> needs = repairs_.take_needs(now, !view_.is_changing());
    const auto is_some = [](const Repairs::Need& need) { return need.step.patch || need.step.whole_plan; };
    if (!rekeys && !lists_changed_ && std::ranges::none_of(needs, is_some)) return false;
    // An annexed cell's borders do not let a region be planned blind to the others.
    const auto is_whole = [](const Repairs::Need& need) { return need.step.whole_plan; };
    const Layout& layout = view_.deployment.layout();
    if (may_replace && has_annexed_cell(layout) && std::ranges::any_of(needs, is_whole)) {
        redraw(now, layout.regions, {gateways_to_plan(), view_.lists.devices}, std::nullopt);
        return true;
    }
    std::vector<Job> jobs = find_jobs(needs, may_replace);
    if (!rekeys && std::ranges::all_of(jobs, [](const Job& job) { return job.work == Work::none; })) return false;
    send_orders(now, begin_round(now), std::move(jobs));
    return true;
}

bool Dispatcher::mend_next_plan(Instant now) {
    const Layout& layout = view_.deployment.layout();
    const auto next = std::ranges::find(layout.changes, Change::Kind::next, &Change::kind);
    if (layout.regions.empty() || next == layout.changes.end() || !view_.wants(*next)) return false;
    // Its start would void the patch, and a patch of the plan in force may bring it newcomers.
    if (is_planning(std::nullopt)) return true;
    std::vector<Job> jobs;
    for (const Repairs::Need& need : repairs_.take_needs(now, *next)) {
        Job& job = jobs.emplace_back(Job{next->regions[jobs.size()], need.step.patch ? Work::extend : Work::none});
        for (const Address newcomer : need.newcomers) job.region.members.add(newcomer);
    }
    if (std::ranges::count(jobs, Work::extend, &Job::work) == 0) return false;
    changeover_.on_patch(next->edition);
    send_orders(now, begin_round(now), std::move(jobs));
    return true;
}

bool Dispatcher::is_planning(std::optional<Address> absent) const {
    return std::ranges::any_of(rounds_, [&](const auto& round) { return round.second.absent == absent; });
}

void Dispatcher::begin_standbys(Instant now) {
    for (const PlannedGateway& gateway : view_.ready) {
        // Once a plan runs, a patch must not have to wait behind several of them.
        if (view_.deployment.layout().regions.empty() ? is_planning(gateway.address) : !rounds_.empty()) continue;
        std::vector<Region> regions = standbys_.take_due(now, gateway.address);
        const Members members = survivors(regions, gateway.address);
        if (!regions.empty()) redraw(now, std::move(regions), members, gateway.address);
    }
}

void Dispatcher::redraw(Instant now, std::vector<Region> regions, const Members& members,
                        std::optional<Address> absent) {
    Round& round = begin_round(now);
    round.redrawn = std::move(regions);
    round.absent = absent;
    if (!absent) joined_since_drawn_.clear();
    if (members.gateways.empty()) return issue_if_complete(now, round);
    ports_.divide(round.id, order_for(now, round, members, Work::replace));
}

std::vector<Dispatcher::Job> Dispatcher::find_jobs(const std::vector<Repairs::Need>& needs, bool may_replace) {
    const auto is_listed = [&](Address device) { return std::ranges::binary_search(view_.lists.devices, device); };
    std::vector<Job> jobs;
    for (const Region& region : view_.deployment.layout().regions) {
        const Repairs::Need& need = needs[jobs.size()];
        Job& job = jobs.emplace_back(Job{.region = region});
        std::vector<Address>& devices = job.region.members.devices;
        const bool outdated = may_replace && lists_changed_ &&
                              (std::erase_if(devices, std::not_fn(is_listed)) > 0 ||
                               digest(view_.lists.flows_of(devices)) != region.flows_digest ||
                               region.channels != view_.hardware.channels);
        job.work = outdated || need.step.whole_plan ? Work::replace : need.step.patch ? Work::extend : Work::none;
        if (job.work == Work::replace) job.is_urgent = need.step.is_jammed || awaits_urgent_plan_;
        for (const Repairs::Need& other : needs) {
            for (const Address leaver : other.newcomers) {
                if (std::erase(devices, leaver) > 0) job.work = std::max(job.work, Work::extend);
            }
        }
        joined_since_drawn_.insert(need.newcomers.begin(), need.newcomers.end());
        for (const Address newcomer : need.newcomers) job.region.members.add(newcomer);
    }
    awaits_urgent_plan_ |= std::ranges::any_of(jobs, &Job::is_urgent);
    lists_changed_ &= !may_replace;
    return jobs;
}

PlanOrder Dispatcher::order_for(Instant now, const Round& round, const Members& members, Work work) const {
    const auto has_reported = [&](Address node) { return view_.is_ready(node) || view_.holdings.contains(node); };
    // An annexed cell shares its air with the others. And with only its own links, a survey would make many look
    // one-way.
    const bool sees_all = work == Work::extend && has_annexed_cell(view_.deployment.layout());
    PlanOrder order{members, round.lists.flows_of(members.devices),
                    view_.survey.among(sees_all ? view_.lists.nodes : members.nodes(), has_reported)};
    if (sees_all) order.beside = parts_outside(view_, members);
    order.channels = view_.hardware.channels;
    order.is_first = !round.absent && view_.deployment.layout().regions.empty();
    order.stands_by = round.absent.has_value();
    excuse_absences(order.survey);
    repairs_.discount(now, order.survey, work == Work::extend);
    return order;
}

Round& Dispatcher::begin_round(Instant now) {
    // A peer may still answer an order of this gateway's last start.
    last_round_ =
        std::max<std::uint64_t>(last_round_ + 1, view_.time.mapping.to_network(now).time_since_epoch().count());
    return rounds_[last_round_] = {last_round_, view_.lists};
}

void Dispatcher::on_regions(Instant now, std::uint64_t id, const std::vector<Members>& regions) {
    if (!rounds_.contains(id)) return;
    Round& round = rounds_.at(id);
    std::vector<Job> jobs;
    jobs.reserve(regions.size());
    const auto can_run = [&](const Region& region) { return view_.can_run(region); };
    std::ptrdiff_t added_gateways = 0;
    for (const Members& members : regions) added_gateways += std::ssize(members.gateways);
    for (const Region& region : round.redrawn) added_gateways -= std::ssize(region.members.gateways);
    const bool is_urgent = round.absent || added_gateways > 0 || !std::ranges::all_of(round.redrawn, can_run);
    for (const Members& members : regions) {
        // A region that keeps its members keeps its plan, so that one gateway's fate leaves distant cells alone.
        const auto kept = std::ranges::find_if(round.redrawn, [&](const Region& region) {
            return region.members.gateways == members.gateways && region.members.devices == members.devices;
        });
        jobs.push_back(kept != round.redrawn.end() ? Job{*kept} : Job{{members}, Work::replace, is_urgent});
        if (kept != round.redrawn.end()) round.redrawn.erase(kept);
    }
    send_orders(now, round, std::move(jobs));
}

Address Dispatcher::least_busy(Address preferred) const {
    std::map<Address, int> waiting;
    for (const auto& [id, round] : rounds_) {
        if (round.jobs.empty()) ++waiting[view_.self];
        for (const Job& job : round.jobs) {
            if (job.maker && !job.plans) ++waiting[*job.maker];
        }
    }
    for (const PlannedGateway& gateway : view_.ready) {
        if (waiting[gateway.address] < waiting[preferred]) preferred = gateway.address;
    }
    return preferred;
}

void Dispatcher::send_orders(Instant now, Round& round, std::vector<Job> jobs) {
    round.jobs = std::move(jobs);
    for (std::uint32_t place = 0; place < round.jobs.size(); ++place) {
        Job& job = round.jobs[place];
        if (job.work == Work::none) continue;
        if (job.work == Work::replace && !round.absent) repairs_.on_whole_plan(now, job.region);
        PlanOrder order = order_for(now, round, job.region.members, job.work);
        if (job.work == Work::replace) {
            job.region.channels = order.channels;
            job.region.ordered_at = view_.time.mapping.to_network(now);
        }
        order.channels = job.region.channels;
        for (const Address node : job.work == Work::extend ? job.region.members.nodes() : std::vector<Address>()) {
            if (const Part* part = view_.deployment.find(job.region.planned, node))
                order.running.push_back({node, part->parent, part->assignment.plan});
        }
        job.maker = least_busy(job.region.members.gateways.front().address);
        ports_.order(*job.maker, {round.id, place}, std::move(order));
    }
    issue_if_complete(now, round);
}

void Dispatcher::on_plans(Instant now, Ticket ticket, const std::vector<EncodedPlan>& plans) {
    if (!rounds_.contains(ticket.round) || ticket.region >= rounds_.at(ticket.round).jobs.size()) return;
    Round& round = rounds_.at(ticket.round);
    if (plans.empty()) {
        rounds_.erase(ticket.round);
        lists_changed_ = true;
        rests_until_ = now + rest_after_unsound_plan;
        return;
    }
    round.jobs[ticket.region].plans = plans;
    issue_if_complete(now, round);
}

void Dispatcher::issue_if_complete(Instant now, const Round& round) {
    if (!round.is_complete()) return;
    const std::optional<PlanUpdate> update = to_update(now, round, view_);
    if (std::vector<Address> stranded = stranded_by(now, round, view_); !stranded.empty()) {
        stranded_ = std::move(stranded);
        return void(rounds_.erase(rounds_.find(round.id)));
    }
    rounds_.erase(rounds_.find(round.id));
    if (update) ports_.issue(now, *update);
}

}  // namespace punctual::mesh
