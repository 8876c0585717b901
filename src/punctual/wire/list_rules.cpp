#include "punctual/wire/list_rules.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <set>
#include <stdexcept>
#include <unordered_set>

#include "punctual/core/lineage.hpp"
#include "punctual/core/list_limits.hpp"
#include "punctual/core/names.hpp"
#include "punctual/wire/core_fields.hpp"
#include "punctual/wire/wire.hpp"

namespace punctual {
namespace {

/// For what travels in one message with the lists: revoked clients' names, and keys.
constexpr std::size_t spare_bytes = std::size_t{128} << 10;

/// Keeps the first flaw that it is told of.
class FirstFlaw {
public:
    template <class... Arguments>
    void require(bool holds, fmt::format_string<Arguments...> otherwise, Arguments&&... arguments) {
        if (!holds && text.empty()) text = fmt::format(otherwise, std::forward<Arguments>(arguments)...);
    }
    void require_within(std::string_view column, Duration time, limits::Range ms) {
        require(to_ms(time) >= ms.least && to_ms(time) <= ms.most, "{} is {}, but must be from {} to {}", column,
                to_ms(time), ms.least, ms.most);
    }
    /// `flaw` is what one of the functions of core/names.hpp has said.
    void add(std::string_view kind, std::string_view subject, const std::string& flaw) {
        require(flaw.empty(), "{} {:?} {}", kind, subject.substr(0, limits::description_bytes), flaw);
    }
    /// `taken` has the earlier names of its kind.
    void add_name(std::string_view kind, const std::string& name, std::unordered_set<std::string>& taken) {
        add(kind, name, name.empty() ? "is empty" : flaw_in_name(name));
        if (!taken.insert(folded(name)).second) add(kind, name, "is there twice");
    }
    /// The loader marks a label that it has cut with dots, and each byte that it could not read with three bytes.
    void add_label(std::string_view column, const std::string& label, std::size_t most_bytes) {
        add(column, label, flaw_in_text(label));
        if (label.size() <= most_bytes) return;
        std::vector<char> as_read;
        boost::replace_all_copy(std::back_inserter(as_read), label, "\uFFFD", "?");
        const std::size_t bytes = as_read.size() - (label.ends_with("...") ? 3 : 0);
        if (bytes > most_bytes) add(column, label, fmt::format("is longer than {} bytes", most_bytes));
    }

