#include "punctual/swarm/shared_budget.hpp"

#include "punctual/swarm/owed_budget.hpp"

namespace punctual::swarm {

sim::MakeControlProgram SharedBudget::watch(sim::MakeControlProgram make) {
    return [this, make = std::move(make)](Instant now, const ApplicationSetting& setting, ControlPort& port) {
        withdraw_promises(setting.directory);
        port.subscribe(*this);
        return make(now, setting, port);
    };
}

void SharedBudget::on_status(const FlowStatus& status) {
    standbys_.add({status.flow, now_(), name(status.state), status.reason, name(status.cause)});
}

void SharedBudget::withdraw_promises(const Directory& directory) {
    for (const FlowEntry& flow : directory.flows) standbys_.add({flow.spec.id, now_(), name(FlowState::pending)});
}

void SharedBudget::check(const Directory& directory, const Ledger& ledger, const StateLog& primarys,
                         Failures& failures) const {
    for (const FlowEntry& flow : directory.flows) {
        const FlowId id = flow.spec.id;
        if (!ledger.ever_in_charge(Party::standby, id)) continue;
        const auto budget = static_cast<std::size_t>(miss_budget(flow.spec));
        std::vector<std::int64_t> misses;
        std::int64_t place = 0;
        for (const Ledger::Message& command : ledger.messages(id)) {
            const bool promised = (command.issuer == Party::primary ? primarys : standbys_).admitted(id, command.sent);
            // Those never leave the controller, and would only age the other's misses.
            if (command.turned_down && !promised) continue;
            ++place;
            if (on_time(flow.spec, command) || !promised) continue;
            misses.push_back(place);
            if (misses.size() <= budget || place - misses[misses.size() - 1 - budget] >= window_messages) continue;
            failures.add("shared_window", fmt::format("{}: {} misses of both controllers in one window, ending {}",
                                                      flow.name, budget + 1, at_time(command.sent)));
            break;
        }
    }
}

}  // namespace punctual::swarm
