#include "punctual/live/bench/supervisor.hpp"

#include <fmt/core.h>

#include "punctual/live/bench/device_keeper.hpp"
#include "punctual/live/bench/parts.hpp"
#include "punctual/live/bench/running_radio.hpp"
#include "punctual/live/process/process_settings.hpp"

namespace punctual::live {
namespace {

constexpr std::size_t air_part = 0;
constexpr Duration loading_limit = 120s;
/// A part that gives up this soon has met something, such as a port in use, that another start would meet too.
constexpr Duration settling_time = 5s;
/// Keeps a part that fails at every start from spinning.
constexpr Duration revival_delay = 1s;

class Supervisor {
public:
    Supervisor(const RunSettings& settings, const StateFolder& state, const Plant& plant, const Scenario& scenario,
               RunLog& log)
        : settings_(settings),
          state_(state),
          plant_(plant),
          scenario_(scenario),
          log_(log),
          plan_(plant.directory, scenario),
          cluster_(loop_, plan_parts(settings, state, plant.directory, scenario, plan_),
                   {[this](const News& news) { log_.take(news); },
                    [this](std::size_t part, bool frozen) { on_frozen(part, frozen); },
                    [this](std::size_t part, const ChildChange& end) { on_death(part, end); }}) {
        loop_.stop_on_signals();
        if (!settings.scenario_file) {
            cluster_.part(air_part).command.push_back(fmt::format("{}={}", radio_option, radio_word(plant.radio)));
        }
    }

    RunFigures run() {
        const net::MachineTime began = net::machine_now();
        load_all();
        loading_ = false;
        figures_["start_s"] = to_seconds(net::machine_now() - began);
        const net::MachineTime zero = choose_zero();
        play(zero);
        const Duration played = net::machine_now() - zero;
        finish(played);

        RunFigures figures = log_.figures();
        figures.seed = scenario_.seed;
        figures.wall_s = to_seconds(net::machine_now() - began);
        figures.processes = cluster_.parts().size();
        figures.groups["cluster"] = figures_;
        return figures;
    }

private:
    void load_all() {
        for (std::size_t part = 0; part < cluster_.parts().size(); ++part) cluster_.load(part);
        if (!loop_.run_until([this] { return cluster_.all_loaded(); }, loading_limit)) {
            throw std::runtime_error(loop_.stopped() ? "stopped while starting" : "the processes did not all start");
        }
    }

    [[nodiscard]] net::MachineTime choose_zero() const {
        // Time for every process to get its order.
        const Duration lead = 50ms + 200us * static_cast<int>(cluster_.parts().size());
        if (!settings_.start_at) return net::machine_now() + lead;
        const Duration wait = UtcTime{from_seconds(*settings_.start_at)} - net::utc_now();
        if (wait < lead) throw BadInput("--start-at: that time had passed before the processes were ready");
        return net::machine_now() + wait;
    }

    void play(net::MachineTime zero) {
        const bool scripted = settings_.scenario_file.has_value();
        zero_ = zero;
        log_.begin(zero);
        director_.emplace(
            loop_, cluster_, plant_.directory, plan_,
            Start{zero, scenario_.seed, state_.root, scripted ? std::optional(scenario_.duration) : std::nullopt},
            [this](const std::string& text) { log_.say(text); });
        log_.say(fmt::format("{} is running in {} processes, with its state in {}", plant_.name,
                             cluster_.parts().size(), state_.root.string()));
        const std::string named = is_drill(state_) ? fmt::format(" --state {:?}", state_.root.string()) : "";
        if (!scripted)
            log_.say(fmt::format("try `punctual watch{}` in another terminal; Ctrl-C stops the plant", named));

        std::optional<DeviceKeeper> keeper;
        if (!scripted) keeper.emplace(loop_, state_, plant_.directory, settings_, cluster_, *director_);
        const net::Ticker progress(loop_, scripted ? 10s : 30s, [this] { log_.show_progress(); });
        net::Timer end(loop_, [this] { loop_.stop(); });
        if (scripted) end.set(zero + scenario_.duration);
        loop_.run();
        if (scripted && net::machine_now() < zero + scenario_.duration) {
            throw std::runtime_error("stopped before the scenario's end, so there is no report");
        }
        figures_["event_lateness_max_ms"] = to_ms(director_->worst_lateness());
        director_.reset();
    }

    void finish(Duration played) {
        std::vector<std::size_t> devices;
        for (std::size_t part = 0; part < cluster_.parts().size(); ++part) {
            if (cluster_.parts()[part].kind == Part::Kind::devices) devices.push_back(part);
        }
        // The controller goes first, so that its record does not show the rest being taken apart.
        cluster_.finish(Part::Kind::controller);
        std::size_t memory = 0;
        for (const std::size_t part : devices) memory = std::max(memory, cluster_.own_memory_bytes(part));
        for (const Part::Kind kind : {Part::Kind::gateway, Part::Kind::devices, Part::Kind::air}) cluster_.finish(kind);
        if (devices.empty()) return;

        Duration busy{};
        Duration busiest{};
        for (const std::size_t part : devices) {
            busy += cluster_.processor_time(part);
            busiest = std::max(busiest, cluster_.processor_time(part));
        }
        const double percent = 100 / to_seconds(played);
        figures_["device_memory_max_mb"] = static_cast<double>(memory) / 1e6;
        figures_["device_cpu_mean_percent"] = percent * to_seconds(busy) / static_cast<double>(devices.size());
        figures_["device_cpu_max_percent"] = percent * to_seconds(busiest);
    }

    void on_frozen(std::size_t part, bool frozen) {
        for (const std::size_t node : cluster_.parts()[part].nodes) {
            cluster_.order(air_part, Frozen{plant_.directory.devices[node].address, frozen});
        }
    }

    void on_death(std::size_t index, const ChildChange& end) {
        const Part& part = cluster_.parts()[index];
        // The air's counters and the controller's rows span the run, so a scenario can't go on with a new one.
        const bool vital = part.nodes.empty() && settings_.scenario_file;
        if (loading_ || vital || (end.gave_up && net::machine_now() < zero_ + settling_time)) {
            throw std::runtime_error(fmt::format("{} {}, so the run can't go on", part.name, end.how));
        }
        ++figures_["unplanned_restarts"];
        log_.say(fmt::format("{} {}, and will be started again", part.name, end.how));
        if (director_) director_->revive(index, end.in_good_order ? 0s : revival_delay);
    }

    const RunSettings& settings_;
    const StateFolder& state_;
    const Plant& plant_;
    const Scenario& scenario_;
    RunLog& log_;
    FaultPlan plan_;
    net::Loop loop_;
    Cluster cluster_;
    bool loading_ = true;
    net::MachineTime zero_;
    std::optional<Director> director_;
    std::map<std::string, double> figures_{{"unplanned_restarts", 0}};
};

}  // namespace

RunFigures run_processes(const RunSettings& settings, const StateFolder& state, const Plant& plant,
                         const Scenario& scenario, RunLog& log) {
    prepare_for_real_time();
    return Supervisor(settings, state, plant, scenario, log).run();
}

}  // namespace punctual::live
