#include "punctual/swarm/trial.hpp"

#include <algorithm>
#include <numeric>

#include "punctual/air/mixing.hpp"
#include "punctual/sim/gateway_node.hpp"
#include "punctual/swarm/hardships.hpp"
#include "punctual/swarm/lost_pasts.hpp"
#include "punctual/swarm/old_files.hpp"
#include "punctual/swarm/tight_stores.hpp"
#include "punctual/swarm/upheavals.hpp"

namespace punctual::swarm {
namespace {

PlantSize size_for(std::uint64_t seed) {
    if (seed % 16 == 8) return PlantSize::crowded;
    return seed % 8 == 4 ? PlantSize::small : PlantSize::usual;
}

/// Draws a trial's faults. Each trial uses only some kinds, so that a rare meeting of two is not drowned by the rest
/// (Groce et al., "Swarm Testing", ISSTA 2012).
class FaultDraw {
public:
    FaultDraw(Dice& dice, Trial& trial)
        : dice_(dice), trial_(trial), flows_(trial.plant.directory.flows.size() - trial.heavy_flows.size()) {
        std::iota(flows_.begin(), flows_.end(), 0);
        const auto& devices = trial.plant.directory.devices;
        for (std::size_t i = 0; i < devices.size(); ++i) {
            (devices[i].role == Role::gateway ? gateways_ : devices_).push_back(i);
            stations_.push_back(i);
        }
    }

    void draw(std::size_t most) {
        const std::vector<void (FaultDraw::*)()> all{
            &FaultDraw::alarm,        &FaultDraw::interference,     &FaultDraw::obstruct,  &FaultDraw::loss,
            &FaultDraw::devices_off,  &FaultDraw::gateways_off,     &FaultDraw::disk_lost, &FaultDraw::devices_paused,
            &FaultDraw::partition,    &FaultDraw::gateway_paused,   &FaultDraw::slow_disk, &FaultDraw::clock_step,
            &FaultDraw::open,         &FaultDraw::mishap,           &FaultDraw::mishap,    &FaultDraw::restart_storm,
            &FaultDraw::replacements, &FaultDraw::split_controllers};
        const auto kinds = dice_.some_of(all, dice_.one_of({0.15, 0.4, 0.8}));
        for (std::size_t left = dice_.count(1, most); left > 0; --left) {
            choose_time();
            (this->*dice_.one_of(kinds))();
        }
    }

    /// Up to three, among the faults. One in four is cut short by a crash, and some stay off until their place is
    /// stale.
    void draw_planned_restarts() {
        for (std::size_t left = dice_.count(1, 3); left > 0; --left) {
            choose_time();
            const std::size_t gateway = dice_.one_of(gateways_);
            constexpr Duration whole_stop = sim::GatewayNode::stopping_time;
            const Duration stopping = dice_.chance(0.25) ? dice_.spread(10us, whole_stop) : whole_stop;
            trial_.mishaps.push_back({Mishap::Kind::planned_stop, at_, stopping, gateway});
            at_ += stopping;
            lasts_ = std::min(dice_.spread(2ms, 5s), trial_.scenario.duration - closing_calm - at_);
            add(event::PowerOff{{gateway}});
        }
    }

    /// One of the ways in which a budget passes from one controller to the next, with outages that spend it.
    void draw_succession() {
        choose_time();
        const DeviceIndexes victim{number(trial_.plant.directory.flows[dice_.one_of(flows_)].spec.device)};
        const auto outages = [&] { again_and_again(2, 1s, 3s, [&] { add(event::Obstruct{victim, 120}); }); };
        const auto restart = [this] { trial_.mishaps.push_back({Mishap::Kind::controller_off, at_, lasts_}); };
        const Duration from = at_;
        outages();
        switch (dice_.below(4)) {
            case 0:
                trial_.standby = true;
                at_ = std::min(at_, trial_.scenario.duration - closing_calm);
                trial_.mishaps.push_back({Mishap::Kind::standby_paused, from, at_ - from});
                again_and_again(1, 1s, 10s, restart);
                break;
            case 1:
                trial_.standby = trial_.standby_only_reads = true;
                again_and_again(1, 1s, 10s, restart);
                break;
            case 2:
                // The controller goes a second or more into a blackout, and comes back after it.
                again_and_again(3, 2s, 6s, [&] {
                    add(event::PowerOff{gateways_});
                    const Duration end = std::min(at_ + lasts_ + 1s, trial_.scenario.duration - closing_calm);
                    trial_.mishaps.push_back({Mishap::Kind::controller_off, at_ + lasts_ / 2, end - at_ - lasts_ / 2});
                });
                break;
            default:
                // Commanders that live too short a time to promise.
                for (lasts_ = 50ms; at_ + lasts_ < std::min(from + 45s, trial_.scenario.duration - closing_calm);
                     at_ += dice_.between(1s, 3s))
                    restart();
        }
        outages();
    }

private:
    /// Half the faults begin just after another begins or ends, which is where recovery is half done.
    void choose_time() {
        const Duration last = trial_.scenario.duration - closing_calm;
        if (lasts_ > 0us && dice_.chance(0.5)) {
            at_ += dice_.one_of({0us, lasts_});
            at_ += dice_.spread(100us, 3s);
        } else {
            at_ = dice_.chance(0.03) ? 0s : dice_.between(dice_.chance(0.1) ? 0s : 25s, last);
        }
        at_ = std::min(at_, last - 1s);
        lasts_ = std::min(dice_.chance(0.7) ? dice_.between(1s, 15s) : dice_.spread(1ms, 40s), last - at_);
    }

