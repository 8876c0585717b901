#include "punctual/swarm/hardships.hpp"

#include "punctual/sim/plant_builder.hpp"

namespace punctual::swarm {
namespace {

constexpr double chance_of_each = 0.12;

class HardshipDraw {
public:
    HardshipDraw(Dice& dice, Trial& trial)
        : dice_(dice), trial_(trial), last_(trial.scenario.duration - closing_calm) {}

    /// A frame that is corrupted is acknowledged too, so no retry mends it.
    void steady_loss() {
        const FlowSpec flow = some_flow();
        const double share = (1 - flow.q) * dice_.real(0.4, 2);
        const Duration from = dice_.chance(0.5) ? 0s : dice_.between(25s, last_ - 10s);
        add(from, some_end(), event::Loss{0, share, last_receivers(flow)});
    }

    /// In steps that are too small to notice, which all end together.
    void worsening_links() {
        const FlowSpec flow = some_flow();
        const std::size_t steps = dice_.count(4, 20);
        const Duration from = dice_.between(20s, last_ - 25s);
        const Duration step = (last_ - from) / (steps + 1);
        const std::optional<Duration> until = some_end();
        const double part = 1.0 / static_cast<double>(steps);
        const DeviceIndexes device{number(flow.device)};
        const auto worsen = [&](const auto& what) {
            for (std::size_t i = 0; i < steps; ++i) add(from + step * i, until, what);
        };
        if (dice_.chance(0.4)) return worsen(event::Obstruct{device, part * dice_.real(8, 30)});
        if (dice_.chance(0.5)) return worsen(event::Loss{0, part * dice_.real(0.05, 0.6), last_receivers(flow)});
        worsen(event::Loss{part * dice_.real(1, 3), 0, device});
    }

    /// After the plant has chosen its channels and parents.
    void late_noise() {
        const Duration from = dice_.between(30s, last_ - 10s);
        const std::optional<Duration> until = some_end();
        const Duration on = dice_.spread(2ms, 200ms);
        add(from, until,
            event::Interference{*dice_.one_of(trial_.plant.positions), dice_.real(-15, 10),
                                dice_.some_of(trial_.plant.radio.hardware.channels, dice_.one_of({0.25, 0.5, 1.0})), on,
                                scaled(on, dice_.real(0.5, 6))});
    }

    /// Of the lowest priority, and beside a flow that they could starve.
    void heavy_flows() {
        sim::PlantBuilder builder{trial_.plant};
        for (std::size_t left = dice_.count(1, 2); left > 0; --left) {
            const FlowSpec beside = some_flow();
            trial_.heavy_flows.push_back(builder.add_flow(
                number(beside.device), {.direction = dice_.chance(0.7) ? Direction::up : beside.direction,
                                        .period = dice_.one_of<Duration>({5ms, 10ms, 10ms, 20ms}),
                                        .deadline = dice_.one_of<Duration>({60ms, 500ms, 2s}),
                                        .q = 0.95,
                                        .priority = lowest_priority,
                                        .payload_bytes = max_payload_bytes}));
        }
        trial_.plant = builder.plant;
        if (dice_.chance(0.6)) add(dice_.between(25s, last_), std::nullopt, event::Open{trial_.heavy_flows});
    }

private:
    FlowSpec some_flow() { return dice_.one_of(trial_.plant.directory.flows).spec; }

    /// Most last to the end. Flows must come back from the others.
    std::optional<Duration> some_end() { return dice_.chance(0.6) ? std::nullopt : std::optional(last_); }

    [[nodiscard]] DeviceIndexes last_receivers(const FlowSpec& flow) const {
        if (flow.direction == Direction::down) return {number(flow.device)};
        DeviceIndexes gateways;
        for (const DeviceEntry& device : trial_.plant.directory.devices) {
            if (device.role == Role::gateway) gateways.push_back(number(device.address));
        }
        return gateways;
    }

    void add(Duration from, std::optional<Duration> until, decltype(Event::what) what) {
        trial_.scenario.events.push_back({from, until ? std::optional(*until - from) : std::nullopt, std::move(what)});
    }

    Dice& dice_;
    Trial& trial_;
    Duration last_;
};

}  // namespace

bool draw_hardships(Dice& dice, Trial& trial) {
    HardshipDraw draw(dice, trial);
    bool any = false;
    for (const auto kind : {&HardshipDraw::steady_loss, &HardshipDraw::worsening_links, &HardshipDraw::late_noise,
                            &HardshipDraw::heavy_flows}) {
        // Steady loss is what a long run is for.
        const bool wanted = kind == &HardshipDraw::steady_loss && trial.size == PlantSize::small;
        if (!dice.chance(wanted ? 0.5 : chance_of_each)) continue;
        (draw.*kind)();
        any = true;
    }
    return any;
}

}  // namespace punctual::swarm
