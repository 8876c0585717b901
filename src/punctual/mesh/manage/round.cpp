#include "punctual/mesh/manage/round.hpp"

#include <algorithm>

#include "punctual/mesh/manage/changeover.hpp"

namespace punctual::mesh {
namespace {

/// A change is urgent if one device in so many has no plan until it starts.
constexpr int urgent_share = 10;

Region* find_in(std::vector<Region>& regions, const Region& wanted) {
    const auto found = std::ranges::find(regions, wanted.name, &Region::name);
    return found != regions.end() && found->planned == wanted.planned ? &*found : nullptr;
}

class Issuer {
public:
    Issuer(const Round& round, const PlantView& view) : round_(round), view_(view) {}

    [[nodiscard]] std::optional<PlanUpdate> run(Instant now) const;

private:
    using Job = Round::Job;
    using Work = Round::Work;

    void add_patch(const Job& job, PlanUpdate& update) const;
    void add_whole_plan(const Job& job, Change& change, PlanUpdate& update) const;
    void set_devices(Region& region, const std::vector<EncodedPlan>& plans) const;

    const Round& round_;
    const PlantView& view_;
};

void Issuer::set_devices(Region& region, const std::vector<EncodedPlan>& plans) const {
    region.members.devices.clear();
    for (const EncodedPlan& plan : plans) {
        if (plan.parent) region.members.devices.push_back(plan.node);
    }
    region.flows_digest = digest(round_.lists.flows_of(region.members.devices));
}

void Issuer::add_patch(const Job& job, PlanUpdate& update) const {
    Layout& layout = update.layout;
    Region* region = find_in(layout.regions, job.region);
    const bool is_in_force = region != nullptr;
    for (Change& change : layout.changes) {
        if (region == nullptr && change.kind == Change::Kind::next) region = find_in(change.regions, job.region);
    }
    if (region == nullptr || !job.plans) return;
    // A patch does not allow for changed flows, so the whole plan that they need must still follow.
    const bool is_outdated = region->flows_digest != digest(round_.lists.flows_of(region->members.devices));
    const std::vector<Address> former = region->members.devices;
    set_devices(*region, *job.plans);
    if (is_outdated) region->flows_digest = 0;
    std::vector<Address> joiners;
    std::ranges::set_difference(region->members.devices, former, std::back_inserter(joiners));
    if (is_in_force && !joiners.empty()) keep_in_one_region(joiners, region->name, round_.lists, layout);
    for (const EncodedPlan& plan : *job.plans) {
        const Part* before = view_.deployment.find(region->planned, plan.node);
        const std::optional<ParcelKey> key = view_.key_of(plan.node);
        if (!key || (before != nullptr && before->assignment.plan == plan.bytes)) continue;
        // A part that is still to start keeps its share in spreading the notice.
        SealedAssignment assignment = before != nullptr && !is_in_force ? before->assignment : SealedAssignment();
        assignment.wrapped_key = key->wrap(layout.hop_key_of(region->planned), layout.version);
        assignment.plan = plan.bytes;
        assignment.patches = region->planned;
        update.parts.push_back({plan.node, layout.version, plan.parent, std::move(assignment)});
    }
}

void Issuer::add_whole_plan(const Job& job, Change& change, PlanUpdate& update) const {
    std::vector<EncodedPlan> plans = job.plans.value_or(std::vector<EncodedPlan>());
    Region& region = change.regions.emplace_back(job.region);
    // Without a new plan, only the hop key changes.
    for (const Address node : job.plans ? std::vector<Address>() : region.members.nodes()) {
        if (const Part* part = view_.deployment.find(node))
            plans.push_back({node, part->parent, part->assignment.plan});
    }
    if (job.plans) set_devices(region, plans);
    if (region.planned != 0) change.replaces.push_back(region.name);
    if (region.planned == 0) region.name = {change.edition, region.members.gateways.front().address};
    region.planned = change.edition;

    for (const EncodedPlan& plan : plans) {
        const std::optional<ParcelKey> key = view_.key_of(plan.node);
        if (!key) continue;
        const Key wrapped_key = key->wrap(change.hop_key.key, change.edition);
        update.parts.push_back({plan.node, change.edition, plan.parent, {wrapped_key, plan.bytes, {}, change.absent}});
    }
}

std::optional<PlanUpdate> Issuer::run(Instant now) const {
    const std::vector<Job>& jobs = round_.jobs;
    PlanUpdate update{view_.deployment.layout()};
    Layout& layout = update.layout;
    layout.version = view_.next_version(now);
    layout.lists_version = view_.lists.version;
    Change change{round_.absent ? Change::Kind::standby : Change::Kind::next, round_.absent,
                  std::ranges::any_of(jobs, &Job::is_urgent), layout.version, layout.hop_key};
    for (const Region& region : round_.redrawn) change.replaces.push_back(region.name);
    change.annexes = std::ranges::count(jobs, Work::annex, &Job::work) > 0;
    const bool may_rekey = !round_.absent && !change.annexes &&
                           (!view_.is_changing() || std::ranges::count(jobs, Work::replace, &Job::work) > 0);
    const bool rekeys = may_rekey && (layout.regions.empty() || view_.needs_new_hop_key());
    if (rekeys) {
        const NodeKeys& keys = view_.host.keys();
        const std::vector<std::uint64_t> label{'h', number(view_.time.epoch), layout.version, view_.lists.version};
        change.hop_key = {CmacKey(keys.secret_of(view_.self)).digest(encoded(label)), view_.lists.revocations,
                          keys.hop_renewals()};
    }
    if (rekeys && layout.regions.empty()) {
        layout.hop_key = change.hop_key;
        layout.changes.clear();
    }
    for (const Job& job : jobs)
        rekeys || job.work >= Work::replace ? add_whole_plan(job, change, update) : add_patch(job, update);
    const bool has_change = !change.replaces.empty() || !change.regions.empty();
    if (has_change) {
        const auto has_no_plan = [&](const Part& part) { return part.parent && !view_.has_a_plan(part.node); };
        change.is_urgent |= std::ranges::count_if(update.parts, has_no_plan) * urgent_share > std::ssize(update.parts);
        plan_notice(now, view_, change, update.parts);
        // The last standby plan stays, since it may be needed before this one has been delivered.
        int surplus = static_cast<int>(std::ranges::count(layout.changes, change.absent, &Change::absent));
        surplus -= change.absent ? 1 : 0;
        std::erase_if(layout.changes, [&](const Change& old) { return old.absent == change.absent && surplus-- > 0; });
        layout.changes.push_back(std::move(change));
    }
    return has_change || !update.parts.empty() ? std::optional(std::move(update)) : std::nullopt;
}

}  // namespace

Tag digest(const std::vector<FlowSpec>& flows) { return CmacKey(Key{}).tag(encoded(flows)); }

void keep_in_one_region(const std::vector<Address>& joiners, const RegionName& joined, const Lists& lists,
                        Layout& layout) {
    const auto has_joined = [is_joiner = flags_of(joiners)](Address device) { return is_joiner.of(device); };
    for (Region& region : layout.regions) {
        std::vector<Address>& devices = region.members.devices;
        if (region.name == joined || std::ranges::none_of(devices, std::ref(has_joined))) continue;
        const bool is_current = region.flows_digest == digest(lists.flows_of(devices));
        std::erase_if(devices, std::ref(has_joined));
        if (is_current) region.flows_digest = digest(lists.flows_of(devices));
    }
    for (Change& change : layout.changes) {
        for (Region& region : change.regions) {
            // As if its flows had changed, so that it is planned again.
            if (!change.ends(joined) && std::erase_if(region.members.devices, std::ref(has_joined)) > 0)
                region.flows_digest = 0;
        }
    }
}

bool Round::is_complete() const {
    return std::ranges::all_of(jobs, [](const Job& job) { return job.work == Work::none || job.plans; });
}

std::optional<PlanUpdate> to_update(Instant now, const Round& round, const PlantView& view) {
    return Issuer(round, view).run(now);
}

}  // namespace punctual::mesh
