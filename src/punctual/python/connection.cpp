#include "punctual/python/connection.hpp"

#include "punctual/client/flow_choice.hpp"
#include "punctual/plant/words.hpp"
#include "punctual/values/quality.hpp"

namespace punctual::python {

Connection::Connection(net::Loop& loop, const client::AreaAccess& area, ControllerRole role, Inbox& inbox)
    : plant(loop, area.access, {.role = role}),
      loop_(loop),
      area_(area.name),
      inbox_(inbox),
      observer_(role == ControllerRole::observer) {
    plant.subscribe(*this);
}

const std::shared_ptr<const ListedFlow>& Connection::listed(FlowId flow) const {
    const Known& known = flows_.at(flow);
    if (known.version != version_) throw std::invalid_argument(shown(known.listed->name) + " has been removed");
    return known.listed;
}

NamedGateway Connection::named(const GatewayStatus& status) const {
    const auto& devices = plant.directory().devices;
    const auto listed = std::ranges::find(devices, status.gateway, &DeviceEntry::address);
    return {listed != devices.end() ? in_full(listed->name) : devices_.at(status.gateway), status};
}

std::string Connection::in_full(std::string_view name) const {
    return area_.empty() ? std::string(name) : full_name(area_, name);
}

std::vector<std::string> Connection::unopened() const {
    std::vector<std::string> names;
    for (const std::string& name : awaited_) names.push_back(in_full(name));
    return names;
}

std::set<FlowId> Connection::flows_named(const std::vector<std::string>& names) const {
    const bool is_whole_area = !area_.empty() && std::ranges::count(names, "") > 0;
    const client::FlowChoice choice(plant.directory(), is_whole_area ? std::vector<std::string>() : names);
    std::set<FlowId> chosen;
    for (const FlowEntry& flow : plant.directory().flows) {
        if (choice.has(flow) && (observer_ || flow.spec.direction == Direction::up)) chosen.insert(flow.spec.id);
    }
    return chosen;
}

bool Connection::subscribe(const std::vector<std::string>& names, bool wanted) {
    if (!wanted && (names.empty() || std::ranges::count(names, "") > 0)) awaited_.clear();
    std::vector<std::string> listed_names = names;
    if (!wanted) std::erase_if(listed_names, [this](const std::string& name) { return awaited_.erase(name) > 0; });
    if (wanted && version_ == 0) awaited_.insert(names.begin(), names.end());
    if (wanted && version_ == 0 && names.empty()) awaited_.emplace();
    if (version_ == 0 || (listed_names.empty() && !names.empty())) return true;
    const std::set<FlowId> chosen = flows_named(listed_names);
    for (const FlowId flow : chosen) wanted ? plant.open(flow) : plant.close(flow);
    if (!wanted) {
        for (const FlowId flow : chosen) flows_.at(flow).last_serial.reset();
        inbox_.forget(chosen);
    }
    return !chosen.empty();
}

void Connection::open_valve(FlowId flow) {
    const ListedFlow& valve = *listed(flow);
    if (valve.format.flow().direction != Direction::down)
        throw std::invalid_argument(shown(valve.name) + " carries readings, not commands");
    if (!valves_.insert(flow).second) throw std::invalid_argument(shown(valve.name) + " is open already");
    plant.open(flow);
}

void Connection::close_valve(FlowId flow) {
    if (valves_.erase(flow) > 0) plant.close(flow);
}

std::shared_future<CommandResult> Connection::send(FlowId flow, std::span<const std::string> words, Instant issued) {
    const PayloadFormat& format = listed(flow)->format;
    return commands_[plant.send(flow, format.command(format.parse(words)), issued)].get_future();
}

void Connection::repeat_position(FlowId flow) {
    if (const std::optional<CommandId> sent = positions_[flow].poll(plant, flow)) commands_.try_emplace(*sent);
}

std::optional<Duration> Connection::commands_overdue_after() const {
    std::optional<Duration> soonest;
    for (const FlowId valve : valves_)
        soonest = std::min(soonest.value_or(Duration::max()), stale_after(flows_.at(valve).listed->format.flow()));
    return soonest;
}

void Connection::review_inbox(Duration patience) {
    for (const Reading& reading : inbox_.take_expired()) plant.missed(reading);
    const Instant overdue = finishing_ ? never : plant.now() - patience;
    for (const auto& [flow, before] : std::exchange(backlogs_, inbox_.backlogs(overdue))) {
        if (!backlogs_.contains(flow)) plant.queued(flow, 0);
    }
    for (const auto& [flow, readings] : backlogs_) plant.queued(flow, readings);
}

void Connection::finish() {
    finishing_ = true;
    review_inbox(0s);
    plant.finish();
}

void Connection::on_resumed(Duration pause) {
    resumed_ = plant.now();
    for (auto& [flow, known] : flows_) {
        if (known.last_serial) known.sent_in_pauses += pause / known.listed->format.flow().min_period + 1;
    }
}

void Connection::on_reading(const Reading& reading) {
    Known& known = flows_.at(reading.flow);
    // Gateways soon stop sending to a paused client, so only the serials show what a pause has cost.
    if (const auto last = std::exchange(known.last_serial, reading.serial);
        last && *last < reading.serial && *last / serial_block == reading.serial / serial_block) {
        const Serial skipped = std::min(reading.serial - *last - 1, known.sent_in_pauses);
        known.sent_in_pauses -= skipped;
        if (skipped > 0) inbox_.count_late(skipped);
    }
    if (reading.sent_after > resumed_) known.sent_in_pauses = 0;
    put(FlowReading{known.listed, reading, known.state});
    if (finishing_) plant.queued(reading.flow, ++backlogs_[reading.flow]);
}

void Connection::on_status(const FlowStatus& status) {
    Known& known = flows_.at(status.flow);
    known.state = status.state;
    put(NamedStatus{known.listed->name, status});
}

void Connection::on_gateway(const GatewayStatus& status) { put(named(status)); }

void Connection::on_command_result(const CommandResult& result) {
    commands_.extract(result.id).mapped().set_value(result);
}

void Connection::on_charge(const ChargeChange& change) { put(FlowCharge{flows_.at(change.flow).listed, change}); }

void Connection::on_failed_safe(const FailSafe& action) { put(FlowFailSafe{flows_.at(action.flow).listed, action}); }

void Connection::on_directory(const Directory& directory) {
    if (version_ > 0 || !area_.empty()) put(PlantChange{directory.version, area_});
    version_ = directory.version;
    for (const DeviceEntry& device : directory.devices) devices_[device.address] = in_full(device.name);
    auto formats = formats_of(directory);
    for (const auto& [name, loop, spec] : directory.flows) {
        Known& known = flows_[spec.id];
        known.listed = std::make_shared<ListedFlow>(
            ListedFlow{in_full(name), loop, devices_[spec.device], std::move(formats.at(spec.id))});
        known.version = version_;
    }
    std::erase_if(awaited_, [&](const std::string& name) {
        if (!name.empty() && !client::FlowChoice::knows(directory, name)) return false;
        for (const FlowId flow : flows_named({name})) plant.open(flow);
        return true;
    });
}

void Connection::put(Event event) {
    inbox_.put(std::move(event));
    if (std::exchange(announcing_, true)) return;
    loop_.post([this] {
        announcing_ = false;
        inbox_.announce();
    });
}

}  // namespace punctual::python
