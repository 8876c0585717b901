#include <fmt/format.h>

#include <map>

#include "punctual/swarm/trial.hpp"

namespace punctual::swarm {
namespace {

constexpr std::array disk_names{"kept", "empty", "old"};
constexpr std::array folder_fault_names{"backed up", "restored", "new machine", "damaged", "rolled back in place"};
constexpr std::array<const char*, number(Mishap::Kind::count)> mishap_names{
    "full disk",       "broken links",   "replays",       "controller off",     "controller paused",
    "standby off",     "planned stop",   "replaced",      "standby apart from", "controller mute",
    "controller deaf", "standby paused", "historian off", "failing reads"};

/// Devices and flows are given by their places, which end their names.
std::string list(const auto& values) { return fmt::format("[{}]", fmt::join(values, " ")); }

std::string text(const event::Alarm& alarm) {
    return fmt::format("alarm: flows {} every {:g} ms", list(alarm.flows), to_ms(alarm.period));
}
std::string text(const event::Interference& noise) {
    return fmt::format("interference: {:.0f} dBm at ({:.0f}, {:.0f}) on {}, on {:g} ms, off {:g} ms", noise.power_dbm,
                       noise.position.x_m, noise.position.y_m, list(noise.channels), to_ms(noise.mean_on),
                       to_ms(noise.mean_off));
}
std::string text(const event::Obstruct& wall) {
    return fmt::format("obstruct: {} by {:.0f} dB", list(wall.devices), wall.loss_db);
}
std::string text(const event::Loss& loss) {
    return fmt::format("loss: {} drop {:.2f}, corrupt {:.2f}", list(loss.devices), loss.drop, loss.corrupt);
}
std::string text(const event::PowerOff& off) {
    return fmt::format("power off: {}, disk {}", list(off.devices), disk_names.at(number(off.disk)));
}
std::string text(const event::Pause& pause) { return "pause: " + list(pause.devices); }
std::string text(const event::Partition& partition) {
    std::string sides = "partition:";
    for (const auto& side : partition.sides) {
        sides += fmt::format(" {}{}", list(side.gateways), side.controller ? "+controller" : "");
    }
    return sides;
}
std::string text(const event::SlowDisk& slow) {
    return fmt::format("slow disk: {} {:g} ms", list(slow.devices), to_ms(slow.sync));
}
std::string text(const event::ClockStep& jump) {
    return fmt::format("clock step: {} by {:g} s", list(jump.devices), to_seconds(jump.step));
}
std::string text(const event::Open& open) { return "open: flows " + list(open.flows); }

}  // namespace

std::string describe(const Trial& trial) {
    const auto& [name, radio, directory, positions] =
        std::tie(trial.plant.name, trial.plant.radio, trial.plant.directory, trial.plant.positions);
    std::string lines = fmt::format(
        "{} plant, {:g} s, {} radios a gateway, {} channels, {} neighbours, queues of {}, boot count {}{}\n", name,
        to_seconds(trial.scenario.duration), radio.gateway_radios, radio.hardware.channels.size(),
        radio.hardware.neighbours, radio.hardware.queue_messages, trial.options.boot_count,
        !trial.standby             ? ""
        : trial.standby_only_reads ? ", a standby that only reads"
                                   : ", a standby");
    for (std::size_t i = 0; i < positions.size(); ++i) {
        lines +=
            fmt::format("  {} at ({:.0f}, {:.0f})\n", directory.devices[i].name, positions[i]->x_m, positions[i]->y_m);
    }
    for (const auto& [flow, loop, spec] : directory.flows) {
        lines += fmt::format("  {}: <{:g} ms, {}> every {:g} ms ({:g} at least), priority {}, {} bytes {}\n", flow,
                             to_ms(spec.deadline), spec.q, to_ms(spec.period), to_ms(spec.min_period), spec.priority,
                             spec.payload_bytes, loop);
        if (!trial.options.devices_lists) continue;
        const FlowSpec& old = trial.options.devices_lists->flows[number(spec.id)].spec;
        const std::string units = trial.options.devices_lists->instruments.of(spec.id).variables[0].units;
        if (old != spec || !units.empty())
            lines += fmt::format("    its device's file has <{:g} ms, {}> {}\n", to_ms(old.deadline), old.q, units);
    }
    std::multimap<std::pair<Duration, Duration>, std::string> faults;
    for (const Event& event : trial.scenario.events) {
        faults.emplace(std::pair{event.at, event.lasts.value_or(trial.scenario.duration - event.at)},
                       std::visit([](const auto& what) { return text(what); }, event.what));
    }
    for (const auto& [kind, at, lasts, gateway, devices] : trial.mishaps) {
        const bool of_gateway = kind <= Mishap::Kind::broken_links || kind == Mishap::Kind::planned_stop ||
                                kind == Mishap::Kind::failing_reads;
        const std::string where = of_gateway        ? fmt::format(": [{}]", gateway)
                                  : devices.empty() ? ""
                                                    : ": " + list(devices);
        faults.emplace(std::pair{at, lasts}, mishap_names.at(number(kind)) + where);
    }
    for (const FolderFault& fault : trial.folder_faults) {
        faults.emplace(std::pair{fault.at, 0s},
                       fmt::format("{}: [{}]", folder_fault_names.at(number(fault.kind)), fault.gateway));
    }
    for (const auto& [at, gateways] : trial.relistings)
        faults.emplace(std::pair{at, 0s}, "the lists' gateways become " + list(gateways));
    if (const Duration age = trial.options.gateway.retention.age; age < trial.scenario.duration)
        faults.emplace(std::pair{0s, trial.scenario.duration},
                       fmt::format("rows are kept for {:g} s", to_seconds(age)));
    if (const std::uint64_t bytes = trial.options.gateway.retention.bytes; bytes < Retention{}.bytes)
        faults.emplace(std::pair{0s, trial.scenario.duration}, fmt::format("disks pack, and keep {} bytes", bytes));
    for (const auto& [span, what] : faults) {
        lines += fmt::format("  {:8.4f} to {:8.4f} s  {}\n", to_seconds(span.first),
                             to_seconds(span.first + span.second), what);
    }
    return lines;
}

}  // namespace punctual::swarm
