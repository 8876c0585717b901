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

void HostWrites::refuse(FlowId valve, std::string_view why) {
    refuse_(fmt::format("nothing was sent to {}: {}", shown(metrics_.at(valve).name()), why));
}

void HostWrites::take(const HostCommand& command, UtcTime today, const Reception& reception) {
    const double age_ms = to_ms(today.time_since_epoch()) - static_cast<double>(command.unix_ms.value_or(0));
    if (std::abs(age_ms) > to_ms(oldest))
        return refuse_(fmt::format("a command's timestamp must be within {} s of this machine's clock", oldest / 1s));
    std::map<FlowId, std::map<std::size_t, std::optional<double>>> written;
    for (const Write& write : command.writes) {
        if (const auto target = target_of(write)) {
            const auto [valve, place] = *target;
            written[valve][place] = write.number(metrics_.at(valve).type_of(place));
        } else {
            refuse_(
                fmt::format("{} is no value of a valve that this bridge may use",
                            write.name.empty() ? fmt::format("alias {}", write.alias.value_or(0)) : shown(write.name)));
        }
    }
    for (const auto& [valve, by_place] : written) {
        const PayloadFormat& format = metrics_.at(valve).format();
        std::vector<double> numbers;
        for (const auto& [place, value] : by_place) {
            if (value) numbers.push_back(*value);
        }
        if (numbers.size() != format.variables().size()) {
            refuse(valve, "one message must have a number for each of its values");
            continue;
        }
        try {
            waiting_[valve] = {format.command(numbers), reception};
        } catch (const std::invalid_argument& error) {
            refuse(valve, error.what());
        }
    }
}

bool HostWrites::send() {
    std::erase_if(waiting_, [this](const auto& each) {
        const auto& [valve, write] = each;
        if (!metrics_.contains(valve)) return true;
        const ProcessImage::Dispatch dispatch = image_.command({{valve, write.payload}}, write.reception);
        if (dispatch == ProcessImage::Dispatch::refused)
            refuse(valve, "another controller has it, or there was no way to it in time");
        return dispatch != ProcessImage::Dispatch::waits;
    });
    return !waiting_.empty();
}

}  // namespace punctual::bridge::sparkplug
