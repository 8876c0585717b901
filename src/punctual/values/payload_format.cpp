#include "punctual/values/payload_format.hpp"

#include <fmt/format.h>

#include <charconv>
#include <stdexcept>

#include "punctual/core/names.hpp"

namespace punctual {
namespace {

std::optional<double> finite_number(std::string_view text) {
    double value = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
    return error == std::errc{} && end == text.end() && std::isfinite(value) ? std::optional(value) : std::nullopt;
}

void require_one_each(std::span<const Variable> variables, std::size_t given) {
    if (given == variables.size()) return;
    throw std::invalid_argument(fmt::format("it takes {} value{} ({}), not {}", variables.size(),
                                            variables.size() == 1 ? "" : "s", to_text(variables), given));
}

/// Empty if the value is in the range.
std::string beyond(const ValueRange& range, ValueType type, double value) {
    // The limits are kept as floats, and 0.1 as a float is over 0.1 as a double.
    const auto limit = [&](float kept) {
        return type == ValueType::float64 ? shortest_decimal(ValueType::float32, kept) : kept;
    };
    if (range.min != ValueRange{}.min && value < limit(range.min)) return "is under its min of " + range.min_text();
    if (range.max != ValueRange{}.max && value > limit(range.max)) return "is over its max of " + range.max_text();
    return {};
}

}  // namespace

double shortest_decimal(ValueType type, double value) {
    if (type != ValueType::float32) return value;
    return finite_number(fmt::to_string(static_cast<float>(value))).value_or(value);
}

std::string value_text(ValueType type, double value) {
    if (type == ValueType::boolean && misfit(type, value).empty()) return fmt::to_string(value != 0);
    return fmt::to_string(shortest_decimal(type, value));
}

PayloadFormat::PayloadFormat(const FlowSpec& flow, Instrument instrument, ValueRange range,
                             std::span<const FormatRevision> revisions)
    : flow_(flow),
      instrument_(std::move(instrument)),
      range_(range),
      label_{meaning_of(variables())},
      fillings_(revisions) {
    if (range != ValueRange{}) label_.limits = range;
    for (const FormatRevision& revision : revisions)
        readable_sizes_[revision.payload_bytes] = same_layout(revision.variables, variables());
}

std::size_t PayloadFormat::place_of(std::string_view name) const {
    const auto found =
        std::ranges::find(variables(), folded(name), [](const Variable& variable) { return folded(variable.name); });
    if (found != variables().end()) return static_cast<std::size_t>(found - variables().begin());
    throw std::invalid_argument(fmt::format("it has no value {:?}, only {}", name, to_text(variables())));
}

Duration PayloadFormat::watchdog() const {
    return instrument_.watchdog > 0us ? instrument_.watchdog : default_watchdog(flow_);
}

std::optional<Payload> PayloadFormat::fail_safe() const {
    return instrument_.fail_safe.empty() ? std::nullopt : std::optional(pack(instrument_.fail_safe));
}

Payload PayloadFormat::pack(const std::vector<double>& numbers, std::uint8_t status) const {
    require_one_each(variables(), numbers.size());
    if (bytes_of(variables()) + (status != 0 ? 1 : 0) > flow_.payload_bytes)
        throw std::invalid_argument(
            fmt::format("{} bytes have no room for the values and status", flow_.payload_bytes));
    Payload payload(flow_.payload_bytes, 0);
    payload.label = label_;
    std::size_t offset = 0;
    for (std::size_t i = 0; i < numbers.size(); ++i) {
        const TypeTraits& traits = traits_of(variables()[i].type);
        const std::string why = misfit(variables()[i].type, numbers[i]);
        if (!why.empty() && (traits.whole || std::isfinite(numbers[i])))
            throw std::invalid_argument(named(i, fmt::format("{} {}", numbers[i], why)));
        traits.store(&payload[offset], numbers[i]);
        offset += traits.bytes;
    }
    if (status != 0) payload[offset] = status;
    return payload;
}

Payload PayloadFormat::command(const std::vector<double>& numbers) const {
    Payload payload = pack(numbers);
    if (const std::string fault = unpack(payload).fault; !fault.empty()) throw std::invalid_argument(fault);
    return payload;
}

std::vector<double> PayloadFormat::parse(std::span<const std::string> words) const {
    require_one_each(variables(), words.size());
    std::vector<double> numbers(words.size(), std::nan(""));
    for (std::size_t i = 0; i < words.size(); ++i) {
        const std::size_t sign = words[i].find('=');
        const std::size_t place = sign == std::string::npos ? i : place_of(words[i].substr(0, sign));
        const std::string word = sign == std::string::npos ? words[i] : words[i].substr(sign + 1);
        if (!std::isnan(numbers[place])) throw std::invalid_argument(variables()[place].name + " is given twice");
        const bool boolean = variables()[place].type == ValueType::boolean;
        const std::optional<double> value = boolean && boolean_word(word) ? boolean_word(word) : finite_number(word);
        if (!value) {
            throw std::invalid_argument(
                named(place, fmt::format("{:?} {}", word, misfit(variables()[place].type, std::nan("")))));
        }
        numbers[place] = *value;
    }
    return numbers;
}

Values PayloadFormat::unpack(const Payload& payload) const {
    // A size that no revision has may be from a device that has its new file before this client has the new lists.
    const auto known = readable_sizes_.find(payload.size());
    const bool readable = payload.size() == flow_.payload_bytes || (known != readable_sizes_.end() && known->second);
    const Label& label = payload.label;
    constexpr const char* another_row = "it was packed for another row of flows.csv: give the device its new file";
    if (!readable || payload.size() < bytes_of(variables()) ||
        (label.meaning != Meaning::unstated && !reads(label.meaning)))
        return {.fault = another_row};
    Values values;
    std::size_t offset = 0;
    for (std::size_t i = 0; i < variables().size(); ++i) {
        const TypeTraits& traits = traits_of(variables()[i].type);
        values.numbers.push_back(traits.load(&payload[offset]));
        offset += traits.bytes;
        if (values.fault.empty()) values.fault = fault_of(i, values.numbers[i], label);
    }
    if (offset < payload.size()) values.status = payload[offset];
    if (values.status != 0) values.fault = fmt::format("its status is {}, and only 0 is good", values.status);
    if (label.outdated) values.fault = another_row;
    return values;
}

std::string PayloadFormat::refusal(const Payload& command) const {
    const Values values = unpack(command);
    return !values.numbers.empty() && is_one_float(variables()) && range_ == ValueRange{} ? "" : values.fault;
}

std::string PayloadFormat::fault_of(std::size_t place, double value, const Label& label) const {
    const ValueType type = variables()[place].type;
    std::string why = misfit(type, value);
    if (why.empty() && place == 0) why = beyond(range_, type, value);
    if (why.empty() && place == 0 && label.limits) why = beyond(*label.limits, type, value);
    return why.empty() ? why : named(place, fmt::format("{} {}", value_text(type, value), why));
}

std::string PayloadFormat::named(std::size_t place, const std::string& words) const {
    return has_names(variables()) ? fmt::format("{}={}", variables()[place].name, words) : words;
}

std::string PayloadFormat::text(const std::vector<double>& numbers) const {
    std::vector<std::string> parts;
    for (std::size_t i = 0; i < numbers.size(); ++i) {
        const auto& [name, type, units] = variables().at(i);
        parts.push_back(named(i, value_text(type, numbers[i]) + (units.empty() ? "" : " " + units)));
    }
    return fmt::to_string(fmt::join(parts, ", "));
}

PayloadFormat format_of(const Directory& directory, FlowId flow) {
    const auto entry = std::ranges::find(directory.flows, flow, [](const FlowEntry& each) { return each.spec.id; });
    if (entry == directory.flows.end()) throw std::invalid_argument("the plant has no such flow");
    const auto range = std::ranges::find(directory.ranges, flow, &FlowRange::flow);
    return {entry->spec, directory.instruments.of(flow), range != directory.ranges.end() ? range->range : ValueRange{},
            revisions_of(directory.instruments, flow)};
}

PayloadFormat format_of(const Directory& directory, FlowId flow, Meaning meaning) {
    PayloadFormat format = format_of(directory, flow);
    if (format.reads(meaning)) return format;
    for (const FormatRevision& old : revisions_of(directory.instruments, flow)) {
        if (meaning_of(old.variables) == meaning) format = {format.flow(), {flow, old.variables}, format.range()};
    }
    return format;
}

std::map<FlowId, PayloadFormat> formats_of(const Directory& directory) {
    auto ranges = ranges_by_flow(directory);
    std::map<FlowId, Instrument> instruments;
    for (const Instrument& instrument : directory.instruments.listed) instruments[instrument.flow] = instrument;
    std::map<FlowId, PayloadFormat> formats;
    for (const FlowEntry& flow : directory.flows) {
        const FlowId id = flow.spec.id;
        formats.try_emplace(id, flow.spec, instruments.try_emplace(id, Instrument{id}).first->second, ranges[id],
                            revisions_of(directory.instruments, id));
    }
    return formats;
}

}  // namespace punctual
