#include "punctual/scenario/controller_application.hpp"

#include "punctual/scenario/status_rows.hpp"

namespace punctual {
namespace {

// Each flow's path is noted once a second. Taking turns keeps a live controller from stalling on all at once.
constexpr std::size_t path_turns = 100;
constexpr Duration path_turn_gap = Duration{1s} / path_turns;

}  // namespace

ControllerApplication::ControllerApplication(Instant now, const ApplicationSetting& setting, ControlPort& port)
    : setting_(setting), port_(port), next_paths_(now + 1s) {
    for (std::size_t i = 0; i < setting.directory.flows.size(); ++i) {
        wakeups_.emplace(scripts_.emplace_back(now, setting, i, FlowScript::End::controller).next_wakeup(), i);
    }
    port.subscribe(*this);
}

Instant ControllerApplication::next_wakeup() const {
    return wakeups_.empty() ? never : std::min(wakeups_.top().first, next_paths_);
}

void ControllerApplication::on_wakeup(Instant now) {
    while (!wakeups_.empty() && wakeups_.top().first <= now) {
        const std::size_t index = wakeups_.top().second;
        wakeups_.pop();
        FlowScript& script = scripts_[index];
        const FlowScript::Cue cue = script.on_wakeup(now);
        if (cue.open) port_.open(script.flow().id);
        if (cue.close) port_.close(script.flow().id);
        if (cue.message) port_.send(script.flow().id, *cue.message, now);
        wakeups_.emplace(script.next_wakeup(), index);
    }
    if (!ended_ && now >= next_paths_) note_paths(now);
}

void ControllerApplication::follow_scenario(Instant now) {
    wakeups_ = {};
    for (std::size_t i = 0; i < scripts_.size(); ++i) {
        scripts_[i].follow_scenario(now);
        wakeups_.emplace(scripts_[i].next_wakeup(), i);
    }
}

void ControllerApplication::end() {
    ended_ = true;
    wakeups_ = {};
}

void ControllerApplication::note_paths(Instant now) {
    const TrueTime at = setting_.clock.when(now);
    for (std::size_t i = path_turn_; i < scripts_.size(); i += path_turns) {
        setting_.rows.add(path_row(port_.status(scripts_[i].flow().id), at));
    }
    path_turn_ = (path_turn_ + 1) % path_turns;
    next_paths_ = now + path_turn_gap;
}

void ControllerApplication::on_reading(const Reading& reading) {
    if (ended_) return;
    const TrueTime at = setting_.clock.when(reading.handed_over);
    setting_.rows.add(MessageRow{Stage::delivered, reading.flow, at, view(reading.payload)});
}

void ControllerApplication::on_status(const FlowStatus& status) {
    if (ended_) return;
    setting_.rows.add(status_row(status, setting_.clock.when(status.since)));
}

void ControllerApplication::on_gateway(const GatewayStatus& status) {
    if (ended_) return;
    setting_.rows.add_gateway(gateway_row(status, setting_.clock.when(status.since)));
}

void ControllerApplication::on_command_result(const CommandResult& result) {
    if (ended_ || result.outcome != CommandOutcome::confirmed) return;
    const TrueTime at = setting_.clock.when(result.ended);
    setting_.rows.add(MessageRow{Stage::confirmed, result.flow, at, view(result.payload)});
}

}  // namespace punctual
