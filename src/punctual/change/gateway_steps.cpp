#include "punctual/change/gateway_steps.hpp"

#include <fmt/format.h>

#include "punctual/core/membership.hpp"
#include "punctual/gateway/directory_keeper.hpp"

namespace punctual::change {
namespace {

using enum GatewayChange::Stage;
using wire::ChangeProgress;

class Judge {
public:
    Judge(const Directory& in_force, const std::set<std::string>& wanted, const Reports& reports)
        : in_force_(in_force), wanted_(wanted), reports_(reports), others_(gateway_names(in_force)) {}

    /// Between two changes.
    NextStep begin();
    NextStep go_on(const GatewayChange& change);

private:
    /// Names the first of `others_` whose report does not pass the test.
    [[nodiscard]] std::optional<Waiting> await_all(const auto& test, std::string_view what) const {
        for (const std::string& gateway : others_) {
            if (!std::invoke(test, reports_.at(gateway))) return Waiting{fmt::format("{} {}", gateway, what)};
        }
        return std::nullopt;
    }
    [[nodiscard]] std::optional<Waiting> await_lists(const std::set<std::string>& gateways) const;
    [[nodiscard]] NextStep give_vote(const std::string& newcomer) const;
    [[nodiscard]] std::optional<NextStep> await_empty_cell(const std::string& leaver) const;

    const Directory& in_force_;
    const std::set<std::string>& wanted_;
    const Reports& reports_;
    std::set<std::string> others_;  ///< The listed gateways, but for the one that changes.
};

std::optional<Waiting> Judge::await_lists(const std::set<std::string>& gateways) const {
    const wire::DirectoryStamp stamp = stamp_of(in_force_);
    for (const std::string& gateway : gateways) {
        if (!reports_.contains(gateway)) return Waiting{gateway + " to answer"};
        if (reports_.at(gateway).lists != stamp) return Waiting{gateway + " to save the lists"};
    }
    return std::nullopt;
}

NextStep Judge::begin() {
    const std::set<std::string> listed = others_;
    // Nobody catches up while a listed gateway is dead, so that one goes first.
    const auto is_dead = [&](const std::string& name) { return !wanted_.contains(name) && !reports_.contains(name); };
    const auto dead = listed.size() > 2 ? std::ranges::find_if(listed, is_dead) : listed.end();
    if (dead != listed.end()) others_.erase(*dead);
    if (auto waiting = await_lists(others_)) return *waiting;
    if (dead != listed.end()) return GatewayStep{*dead, leaving};
    if (auto waiting = await_all(&ChangeProgress::caught_up, "to catch up with the history")) return *waiting;

    // A leaver's devices may need the newcomer.
    for (const std::string& gateway : wanted_) {
        if (!listed.contains(gateway)) return GatewayStep{gateway, catching_up};
    }
    for (const DeviceEntry& node : in_force_.devices) {
        if (node.role != Role::gateway || !wanted_.contains(node.name)) continue;
        if (std::ranges::count(reports_.at(node.name).cells, node.address) == 0)
            return Waiting{fmt::format("the mesh to give {} a cell", node.name)};
    }
    for (const std::string& gateway : listed) {
        if (!wanted_.contains(gateway)) return GatewayStep{gateway, leaving};
    }
    return Finished{};
}

NextStep Judge::go_on(const GatewayChange& change) {
    const auto& [gateway, stage] = change;
    others_.erase(gateway);
    if (auto waiting = await_lists(others_)) return *waiting;
    const bool stays = wanted_.contains(gateway);
    if (stage == joining || stage == leaving) {
        if (auto waiting = await_all(&ChangeProgress::merged, "to merge the checkpoints")) return *waiting;
        if (stays) return GatewayStep{gateway};
        if (stage == joining) return GatewayStep{gateway, leaving};
        return await_empty_cell(gateway).value_or(GatewayStep{gateway, retiring});
    }
    if (stays) return give_vote(gateway);
    if (stage == retiring) {
        if (auto waiting = await_all(&ChangeProgress::has_copies, "to copy the history of " + gateway)) return *waiting;
    }
    return GatewayStep{.gateway = gateway, .is_listed = false};
}

NextStep Judge::give_vote(const std::string& newcomer) const {
    if (auto waiting = await_lists({newcomer})) return *waiting;
    const ChangeProgress& report = reports_.at(newcomer);
    if (!report.whole || !report.caught_up || !report.has_copies) return Waiting{newcomer + " to copy the history"};
    if (!report.hears_controllers) return Waiting{"every controller to reach " + newcomer};
    if (!report.serving) return Waiting{newcomer + " to be ready"};
    return GatewayStep{newcomer, joining};
}

std::optional<NextStep> Judge::await_empty_cell(const std::string& leaver) const {
    Stranded stranded{leaver};
    for (const DeviceEntry& node : in_force_.devices) {
        const auto says_so = [&](const auto& report) {
            const ChangeProgress& progress = report.second;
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

Membership after(const GatewayStep& step, const Directory& in_force, const std::string& endpoint) {
    Membership next{in_force.membership.steps + 1, std::nullopt, in_force.membership.endpoints};
    if (step.stage) next.change = {step.gateway, *step.stage};
    if (!gateway_names(in_force).contains(step.gateway)) next.endpoints.push_back({step.gateway, endpoint});
    return next;
}

std::string in_words(const GatewayStep& step) {
    if (!step.stage) return step.gateway + (step.is_listed ? " is a full member" : " is off the lists");
    constexpr std::array words{"is listed, and has no vote until it has caught up", "has caught up, and gets its vote",
                               "hands over its devices and its vote", "hands over its history"};
    return fmt::format("{} {}", step.gateway, words.at(number(*step.stage)));
}

}  // namespace punctual::change
