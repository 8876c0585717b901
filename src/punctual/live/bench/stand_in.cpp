#include "punctual/live/bench/stand_in.hpp"

#include <cmath>
#include <map>

#include "punctual/core/random.hpp"
#include "punctual/host/entropy.hpp"

namespace punctual::live {

Payload waves_at(net::MachineTime now, const PayloadFormat& format) {
    std::vector<double> numbers;
    for (double phase = number(format.flow().id); const Variable& variable : format.variables()) {
        const TypeTraits& traits = traits_of(variable.type);
        const ValueRange range = numbers.empty() ? format.range() : ValueRange{};
        const auto limit = [&](float kept) { return traits.whole ? kept : shortest_decimal(ValueType::float32, kept); };
        const double least =
            std::clamp(traits.whole ? std::ceil(limit(range.min)) : limit(range.min), traits.least, traits.most);
        const double most =
            std::clamp(traits.whole ? std::floor(limit(range.max)) : limit(range.max), least, traits.most);
        // The span from 0 to 100, moved into the limits and cut to them.
        const double low = std::max(least, most > 0 ? 0 : most - 100);
        const double high = std::min(most, low + 100);
        const double wave =
            std::lerp(low, high, 0.5 + 0.25 * std::sin(to_seconds(now.time_since_epoch()) / 20 + phase++));
        numbers.push_back(traits.whole ? std::round(wave) : wave);
    }
    return format.pack(numbers);
}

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

void StandIn::continue_from(FlowId flow, const Payload& payload) {
    for (Beat& beat : beats_) {
        if (beat.format.flow().id != flow) continue;
        const Values values = beat.format.unpack(payload);
        beat.start = values.fault.empty() ? values.numbers : std::vector<double>{};
        beat.started = net::machine_now();
    }
}

Payload StandIn::next_of(const Beat& beat, net::MachineTime now) {
    constexpr Duration ramp = 20s;
    Payload wave = waves_at(now, beat.format);
    if (beat.start.size() != beat.format.variables().size() || now >= beat.started + ramp) return wave;
    std::vector<double> numbers = beat.format.unpack(wave).numbers;
    for (std::size_t i = 0; i < numbers.size(); ++i) {
        numbers[i] = std::lerp(beat.start[i], numbers[i], to_seconds(now - beat.started) / to_seconds(ramp));
        if (traits_of(beat.format.variables()[i].type).whole) numbers[i] = std::round(numbers[i]);
    }
    return beat.format.pack(numbers);
}

void StandIn::add(const PayloadFormat& format) {
    const FlowSpec& flow = format.flow();
    Beat& beat = beats_.emplace_back();
    beat.format = format;
    beat.timer.emplace(loop_, [this, &beat, flow] {
        const net::MachineTime now = net::machine_now();
        beat.due += ((now - beat.due) / flow.period + 1) * flow.period;
        beat.timer->set(beat.due);
        // Limits such as 0.2 to 0.8 leave an integer no value.
        const Payload payload = next_of(beat, now);
        if (flow.direction == Direction::up || beat.format.refusal(payload).empty()) send_(flow.id, payload);
    });
    const Duration phase = Random(host::random_value<std::uint64_t>()).between(0us, flow.period);
    beat.due = net::machine_now() + wait_at_start(flow) + phase;
    beat.timer->set(beat.due);
}

}  // namespace punctual::live
