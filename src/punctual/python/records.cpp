#include "punctual/python/records.hpp"

#include "punctual/host/host_clock.hpp"
#include "punctual/values/quality.hpp"

namespace punctual::python {
namespace {

py::object record(const char* name) { return py::module_::import("punctual.records").attr(name); }

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

py::object datetime(UtcTime time) { return record("utc")(time.time_since_epoch().count()); }

/// A reason may have been cut short in the middle of a letter.
py::object text(const std::string& words) { return py::bytes(words).attr("decode")("utf-8", "replace"); }

py::bytes bytes(const Payload& payload) { return std::string(payload.begin(), payload.end()); }

py::object typed(ValueType type, double number) {
    if (!traits_of(type).whole) return py::float_(shortest_decimal(type, number));
    if (type == ValueType::boolean && misfit(type, number).empty()) return py::bool_(number != 0);
    return py::int_(static_cast<std::int64_t>(number));
}

py::object first(const PayloadFormat& format, const std::vector<double>& numbers) {
    return numbers.empty() ? py::float_(std::nan("")) : typed(format.variables()[0].type, numbers[0]);
}

py::dict by_name(const PayloadFormat& format, const std::vector<double>& numbers) {
    py::dict values;
    for (std::size_t i = 0; i < numbers.size(); ++i)
        values[py::str(format.variables()[i].name)] = typed(format.variables()[i].type, numbers[i]);
    return values;
}

Values unpack(const FlowReading& of) { return of.flow->format.unpack(of.reading.payload); }

Duration age(const FlowReading& of) { return host::machine_clock().now() - of.reading.sent_after; }

std::string_view quality(const FlowReading& of) {
    return name(quality_of(unpack(of), age(of) <= stale_after(of.flow->format.flow()), of.state));
}

}  // namespace

void bind_reading(py::module_& module) {
    py::class_<FlowReading> reading(module, "Reading");
    // One signature, so that pybind11's templates are compiled once for all.
    const auto property = [&](const char* name, py::object (*get)(const FlowReading&)) {
        reading.def_property_readonly(name, get);
    };
    using Of = const FlowReading&;
    property("flow", [](Of of) { return py::cast(of.flow->name); });
    property("serial", [](Of of) { return py::cast(of.reading.serial); });
    property("time", [](Of of) { return datetime(of.reading.sampled); });
    property("uncertainty", [](Of of) { return py::cast(seconds(of.reading.uncertainty)); });
    property("payload", [](Of of) -> py::object { return bytes(of.reading.payload); });
    property("value", [](Of of) { return first(of.flow->format, unpack(of).numbers); });
    property("values", [](Of of) -> py::object { return by_name(of.flow->format, unpack(of).numbers); });
    property("fault", [](Of of) { return py::cast(unpack(of).fault); });
    property("state", [](Of of) { return py::cast(name(of.state)); });
    property("age", [](Of of) { return py::cast(seconds(age(of))); });
    property("on_time", [](Of of) { return py::cast(host::machine_clock().now() <= of.reading.expires); });
    property("quality", [](Of of) { return py::cast(quality(of)); });
    reading.def("__repr__", [](Of of) {
        return py::str("<Reading {} {}, {}>")
            .format(of.flow->name, of.flow->format.text(unpack(of).numbers), quality(of));
    });
}

py::object to_python(FlowReading reading) { return py::cast(std::move(reading)); }

py::object to_python(const ListedFlow& flow) {
    const PayloadFormat& format = flow.format;
    const FlowSpec& spec = format.flow();
    const bool valve = spec.direction == Direction::down;
    py::list variables;
    for (const Variable& each : format.variables())
        variables.append(record("Variable")(each.name, traits_of(each.type).name, each.units));
    const auto limit = [](const std::string& words) {
        return words.empty() ? py::object(py::none()) : py::float_(py::str(words));
    };
    return record("Flow")(flow.name, flow.device, flow.loop, valve, seconds(spec.period), seconds(spec.min_period),
                          seconds(spec.deadline), spec.q, spec.priority, py::tuple(variables),
                          limit(format.range().min_text()), limit(format.range().max_text()),
                          format.instrument().description, valve ? py::cast(seconds(format.watchdog())) : py::none(),
                          by_name(format, format.instrument().fail_safe));
}

py::object to_python(const NamedStatus& named) {
    const FlowStatus& status = named.status;
    return record("FlowStatus")(
        named.flow, name(status.state), name(status.cause), text(status.reason), seconds(status.deadline), status.q,
        status.bound ? py::cast(seconds(*status.bound)) : py::none(), status.hops, status.budget_left, status.in_charge,
        status.can_command(), status.fail_safe.has_value(), status.watchdog_ran_out.has_value());
}

py::object to_python(const NamedGateway& named) {
    return record("GatewayStatus")(named.name, name(named.status.state), text(named.status.reason));
}

py::object to_python(const FlowCharge& charge) {
    const auto& [flow, change] = charge;
    py::object last = py::none();
    const Values values = change.last_confirmed ? flow->format.unpack(change.last_confirmed->payload) : Values{};
    // A command in other units than the flow's present ones has a fault.
    if (change.last_confirmed && values.fault.empty()) {
        last = record("ConfirmedCommand")(first(flow->format, values.numbers), by_name(flow->format, values.numbers),
                                          seconds(host::machine_clock().now() - change.last_confirmed->obeyed));
    }
    return record("ChargeChange")(flow->name, change.in_charge, last);
}

py::object to_python(const FlowFailSafe& failed) {
    const auto& [flow, action] = failed;
    const std::vector<double> numbers = flow->format.unpack(action.payload).numbers;
    return record("FailSafe")(flow->name, datetime(action.at), seconds(action.uncertainty),
                              first(flow->format, numbers), by_name(flow->format, numbers));
}

py::object to_python(const PlantChange& change) { return record("PlantChange")(change.version, change.area); }

py::object to_python(const PayloadFormat& format, const Payload& output, bool has_failed_safe) {
    const std::vector<double> numbers = format.unpack(output).numbers;
    return record("Output")(numbers.empty() ? py::none() : first(format, numbers), by_name(format, numbers),
                            has_failed_safe);
}

py::list to_python(const std::vector<HistoryRow>& rows, const FlowEntry& flow, RowKind asked,
                   const PastFormats& formats) {
    const py::object utc = record("utc");
    const py::object stored_value = record("StoredValue");
    const py::object stored_command = record("StoredCommand");
    const py::str flow_name(flow.name);
    py::list made;
    for (const HistoryRow& row : rows) {
        const py::object time = utc(row.at.time_since_epoch().count());
        if (row.kind == RowKind::status) {
            made.append(
                record("StoredStatus")(flow_name, time, name(static_cast<FlowState>(row.code)), text(row.text)));
            continue;
        }
        // A valve that has no fail-safe value reports none.
        const auto [format, values, is_certain] = row.payload.empty() ? StoredValues{} : formats.unpack(row.payload);
        const py::tuple fields = py::make_tuple(
            flow_name, row.kind == RowKind::fail_safe ? 0 : row.serial, time, seconds(row.uncertainty),
            bytes(row.payload), first(format, values.numbers), by_name(format, values.numbers), values.fault);
        py::dict units;
        for (const Variable& each : format.variables()) units[py::str(each.name)] = each.units;
        const py::dict named(py::arg("units") = units,
                             py::arg("quality") = name(quality_of(values, row, flow.spec.direction)));
        if (asked != RowKind::command) {
            made.append(stored_value(*fields, **named));
        } else if (row.kind == RowKind::fail_safe) {
            made.append(stored_command(*fields, name(Quality::fail_safe), "watchdog", **named));
        } else {
            made.append(stored_command(*fields, name(static_cast<CommandOutcome>(row.code)), text(row.text), **named));
        }
    }
    return made;
}

}  // namespace punctual::python