    std::string text;
};

void check_terms(const FlowSpec& flow, FirstFlaw& first) {
    first.require(flow.direction <= Direction::down, "its direction is neither up nor down");
    first.require(number(flow.id) < limits::names_ever && flow.loop <= limits::names_ever,
                  "its number and its loop's must be under {}", limits::names_ever);
    first.require_within("period_ms", flow.period, limits::period_ms);
    first.require_within("min_period_ms", flow.min_period, {limits::period_ms.least, to_ms(flow.period)});
    first.require_within("deadline_ms", flow.deadline, limits::deadline_ms);
    first.require(flow.q > 0 && flow.q < 1, "q is {}, but must be over 0 and under 1", flow.q);
    first.require(flow.payload_bytes >= min_payload_bytes && flow.payload_bytes <= max_payload_bytes,
                  "payload_bytes is {}, but must be from {} to {}", flow.payload_bytes, min_payload_bytes,
                  max_payload_bytes);
}

void check_values(const PayloadFormat& format, FirstFlaw& first) {
    const std::vector<Variable>& variables = format.variables();
    first.require(!variables.empty() && variables.size() <= most_variables, "it needs 1 to {} values", most_variables);
    std::unordered_set<std::string> names;
    for (const Variable& variable : variables) {
        first.add_name("value name", variable.name, names);
        if (variable.name.find_first_of(" ,;:=[]") != std::string::npos)
            first.add("value name", variable.name, "has a space or one of , ; : = [ ]");
        first.require(number(variable.type) < type_names().size(), "a value has no known type");
        first.add_label("units", variable.units, limits::units_bytes);
    }
    first.add_label("description", format.instrument().description, limits::description_bytes);
    const ValueRange& range = format.range();
    first.require(std::isfinite(range.min) && std::isfinite(range.max) && range.min <= range.max,
                  "min is {} and max is {}, which is no range", range.min, range.max);
    if (!first.text.empty()) return;
    first.require(bytes_of(variables) <= format.flow().payload_bytes,
                  "the values take {} bytes, but the payload has only {}", bytes_of(variables),
                  format.flow().payload_bytes);
}

/// The flow's terms and values must be sound.
void check_guard(const PayloadFormat& format, FirstFlaw& first) {
    const FlowSpec& flow = format.flow();
    const Instrument& instrument = format.instrument();
    first.require(flow.direction == Direction::down || (instrument.watchdog == 0us && instrument.fail_safe.empty()),
                  "watchdog_ms and fail_safe_value are only for a flow that goes down");
    if (instrument.watchdog != 0us)
        first.require_within("watchdog_ms", instrument.watchdog,
                             {to_ms(flow.period + flow.deadline), limits::watchdog_ms.most});
    try {
        if (!instrument.fail_safe.empty()) static_cast<void>(format.command(instrument.fail_safe));
    } catch (const std::invalid_argument& error) {
        first.require(false, "fail_safe_value is not a command for this flow: {}", error.what());
    }
}

void check_devices(const std::vector<DeviceEntry>& devices, FirstFlaw& first) {
    first.require(devices.size() <= limits::devices, "{} devices are over the limit of {}", devices.size(),
                  limits::devices);
    const auto gateways = std::ranges::count(devices, Role::gateway, &DeviceEntry::role);
    first.require(std::cmp_less_equal(gateways, limits::gateways), "{} gateways are over the limit of {}", gateways,
                  limits::gateways);
    std::unordered_set<std::string> names;
    for (const DeviceEntry& device : devices) {
        first.add_name("device name", device.name, names);
        first.add("device name", device.name, flaw_in_file_name(device.name));
        first.require(device.role <= Role::repeater && number(device.address) < limits::names_ever,
                      "device {} needs a role, and an address under {}", device.name, limits::names_ever);
    }
}

void check_flows(const Directory& lists, FirstFlaw& first) {
    first.require(lists.flows.size() <= limits::flows, "{} flows are over the limit of {}", lists.flows.size(),
                  limits::flows);
    const auto is_one_each = [](const auto& entries) {
        std::set<FlowId> seen;
        return std::ranges::all_of(entries, [&](const auto& entry) { return seen.insert(entry.flow).second; });
    };
    first.require(is_one_each(lists.ranges) && is_one_each(lists.instruments.listed),
                  "a flow has two ranges or two instruments");
    const std::map<FlowId, PayloadFormat> formats = formats_of(lists);
    std::unordered_set<std::string> names;
    std::map<Address, std::size_t> loads;
    for (const FlowEntry& flow : lists.flows) {
        first.add_name("flow name", flow.name, names);
        const std::string flaw = flaw_in(flow, formats.at(flow.spec.id));
        first.require(flaw.empty(), "flow {:?}: {}", flow.name, flaw);
        loads[flow.spec.device] += flow.spec.direction == Direction::down ? 2 : 1;
    }
    for (const DeviceEntry& device : lists.devices) {
        const std::size_t load = loads[device.address];
        first.require(load == 0 || device.role != Role::gateway,
                      "{} is a gateway, but a flow belongs to a device in the field", device.name);
        first.require(load <= limits::flows_of_a_device,
                      "device {:?} has {} flows, counting a valve's twice, but more than {} can't fit its 128 KiB",
                      device.name, load, limits::flows_of_a_device);
    }
}

/// What decoding the value takes of `codec::max_decoded_bytes`.
template <class T>
std::size_t decoded_bytes(const T& value) {
    std::size_t bytes = 0;
    if constexpr (tagged::List<T>) {
        for (const auto& element : value) bytes += sizeof(element) + decoded_bytes(element);
    } else if constexpr (tagged::Container<T>) {
        if (value) bytes += decoded_bytes(*value);
    } else if constexpr (!tagged::Scalar<T>) {
        tagged::for_each_field(value, [&](tagged::Tag /*tag*/, const auto& field) { bytes += decoded_bytes(field); });
    }
    return bytes;
}

}  // namespace

std::string flaw_in(const FlowEntry& flow, const PayloadFormat& format) {
    FirstFlaw first;
    first.add("loop name", flow.loop, flaw_in_name(flow.loop));
    check_terms(flow.spec, first);
    check_values(format, first);
    if (first.text.empty()) check_guard(format, first);
    return first.text;
}

std::string flaw_in_size(const Directory& lists) {
    const auto share = [](std::size_t bytes, std::size_t most) {
        return static_cast<double>(bytes) / static_cast<double>(most - spare_bytes);
    };
    const double taken = std::max(share(tagged::encoded(lists).size(), max_wire_message_bytes),
                                  share(decoded_bytes(lists), codec::max_decoded_bytes));
    if (taken <= 1) return {};
    return fmt::format(
        "the lists, with the names and values that the plant has had, take {}% of what one message can carry: have "
        "fewer "
        "flows or values, or shorter names and descriptions",
        std::ceil(100 * taken));
}

std::string flaw_in(const Directory& lists) {
    FirstFlaw first;
    check_devices(lists.devices, first);
    check_flows(lists, first);
    return first.text.empty() ? flaw_in_size(lists) : first.text;
}

std::string flaw_in(Directory next, const Directory& in_force) {
    inherit(next, in_force);
    // Gateways forget these sooner than let the lists grow too large.
    next.past.deadlines.clear();
    return flaw_in(next);
}

}  // namespace punctual