    void add(decltype(Event::what) what) { trial_.scenario.events.push_back({at_, lasts_, std::move(what)}); }
    DeviceIndexes some_devices() { return dice_.some_of(devices_, dice_.one_of({0.0, 0.15, 0.5})); }
    DeviceIndexes some_gateways() { return dice_.some_of(gateways_, dice_.one_of({0.0, 0.0, 0.5, 1.0})); }

    /// One in five is faster than its flows declared.
    void alarm() {
        const FlowIndexes flows = dice_.some_of(flows_, dice_.one_of({0.0, 0.2, 0.7}));
        if (dice_.chance(0.2)) return add(event::Alarm{flows, dice_.spread(flows.size() > 3 ? 30ms : 4ms, 200ms)});
        for (const std::size_t flow : flows)
            add(event::Alarm{{flow}, trial_.plant.directory.flows[flow].spec.min_period});
    }
    void interference() {
        add(event::Interference{*dice_.one_of(trial_.plant.positions), dice_.real(-30, 10),
                                dice_.some_of(trial_.plant.radio.hardware.channels, dice_.one_of({0.25, 1.0})),
                                dice_.spread(1ms, 500ms), dice_.chance(0.2) ? 0ms : dice_.spread(5ms, 1s)});
    }
    void obstruct() {
        add(event::Obstruct{dice_.some_of(stations_, dice_.one_of({0.0, 0.2})),
                            dice_.chance(0.5) ? 120 : dice_.real(3, 30)});
    }
    void loss() {
        add(event::Loss{dice_.real(0, 0.7), dice_.one_of({0.0, 0.01, 0.2}),
                        dice_.some_of(stations_, dice_.one_of({0.0, 0.3, 1.0}))});
    }
    void devices_off() { add(event::PowerOff{some_devices()}); }
    void gateways_off() { add(event::PowerOff{some_gateways()}); }
    void disk_lost() {
        using Disk = event::PowerOff::Disk;
        add(event::PowerOff{{dice_.one_of(gateways_)}, dice_.one_of({Disk::empty, Disk::old})});
    }
    void restart_storm() {
        const DeviceIndexes victim{dice_.one_of(dice_.chance(0.5) ? gateways_ : devices_)};
        const Duration until = at_ + lasts_;
        for (int left = 6; left > 0 && at_ < until; --left) {
            lasts_ = std::min(dice_.spread(1ms, 1s), until - at_);
            add(event::PowerOff{victim});
            at_ += lasts_ + dice_.spread(1ms, 3s);
        }
    }
    /// Budgets run out only when a fault comes again.
    void again_and_again(std::size_t times, Duration shortest, Duration longest, const std::function<void()>& fault) {
        const Duration last = trial_.scenario.duration - closing_calm;
        for (; times > 0 && at_ < last; --times) {
            lasts_ = std::min(dice_.spread(shortest, longest), last - at_);
            fault();
            at_ += lasts_ + dice_.between(2s, 12s);
        }
    }
    void replacements() {
        const FlowSpec& flow = trial_.plant.directory.flows[dice_.one_of(flows_)].spec;
        const DeviceIndexes victim{dice_.chance(0.8) ? number(flow.device) : dice_.one_of(devices_)};
        again_and_again(dice_.one_of({1, 3, 8}), 10ms, 5s, [&] {
            add(event::PowerOff{victim});
            trial_.mishaps.push_back({Mishap::Kind::replaced, at_, lasts_, 0, victim});
        });
    }
    void split_controllers() {
        trial_.standby = true;
        again_and_again(dice_.one_of({1, 3, 6}), 300ms, 15s, [this] { split_once(); });
    }
    /// Each controller has its own side of the gateways, or the primary is cut off in one direction.
    void split_once() {
        if (dice_.chance(0.3)) {
            const auto kind = dice_.one_of({Mishap::Kind::controller_mute, Mishap::Kind::controller_deaf});
            return trial_.mishaps.push_back({kind, at_, lasts_});
        }
        // A side needs two gateways to promise anything.
        const std::size_t primarys_count = dice_.chance(0.7) ? gateways_.size() / 2 : dice_.count(0, gateways_.size());
        const std::size_t first = dice_.count(0, gateways_.size() - 1);
        event::Partition::Side primarys{.controller = true};
        event::Partition::Side standbys;
        for (std::size_t i = 0; i < gateways_.size(); ++i)
            (i < primarys_count ? primarys : standbys).gateways.push_back(gateways_[(first + i) % gateways_.size()]);
        add(event::Partition{{primarys, standbys}});
        trial_.mishaps.push_back({Mishap::Kind::standby_apart, at_, lasts_, 0, primarys.gateways});
    }
    void devices_paused() { add(event::Pause{some_devices()}); }
    void gateway_paused() { add(event::Pause{some_gateways()}); }
    void partition() {
        const std::size_t sides = dice_.count(2, 3);
        event::Partition partition{std::vector<event::Partition::Side>(sides)};
        for (const std::size_t gateway : gateways_) {
            if (dice_.chance(0.85)) partition.sides[dice_.count(0, sides - 1)].gateways.push_back(gateway);
        }
        partition.sides[0].controller = dice_.chance(0.7);
        add(partition);
    }
    void slow_disk() { add(event::SlowDisk{some_gateways(), dice_.spread(5ms, 3s)}); }
    void clock_step() {
        const int sign = dice_.one_of({-1, 1});
        add(event::ClockStep{some_gateways(), sign * dice_.spread(10ms, 48h)});
    }
    void open() { add(event::Open{dice_.some_of(flows_, dice_.one_of({0.0, 0.2}))}); }
    void mishap() {
        const auto kind = static_cast<Mishap::Kind>(dice_.below(number(Mishap::Kind::planned_stop)));
        trial_.mishaps.push_back({kind, at_, lasts_, dice_.one_of(gateways_)});
        trial_.standby = trial_.standby || kind == Mishap::Kind::standby_off;
    }

