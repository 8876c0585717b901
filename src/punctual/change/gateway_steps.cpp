#include "punctual/change/gateway_steps.hpp"

#include <fmt/format.h>

#include "punctual/core/membership.hpp"
#include "punctual/core/quorum.hpp"
#include "punctual/gateway/directory_keeper.hpp"
#include "punctual/gateway/ring.hpp"

namespace punctual::change {
namespace {

using enum GatewayChange::Stage;
using wire::ChangeProgress;

bool is_majority(const Directory& lists, const std::function<bool(const std::string&)>& has) {
    return Quorum(lists).is_majority(
        [&](Address gateway) { return has(std::ranges::find(lists.devices, gateway, &DeviceEntry::address)->name); });
}

class Judge {
public:
    Judge(const Directory& in_force, const std::set<std::string>& wanted, const Reports& reports)
        : in_force_(in_force),
          stamp_(stamp_of(in_force)),
          wanted_(wanted),
          reports_(reports),
          others_(gateway_names(in_force)) {
        if (in_force.membership.change) others_.erase(in_force.membership.change->gateway);
    }

    /// Between two changes.
    NextStep begin();
    NextStep go_on(const GatewayChange& change);
    [[nodiscard]] std::optional<GatewayStep> recall() const;

private:
    [[nodiscard]] const ChangeProgress& progress_of(const std::string& gateway) const {
        return reports_.at(gateway).progress;
    }
    /// A gateway whose disk has failed can save no stage, so it is as good as dead.
    [[nodiscard]] bool is_dead(const std::string& gateway) const {
        return !reports_.contains(gateway) || reports_.at(gateway).disk_fails;
    }
    [[nodiscard]] bool has_lists(const std::string& gateway) const {
        return !is_dead(gateway) && progress_of(gateway).lists == stamp_;
    }
    /// A dead gateway that is to be removed, other than the one that changes.
    [[nodiscard]] std::optional<std::string> dead_leaver() const;
    /// Names the first of `others_` whose report does not pass the test.
    [[nodiscard]] std::optional<Waiting> await_all(const auto& test, std::string_view what) const {
        for (const std::string& gateway : others_) {
            if (!std::invoke(test, progress_of(gateway))) return Waiting{fmt::format("{} {}", gateway, what)};
        }
        return std::nullopt;
    }
    [[nodiscard]] std::optional<Waiting> await_life(const std::set<std::string>& gateways) const;
    [[nodiscard]] std::optional<Waiting> await_lists(const std::set<std::string>& gateways) const;
    [[nodiscard]] NextStep end_by_majority(const GatewayChange& change, Waiting for_dead) const;
    [[nodiscard]] std::optional<Waiting> await_room(const std::string& leaver) const;
    [[nodiscard]] NextStep give_vote(const std::string& newcomer) const;
    [[nodiscard]] std::optional<NextStep> await_empty_cell(const std::string& leaver) const;

