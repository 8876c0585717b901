#include "punctual/swarm/witness.hpp"

#include <utility>

namespace punctual::swarm {

/// Takes the rows of one controller, or of all devices.
class Witness::Desk final : public RowSink, public ControlListener {
public:
    Desk(Witness& witness, std::optional<Party> party) : witness_(witness), party_(party) {}

    void add(const MessageRow& row) override {
        Ledger& ledger = witness_.ledger_;
        if (party_) {
            ledger.at_controller(witness_.now_(), *party_, row);
        } else {
            ledger.at_device(witness_.now_(), row);
        }
        const auto index = ledger.find(row.flow, row.payload);
        const bool standbys_command = index && ledger.messages(row.flow)[*index].issuer == Party::standby;
        if (party_ != Party::standby && !standbys_command) witness_.record_->add(row);
    }

    void add(const StatusRow& row) override {
        if (row.state == name(FlowState::admitted)) {
            witness_.admitted_.insert(row.flow);
        } else {
            witness_.admitted_.erase(row.flow);
        }
        StatusRow in_order = row;
        in_order.at = std::max(row.at, witness_.restated_at_);
        witness_.record_->add(in_order);
    }

    void add(const PathRow& row) override { witness_.record_->add(row); }
    void add(const StoredRow& row) override { witness_.record_->add(row); }
    void add_gateway(const GatewayRow& row) override { witness_.record_->add_gateway(row); }
    void add_watchdog(FlowId flow) override { witness_.ledger_.failed_safe(witness_.now_(), flow); }

    void on_charge(FlowId flow, bool in_charge) override {
        if (in_charge) witness_.ledger_.took_charge(party_.value(), flow);
        in_charge_[flow] = in_charge;
    }
    void on_command_result(const CommandResult& result) override {
        if (result.outcome == CommandOutcome::not_sent && !in_charge_[result.flow])
            witness_.ledger_.turned_down(result.flow, view(result.payload));
    }
    void on_start() { in_charge_.clear(); }

private:
    Witness& witness_;
    std::optional<Party> party_;
    std::map<FlowId, bool> in_charge_;
};

Witness::Witness(Ledger& ledger, std::function<TrueTime()> now) : ledger_(ledger), now_(std::move(now)) {}

Witness::~Witness() = default;

sim::MakeDeviceProgram Witness::watch(sim::MakeDeviceProgram make) {
    return [this, make = std::move(make)](Instant now, const ApplicationSetting& given, Address device) {
        ledger_.device_started(now_(), device);
        return make(now, {given.directory, given.scenario, given.seed, given.clock, desk({}, given.rows)}, device);
    };
}

sim::MakeControlProgram Witness::watch(Party party, sim::MakeControlProgram make) {
    return [this, party, make = std::move(make)](Instant now, const ApplicationSetting& given, ControlPort& port) {
        Desk& own = desk(party, given.rows);
        own.on_start();
        port.subscribe(own);
        return make(now, {given.directory, given.scenario, given.seed, given.clock, own}, port);
    };
}

void Witness::withdraw_promises() {
    restated_at_ = now_();
    for (const FlowId flow : std::exchange(admitted_, {})) {
        record_->add(StatusRow{flow, restated_at_, name(FlowState::degraded), "the controller is not running"});
    }
}

void Witness::restate_promises(const ControlPort& port) {
    restated_at_ = now_();
    for (const FlowEntry& flow : port.directory().flows) {
        if (port.status(flow.spec.id).state == FlowState::admitted && admitted_.insert(flow.spec.id).second) {
            record_->add(StatusRow{flow.spec.id, restated_at_, name(FlowState::admitted)});
        }
    }
}

Witness::Desk& Witness::desk(std::optional<Party> party, RowSink& record) {
    record_ = &record;
    auto& desk = desks_[party];
    if (!desk) desk = std::make_unique<Desk>(*this, party);
    return *desk;
}

}  // namespace punctual::swarm