    Dice& dice_;
    Trial& trial_;
    FlowIndexes flows_;
    DeviceIndexes gateways_;
    DeviceIndexes devices_;
    DeviceIndexes stations_;
    Duration at_{};
    Duration lasts_{};
};

}  // namespace

DeviceIndexes Trial::gateways() const {
    DeviceIndexes all;
    for (std::size_t i = 0; i < plant.directory.devices.size(); ++i) {
        if (plant.directory.devices[i].role == Role::gateway) all.push_back(i);
    }
    return all;
}

DeviceIndexes Trial::first_gateways() const {
    DeviceIndexes first = gateways();
    for (const std::size_t spare : options.spare_gateways) std::erase(first, spare);
    return first;
}

bool Trial::steps_a_clock() const {
    return std::ranges::any_of(scenario.events,
                               [](const Event& event) { return std::holds_alternative<event::ClockStep>(event.what); });
}

Trial draw_trial(std::uint64_t seed) {
    Dice dice(mix(seed, "trial"));
    const PlantSize size = size_for(seed);
    Trial trial{.plant = random_plant(dice, size), .size = size};
    trial.scenario.seed = seed;
    trial.scenario.duration =
        std::chrono::seconds(size == PlantSize::small ? dice.count(600, 1200) : dice.count(125, 165));

    trial.scenario.score_from = 25s;
    trial.scenario.score_until = trial.scenario.duration - 3s;
    // These draws decide nothing. Without them, the seeds that tests and the journal name would give other trials.
    if (dice.chance(0.3)) dice.count(0, 4);
    if (dice.chance(0.2)) trial.options.clock_start = ClockStart::before_wrap;
    // The next block of these is the first whose number needs another byte.
    if (dice.chance(0.3)) trial.options.boot_count = dice.one_of({0xffU, 0xffffU, 0xff'ffffU}) - dice.below(3);
    trial.standby = dice.chance(0.2);
    // Every fault cuts a steady stretch short, and a relapse takes a long one to show.
    const bool few_faults = draw_hardships(dice, trial) && dice.chance(0.5);
    FaultDraw faults(dice, trial);
    faults.draw(few_faults ? 2 : size == PlantSize::small ? 48 : 16);
    for (int i = 0; i < 12; ++i) trial.history_queries.push_back(dice.between(20s, trial.scenario.duration - 65s));
    if (dice.chance(0.3)) faults.draw_planned_restarts();
    if (dice.chance(0.2)) faults.draw_succession();
    Dice own_dice(mix(seed, "lost pasts"));
    draw_lost_pasts(own_dice, trial);
    Dice stores_dice(mix(seed, "upheavals"));
    if (stores_dice.chance(0.4)) draw_upheavals(stores_dice, trial);
    Dice files_dice(mix(seed, "old files"));
    if (seed >= first_seed_with_old_files && files_dice.chance(0.3)) draw_old_files(files_dice, trial);
    Dice size_dice(mix(seed, "tight stores"));
    if (seed >= first_seed_with_tight_stores) draw_tight_stores(size_dice, trial);
    return trial;
}

}  // namespace punctual::swarm