    const Directory& in_force_;
    wire::DirectoryStamp stamp_;
    const std::set<std::string>& wanted_;
    const Reports& reports_;
    std::set<std::string> others_;  ///< The listed gateways, but for the one that changes.
};

std::optional<std::string> Judge::dead_leaver() const {
    const auto found = std::ranges::find_if(
        others_, [&](const std::string& name) { return !wanted_.contains(name) && is_dead(name); });
    return found != others_.end() ? std::optional(*found) : std::nullopt;
}

std::optional<Waiting> Judge::await_life(const std::set<std::string>& gateways) const {
    for (const std::string& gateway : gateways) {
        if (!is_dead(gateway)) continue;
        return Waiting{gateway + (reports_.contains(gateway) ? "'s disk to work" : " to answer"),
                       fmt::format("If {} is dead for good, replace its machine first", gateway)};
    }
    return std::nullopt;
}

std::optional<Waiting> Judge::await_lists(const std::set<std::string>& gateways) const {
    if (auto waiting = await_life(gateways)) return waiting;
    for (const std::string& gateway : gateways) {
        if (!has_lists(gateway)) return Waiting{gateway + " to save the lists"};
    }
    return std::nullopt;
}

NextStep Judge::begin() {
    const std::set<std::string> listed = others_;
    // Nobody catches up while a listed gateway is dead, so that one goes first.
    const std::optional<std::string> dead = listed.size() > 2 ? dead_leaver() : std::nullopt;
    if (dead) others_.erase(*dead);
    if (listed == wanted_ && await_life(others_)) return Finished{.copies_made = false};
    if (auto waiting = await_lists(others_)) return *waiting;
    if (dead) return GatewayStep{*dead, leaving};
    if (auto waiting = await_all(&ChangeProgress::caught_up, "to catch up with the history")) return *waiting;

    // A leaver's devices may need the newcomer.
    for (const std::string& gateway : wanted_) {
        if (!listed.contains(gateway)) return GatewayStep{gateway, catching_up};
    }
    for (const DeviceEntry& node : in_force_.devices) {
        if (node.role != Role::gateway || !wanted_.contains(node.name)) continue;
        if (std::ranges::count(progress_of(node.name).cells, node.address) == 0)
            return Waiting{.reason = fmt::format("the mesh to give {} a cell", node.name), .copies_made = true};
    }
    for (const std::string& gateway : listed) {
        if (!wanted_.contains(gateway)) return GatewayStep{gateway, leaving};
    }
    return Finished{};
}

NextStep Judge::go_on(const GatewayChange& change) {
    const auto& [gateway, stage] = change;
    if (auto step = recall()) return *step;
    if (auto for_dead = await_life(others_)) return end_by_majority(change, *for_dead);
    if (auto waiting = await_lists(others_)) return *waiting;
    const bool stays = wanted_.contains(gateway);
    if (stage == joining || stage == leaving) {
        if (auto waiting = await_all(&ChangeProgress::merged, "to merge the checkpoints")) return *waiting;
        if (stays) return GatewayStep{gateway};
        if (stage == joining) return GatewayStep{gateway, leaving};
        return await_empty_cell(gateway).value_or(GatewayStep{gateway, retiring});
    }
    if (stays) return give_vote(gateway);
    if (stage == retiring || stage == released) {
        if (auto waiting = await_all(&ChangeProgress::has_copies, "to copy the history of " + gateway)) return *waiting;
        if (auto waiting = await_room(gateway)) return *waiting;
        // If a store has been lost meanwhile, the leaver must first say that its rows have their second copies.
        const auto waiting = await_all(&ChangeProgress::caught_up, "to catch up with the history");
        if (waiting && !is_dead(gateway)) return *waiting;
    }
    if (stage == retiring) return GatewayStep{gateway, released};
    return GatewayStep{.gateway = gateway, .is_listed = false};
}

// All that was confirmed before or during this stage is on a majority that counts the leaver, so nothing is merged.
std::optional<GatewayStep> Judge::recall() const {
    const std::optional<GatewayChange>& change = in_force_.membership.change;
    if (!change || change->stage != leaving || (!wanted_.contains(change->gateway) && !dead_leaver()))
        return std::nullopt;
    if (!is_majority({.devices = in_force_.devices}, [this](const std::string& each) { return !is_dead(each); }))
        return std::nullopt;
    return GatewayStep{.gateway = change->gateway, .by_majority = true};
}

// While another gateway is dead, no disk that has counted may leave: it may have the only other copy of a row. So the
// change ends with its gateway a member, unless that is a newcomer without a vote. The dead one can be removed then.
NextStep Judge::end_by_majority(const GatewayChange& change, Waiting for_dead) const {
    const auto& [gateway, stage] = change;
    if (!is_majority(in_force_, std::bind_front(&Judge::has_lists, this))) return for_dead;
    const bool stays = wanted_.contains(gateway);
    if (stage == catching_up && !stays) return GatewayStep{.gateway = gateway, .is_listed = false, .by_majority = true};
    // A newcomer can't finish catching up now, and gets its vote early only to let a dead gateway go.
    if (!dead_leaver() && (!stays || stage == catching_up)) return for_dead;
    if (stage == joining || stage == leaving) {
        const auto has_merged = [this](const std::string& each) { return has_lists(each) && progress_of(each).merged; };
        if (!is_majority(in_force_, has_merged)) return Waiting{"a majority to merge the checkpoints", for_dead.cure};
        return GatewayStep{.gateway = gateway, .by_majority = true};
    }
    if (auto waiting = await_lists({gateway})) return *waiting;
    if (!progress_of(gateway).whole) return Waiting{gateway + " to copy the checkpoints", for_dead.cure};
    if (!progress_of(gateway).hears_controllers) return Waiting{"every controller to reach " + gateway};
    return GatewayStep{.gateway = gateway, .stage = joining, .by_majority = true};
}

std::optional<Waiting> Judge::await_room(const std::string& leaver) const {
    std::vector<std::string> small;
    std::ranges::copy_if(others_, std::back_inserter(small),
                         [this](const std::string& each) { return progress_of(each).declines_history; });
    // Each row is offered to that many gateways, and is lost only if they all decline it.
    if (small.size() < std::min(home_disks, others_.size())) return std::nullopt;
    return Waiting{
        fmt::format("{} to have room for the older history that only {} keeps", fmt::join(small, ", "), leaver),
        fmt::format("Give them its --keep-days, its --keep-gib and enough disk. To give that history up, switch {} off",
                    leaver),
        true};
}

NextStep Judge::give_vote(const std::string& newcomer) const {
    if (auto waiting = await_lists({newcomer})) return *waiting;
    const ChangeProgress& report = progress_of(newcomer);
    if (!report.whole || !report.caught_up || !report.has_copies) return Waiting{newcomer + " to copy the history"};
    if (!report.hears_controllers) return Waiting{"every controller to reach " + newcomer};
    if (!report.serving) return Waiting{newcomer + " to be ready"};
    return GatewayStep{newcomer, joining};
}

std::optional<NextStep> Judge::await_empty_cell(const std::string& leaver) const {
    Stranded stranded{leaver};
    for (const DeviceEntry& node : in_force_.devices) {
        const auto says_so = [&](const auto& report) {
            const ChangeProgress& progress = report.second.progress;
            return progress.lists && progress.lists->version == in_force_.version &&
                   std::ranges::count(progress.stranded, node.address) > 0;
        };
        if (std::ranges::any_of(reports_, says_so)) stranded.devices.push_back(node.name);
    }
    if (!stranded.devices.empty()) return stranded;
    const auto has_moved = [address = changing_gateway(in_force_)](const ChangeProgress& report) {
        return !report.cells.empty() && std::ranges::count(report.cells, address) == 0;
    };
    if (await_all(has_moved, "")) return Waiting{"the mesh to move the devices of " + leaver};
    return std::nullopt;
}

}  // namespace

NextStep next_step(const Directory& in_force, const std::set<std::string>& wanted, const Reports& reports) {
    Judge judge(in_force, wanted, reports);
    return in_force.membership.change ? judge.go_on(*in_force.membership.change) : judge.begin();
}

std::optional<GatewayStep> recall(const Directory& in_force, const std::set<std::string>& wanted,
                                  const Reports& reports) {
    return Judge(in_force, wanted, reports).recall();
}

Membership after(const GatewayStep& step, const Directory& in_force, const std::string& endpoint) {
    Membership next{in_force.membership.steps + (step.by_majority ? 2 : 1), std::nullopt,
                    in_force.membership.endpoints};
    if (step.stage) next.change = {step.gateway, *step.stage};
    if (step.stage == catching_up) {
        std::erase_if(next.endpoints, [&](const GatewayEndpoint& each) { return each.gateway == step.gateway; });
        next.endpoints.push_back({step.gateway, endpoint});
    }
    return next;
}

std::string in_words(const GatewayStep& step) {
    if (!step.stage) return step.gateway + (step.is_listed ? " is a full member" : " is off the lists");
    constexpr std::array words{"is listed, and has no vote until it has caught up", "has caught up, and gets its vote",
                               "hands over its devices and its vote", "hands over its history", "takes no more rows"};
    return fmt::format("{} {}", step.gateway, words.at(number(*step.stage)));
}

}  // namespace punctual::change
