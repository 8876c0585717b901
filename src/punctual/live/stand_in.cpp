#include "punctual/live/stand_in.hpp"

#include <cmath>
#include <map>

#include "punctual/client/value.hpp"
#include "punctual/core/random.hpp"
#include "punctual/host/entropy.hpp"

namespace punctual::live {

void StandIn::set(const std::vector<FlowSpec>& flows) {
    std::map<FlowId, FlowSpec> fresh;
    for (const FlowSpec& flow : flows) fresh[flow.id] = flow;
    beats_.remove_if([&](const Beat& beat) {
        const auto wanted = fresh.find(beat.flow.id);
        if (wanted == fresh.end() || wanted->second != beat.flow) return true;
        fresh.erase(wanted);
        return false;
    });
    for (const auto& [id, flow] : fresh) add(flow);
}

void StandIn::add(const FlowSpec& flow) {
    Beat& beat = beats_.emplace_back();
    beat.flow = flow;
    beat.timer.emplace(loop_, [this, &beat, flow] {
        const net::MachineTime now = net::machine_now();
        beat.due += ((now - beat.due) / flow.period + 1) * flow.period;
        beat.timer->set(beat.due);
        const double wave = 50 + 25 * std::sin(to_seconds(now.time_since_epoch()) / 20 + number(flow.id));
        send_(flow.id, client::value_payload(static_cast<float>(wave), flow.payload_bytes));
    });
    const Duration phase = Random(host::random_value<std::uint64_t>()).between(0us, flow.period);
    beat.due = net::machine_now() + wait_at_start(flow) + phase;
    beat.timer->set(beat.due);
}

}  // namespace punctual::live
