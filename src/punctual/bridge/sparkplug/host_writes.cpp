#include "punctual/bridge/sparkplug/host_writes.hpp"

#include <fmt/format.h>

#include <cmath>

#include "punctual/plant/words.hpp"

namespace punctual::bridge::sparkplug {

std::optional<std::pair<FlowId, std::size_t>> HostWrites::target_of(const Write& write) const {
    for (const auto& [flow, metrics] : metrics_) {
        if (metrics.format().flow().direction != Direction::down) continue;
        for (std::size_t place = 0; place < metrics.format().variables().size(); ++place) {
            // Some hosts write an alias of 0 for none.
            if (write.name.empty() ? write.alias == metrics.alias_of(place) : write.name == metrics.name_of(place))
                return std::pair(flow, place);
        }
    }
    return std::nullopt;
}

void HostWrites::add(FlowId valve, const Written& written, const Reception& reception) {
    const auto refuse = [this, name = metrics_.at(valve).name()](std::string_view why) {
        refuse_(fmt::format("nothing was sent to {}: {}", shown(name), why));
    };
    const PayloadFormat& format = metrics_.at(valve).format();
    std::vector<double> numbers;
    for (const auto& [place, value] : written) {
        if (value) numbers.push_back(*value);
    }
    if (numbers.size() != format.variables().size())
        return refuse("one message must have a number for each of its values");
    try {
        queue_.add(valve, format.command(numbers), reception, [refuse](Dispatch end) {
            if (end != Dispatch::sent) refuse(reason_of(end));
        });
    } catch (const std::invalid_argument& error) {
        refuse(error.what());
    }
}

void HostWrites::take(const HostCommand& command, UtcTime today, const Reception& reception) {
    const double age_ms = to_ms(today.time_since_epoch()) - static_cast<double>(command.unix_ms.value_or(0));
    if (std::abs(age_ms) > to_ms(oldest))
        return refuse_(fmt::format("a command's timestamp must be within {} s of this machine's clock", oldest / 1s));
    std::map<FlowId, Written> written;
    for (const Write& write : command.writes) {
        if (const auto target = target_of(write)) {
            const auto [valve, place] = *target;
            if (written[valve].contains(place)) add(valve, std::exchange(written[valve], {}), reception);
            written[valve][place] = write.number(metrics_.at(valve).type_of(place));
        } else {
            refuse_(
                fmt::format("{} is no value of a valve that this bridge may use",
                            write.name.empty() ? fmt::format("alias {}", write.alias.value_or(0)) : shown(write.name)));
        }
    }
    for (const auto& [valve, by_place] : written) add(valve, by_place, reception);
}

}  // namespace punctual::bridge::sparkplug
