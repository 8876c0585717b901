// `watch` and `controller`, which differ only in whether they take charge of the valves.
#include <csignal>

#include "punctual/cli/command.hpp"
#include "punctual/cli/event_printer.hpp"
#include "punctual/cli/live_areas.hpp"
#include "punctual/cli/notice_printer.hpp"
#include "punctual/cli/refusal_news.hpp"
#include "punctual/client/controller_client.hpp"
#include "punctual/client/flow_choice.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/live/bench/stand_in.hpp"
#include "punctual/live/gateway/flow_metrics.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::cli {
namespace {

class FollowCommand : public Command, private ControlListener {
protected:
    void declare_flows(Arguments& arguments) {
        plant_.declare(arguments, "NAME", "The flows to open, or their loops or devices. Default: all");
        plant_.declare_access(arguments);
        arguments.add("--for", seconds_, "Stop after this long, not at Ctrl-C").between(0, 1e9).called("SECONDS");
        arguments.flag("--json", json_, "Print a JSON object on each line");
    }

    /// Does `work` on the plant, or on each area of a complex that the names are in.
    ExitStatus on_plants(LivePlantOptions::Use use, const std::function<ExitStatus()>& work) {
        if (!plant_.complex()) return work();
        const std::vector<LiveArea> areas = chosen_areas(plant_, use);
        SideBySide task = on_each(areas, [&](const LiveArea& area) {
            plant_ = area.plant;
            area_ = area.name;
            return work();
        });
        task.output = SideBySide::Output::line_by_line;
        return task.run();
    }

    /// An area that does not answer is awaited, since the others are followed meanwhile. False if it never does.
    bool connect(net::Loop& loop, client::ControllerClient& plant) {
        if (area_.empty()) {
            plant.connect();
            return true;
        }
        const net::MachineTime began = net::machine_now();
        const auto left = [&] { return from_seconds(seconds_.value_or(1e9)) - (net::machine_now() - began); };
        const auto answers = [&] { return plant.directory().version > 0; };
        loop.stop_on_signals();
        if (!loop.run_until([&] { return answers() || plant.unreachable(); }, 2s) || !answers()) {
            host::log_line(plant.why_unanswered());
            if (!loop.run_until(answers, left())) return false;
            if (seconds_) seconds_ = to_seconds(left());
        }
        plant.connect();
        return true;
    }

    ExitStatus follow(ControllerRole role, bool print_readings, const std::optional<net::Endpoint>& metrics = {}) {
        if (metrics && !area_.empty())
            throw BadInput("--metrics serves one plant: give an area's own --state or --access");
        const bool commands = role != ControllerRole::observer;
        const client::Access access =
            plant_.access(commands ? LivePlantOptions::Use::commanding : LivePlantOptions::Use::reading);
        if (commands) require_command_right(access);
        net::Loop loop;
        client::ControllerClient plant(loop, access, {.role = role, .mirror = true});
        if (!connect(loop, plant)) return ExitStatus::broken;
        EventPrinter printer(plant, {print_readings, json_, area_});
        live::StandIn valves(loop, [&](FlowId flow, const Payload& payload) {
            if (plant.status(flow).in_charge) plant.send(flow, payload);
        });
        const client::FlowChoice chosen(plant.directory(), plant_.words());
        std::optional<live::FlowMetricsServer> server;
        if (metrics)
            server.emplace(
                loop, plant, [&](const FlowEntry& flow) { return chosen.has(flow); }, *metrics);
        open_flows_ = [&] {
            const auto formats = formats_of(plant.directory());
            std::vector<PayloadFormat> commanded;
            for (const FlowEntry& flow : plant.directory().flows) {
                if (!chosen.has(flow)) continue;
                plant.open(flow.spec.id);
                if (commands && flow.spec.direction == Direction::down) commanded.push_back(formats.at(flow.spec.id));
            }
            valves.set(commanded);
        };
        continue_from_ = std::bind_front(&live::StandIn::continue_from, &valves);
        plant.subscribe(*this);
        open_flows_();
        // Its commands must get their rows even if nobody reads its output any more.
        if (commands) static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
        return serve(loop, plant);
    }

    ExitStatus serve(net::Loop& loop, client::ControllerClient& plant) const {
        net::Timer end(loop, [&] { loop.stop(); });
        if (seconds_) end.set_after(from_seconds(*seconds_));
        const RefusalNews refusals(loop, plant);
        if (area_.empty()) loop.stop_on_signals();
        try {
            loop.run();
        } catch (const std::exception&) {
            plant.finish();
            throw;
        }
        plant.finish();
        return ExitStatus::ok;
    }

    ExitStatus follow_notices() {
        if (!plant_.words().empty()) throw BadInput("--notices tells of the whole plant, and takes no names");
        net::Loop loop;
        client::ControllerClient plant(loop, plant_.access(LivePlantOptions::Use::reading),
                                       {.role = ControllerRole::observer, .mirror = true});
        if (!connect(loop, plant)) return ExitStatus::broken;
        NoticePrinter printer(loop, plant, json_, area_);
        return serve(loop, plant);
    }

private:
    void on_directory(const Directory& /*directory*/) override { open_flows_(); }
    void on_charge(const ChargeChange& change) override {
        if (change.in_charge && change.last_confirmed) continue_from_(change.flow, change.last_confirmed->payload);
    }

    std::function<void()> open_flows_;
    std::function<void(FlowId, const Payload&)> continue_from_;
    LivePlantOptions plant_;
    std::string area_;  ///< Empty for a plant by itself.
    std::optional<double> seconds_;
    bool json_ = false;
};

class WatchCommand final : public FollowCommand {
public:
    void declare(Arguments& arguments) override {
        declare_flows(arguments);
        arguments.flag("--status", status_only_, "Print changes of status, and no readings");
        arguments.flag("--notices", notices_, "Print only what an operator needs: at most ten lines for an upset");
        arguments
            .add("--metrics", metrics_,
                 "As --status, and serve each flow's status to Prometheus; on loopback unless a host is given")
            .called("[HOST:]PORT");
        arguments.footer(
            "A reading's line has its sample time, flow, value, payload, age at hand-over and flow's state.");
    }

    ExitStatus run() override {
        const std::optional<net::Endpoint> metrics = endpoint_option("--metrics", metrics_);
        if (metrics && notices_) throw BadInput("give --metrics or --notices, not both");
        return on_plants(LivePlantOptions::Use::reading, [&] {
            return notices_ ? follow_notices() : follow(ControllerRole::observer, !status_only_ && !metrics, metrics);
        });
    }

private:
    bool status_only_ = false;
    bool notices_ = false;
    std::optional<std::string> metrics_;
};

class ControllerCommand final : public FollowCommand {
public:
    void declare(Arguments& arguments) override {
        declare_flows(arguments);
        arguments.flag("--standby", standby_, "Take each valve only when its controller stops or falls silent");
        arguments.footer(
            "It moves each valve along a slow wave, so it is for trials. A real one uses client::ControllerClient.");
    }

    ExitStatus run() override {
        return on_plants(LivePlantOptions::Use::commanding, [this] {
            return follow(standby_ ? ControllerRole::standby : ControllerRole::primary, false);
        });
    }

private:
    bool standby_ = false;
};

const Registration<WatchCommand> watch_command{"watch", "Print a running plant's readings and changes of status"};
const Registration<ControllerCommand> controller_command{"controller", "Start a stand-in controller by itself"};

}  // namespace
}  // namespace punctual::cli
