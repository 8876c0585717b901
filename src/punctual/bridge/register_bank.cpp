#include "punctual/bridge/register_bank.hpp"

#include <algorithm>
#include <cmath>

namespace punctual::bridge {
namespace {

constexpr double no_value = std::numeric_limits<double>::quiet_NaN();

bool is_usable(Quality quality) { return quality == Quality::good || quality == Quality::degraded; }

}  // namespace

RegisterBank::RegisterBank(ControlPort& port, const ModbusOptions& options, std::unique_ptr<RegisterLayout> layout)
    : port_(port),
      allow_writes_(options.allow_writes),
      layout_(layout ? std::move(layout) : default_layout(options.word_order == WordOrder::low_first)),
      image_(port, std::bind_front(&RegisterLayout::holds, layout_.get())) {
    port.subscribe(*this);
    layout_->follow(port.directory());
}

double RegisterBank::raw_number(const Point& point, const Sample& sample, Instant now) const {
    const Encoding& encoding = point.encoding;
    if (point.shows == Shows::age_ms)
        return sample.age ? std::ceil(to_ms(*sample.age) / encoding.scale) : traits_of(encoding.type).most;
    if (point.shows == Shows::value) {
        const bool has_fail_safe_value = sample.quality == Quality::fail_safe && !sample.numbers.empty();
        if (point.substitute && !is_usable(sample.quality) && !has_fail_safe_value) return *point.substitute;
        // A valve's value is usable until its watchdog is due, which may be later.
        const bool is_recent = is_usable(sample.quality) || (point.flow && image_.is_recent(*point.flow, now));
        if (point.keeps == Keeps::recent && !is_recent) return no_value;
        const std::vector<double>& numbers =
            point.keeps == Keeps::last_sound && point.flow ? image_.last_sound(*point.flow) : sample.numbers;
        return encoding.raw(numbers.empty() ? no_value : numbers.at(point.variable));
    }
    if (point.shows == Shows::quality) return number(sample.quality);
    return (point.shows == Shows::good ? sample.quality == Quality::good : is_usable(sample.quality)) ? 1 : 0;
}

Refusal RegisterBank::read(RegisterPlace first, std::span<std::uint16_t> words) const {
    const int count = static_cast<int>(words.size());
    if (!layout_->has_unit(first.unit)) return Refusal::path_unavailable;
    if (first.address + count > registers_per_unit) return Refusal::illegal_address;
    const std::vector<Point> points = layout_->read_by(first, count);
    if (points.empty()) return Refusal::illegal_address;

    std::ranges::fill(words, 0);
    const Instant now = port_.now();
    std::optional<FlowId> sampled;
    Sample sample;
    for (const Point& point : points) {
        const PayloadFormat* format = point.flow ? image_.format(*point.flow) : nullptr;
        const auto flow = format != nullptr && point.variable < format->variables().size() ? point.flow : std::nullopt;
        if (flow != sampled) sample = flow ? image_.sample(*flow, now) : Sample{};
        sampled = flow;
        const Words held = point.encoding.words_of(raw_number(point, sample, now));
        for (int i = 0; i < point.encoding.width(); ++i) {
            const int place = point.place.address + i - first.address;
            if (place >= 0 && place < count) words[place] = held.at(i);
        }
    }
    return Refusal::none;
}

std::optional<RegisterBank::Written> RegisterBank::decode(RegisterPlace first,
                                                          std::span<const std::uint16_t> words) const {
    Written written;
    int taken = 0;
    for (const Point& point : layout_->written_by(first, static_cast<int>(words.size()))) {
        const int width = point.encoding.width();
        if (!point.flow || point.shows != Shows::value) return std::nullopt;
        if (point.place.address != first.address + taken || taken + width > std::ssize(words)) return std::nullopt;
        const double value = point.encoding.value_in(words.subspan(taken, width)).value_or(no_value);
        if (!written[*point.flow].emplace(point.variable, value).second) return std::nullopt;
        taken += width;
    }
    const auto is_command = [this](const Written::value_type& each) {
        const PayloadFormat* format = image_.format(each.first);
        return format != nullptr && format->flow().direction == Direction::down &&
               each.second.size() == format->variables().size();
    };
    if (taken != std::ssize(words) || !std::ranges::all_of(written, is_command)) return std::nullopt;
    return written;
}

std::optional<Refusal> RegisterBank::write(RegisterPlace first, std::span<const std::uint16_t> words,
                                           const Reception& reception) {
    if (!allow_writes_) return Refusal::illegal_function;
    if (!layout_->has_unit(first.unit)) return Refusal::path_unavailable;
    const std::optional<Written> written = decode(first, words);
    if (!written) return Refusal::illegal_address;

    std::map<FlowId, Payload> commands;
    for (const auto& [valve, by_place] : *written) {
        std::vector<double> numbers(by_place.size());
        for (const auto& [place, value] : by_place) numbers.at(place) = value;
        try {
            commands[valve] = image_.format(valve)->command(numbers);
        } catch (const std::invalid_argument&) {
            return Refusal::device_failure;
        }
    }
    const Dispatch dispatch = image_.writes().command(commands, reception);
    if (dispatch == Dispatch::waits) return std::nullopt;
    return dispatch == Dispatch::sent ? Refusal::none : Refusal::path_unavailable;
}

}  // namespace punctual::bridge
