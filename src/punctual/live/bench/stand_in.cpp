#include "punctual/live/bench/stand_in.hpp"

#include <cmath>
#include <map>

#include "punctual/core/random.hpp"
#include "punctual/host/entropy.hpp"

namespace punctual::live {
namespace {

Payload waves_at(net::MachineTime now, const PayloadFormat& format) {
    std::vector<double> numbers;
    for (double phase = number(format.flow().id); const Variable& variable : format.variables()) {
        const double wave = 50 + 25 * std::sin(to_seconds(now.time_since_epoch()) / 20 + phase++);
        const double scaled = variable.type == ValueType::boolean ? wave / 100 : wave;
        numbers.push_back(traits_of(variable.type).whole ? std::round(scaled) : scaled);
    }
    return format.pack(numbers);
}

}  // namespace

void StandIn::set(const std::vector<PayloadFormat>& flows) {
    std::map<FlowId, PayloadFormat> fresh;
    for (const PayloadFormat& format : flows) fresh[format.flow().id] = format;
    beats_.remove_if([&](Beat& beat) {
        const auto wanted = fresh.find(beat.format.flow().id);
        if (wanted == fresh.end() || wanted->second.flow() != beat.format.flow()) return true;
        beat.format = wanted->second;
        fresh.erase(wanted);
        return false;
    });
    for (const auto& [id, format] : fresh) add(format);
}

void StandIn::add(const PayloadFormat& format) {
    const FlowSpec& flow = format.flow();
    Beat& beat = beats_.emplace_back();
    beat.format = format;
    beat.timer.emplace(loop_, [this, &beat, flow] {
        const net::MachineTime now = net::machine_now();
        beat.due += ((now - beat.due) / flow.period + 1) * flow.period;
        beat.timer->set(beat.due);
        send_(flow.id, waves_at(now, beat.format));
    });
    const Duration phase = Random(host::random_value<std::uint64_t>()).between(0us, flow.period);
    beat.due = net::machine_now() + wait_at_start(flow) + phase;
    beat.timer->set(beat.due);
}

}  // namespace punctual::live
