#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "punctual/cli/command.hpp"
#include "punctual/cli/live_areas.hpp"
#include "punctual/cli/shared_options.hpp"
#include "punctual/client/controller_client.hpp"
#include "punctual/client/position.hpp"
#include "punctual/client/refusals.hpp"
#include "punctual/client/rights.hpp"
#include "punctual/core/status_timing.hpp"
#include "punctual/plant/words.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::cli {
namespace {

Payload hex_payload(const std::string& text, std::size_t bytes) {
    if (text.size() != 2 * bytes || text.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) {
        throw BadInput(
            fmt::format("{} is not {} hexadecimal digits, which is this flow's size", shown(text), 2 * bytes));
    }
    Payload payload;
    boost::algorithm::unhex(text, std::back_inserter(payload));
    return payload;
}

class SendCommand final : public Command, private ControlListener {
public:
    void declare(Arguments& arguments) override {
        plant_.declare(arguments, "FLOW_AND_VALUE",
                       "A valve's flow, then each of its values, such as 42.5, true or speed=3");
        plant_.declare_access(arguments);
        arguments.flag("--hex", hex_, "The value is the whole payload, in hexadecimal");
        arguments.flag("--take-over", take_over_, "Take the valve from the controller that has it");
        arguments.flag("--promised", promised_, "Send only once the flow is admitted, which takes some seconds");
        arguments.flag("--hold", hold_, "Repeat the command in every period until Ctrl-C, as in manual mode");
        arguments.add("--for", hold_s_, "Hold for this long").between(0, 1e9).called("SECONDS");
        arguments.add("--wait", wait_s_, "How long to wait until the command can be sent")
            .between(0, 3600)
            .called("SECONDS");
        declare_json(arguments, json_);
        arguments.footer(
            "Example: punctual send PV-1003.OUT 42.5\nExit status 0 means that the valve confirmed the command in "
            "time.");
    }

    ExitStatus run() override {
        plant_ = area_of_valve(plant_);
        hold_ = hold_ || hold_s_;
        const auto words = plant_.words();
        if (words.size() < 2 || (hex_ && words.size() > 2))
            throw BadInput("give a flow and a value: punctual send [PLANT] FLOW VALUE...");
        const client::Access access = plant_.access(LivePlantOptions::Use::commanding);
        require_right(take_over_ ? client::Right::take_over : client::Right::command, access);
        net::Loop loop;
        client::ControllerClient plant(loop, access, {.prompt_receipts = true, .sends_openings = true});
        plant.connect();
        const FlowSpec flow = spec_of(plant, words[0]);
        // So that a mistake takes the valve from nobody.
        static_cast<void>(payload_for(plant, words[0], std::span(words).subspan(1)));

        // Once the command is out, the valve may have moved. Its outcome and its row in history are then awaited.
        bool stopped = false;
        loop.on_signals({SIGINT, SIGTERM, SIGHUP}, [&] { stopped = true; });
        port_ = &plant;
        plant.subscribe(*this);
        plant.open(flow.id);
        // The plant's list may change at any time.
        const auto listed = [&] {
            return std::ranges::any_of(plant.directory().flows,
                                       [&](const FlowEntry& entry) { return entry.spec.id == flow.id; });
        };
        // A takeover lapses while there is no majority, or no way to the valve.
        const auto insist = [&] {
            if (take_over_ && listed()) plant.take_over(flow.id);
        };
        insist();
        const net::Ticker again(loop, 1s, insist);
        const auto is_ready = [&] { return stopped || !listed() || can_send(plant.status(flow.id)); };
        const net::MachineTime give_up = net::machine_now() + from_seconds(wait_s_);
        if (take_over_ && promised_) {
            loop.run_until([&] { return is_ready() || plant.status(flow.id).in_charge; }, from_seconds(wait_s_));
            // Admission takes longer than a watchdog, and the ousted controller's commands have stopped.
            for (client::PositionKeeper keeper; !is_ready() && net::machine_now() < give_up;) {
                last_repeat_ = keeper.poll(plant, flow.id).value_or(last_repeat_);
                loop.run_until(is_ready, 2ms);
            }
        } else {
            loop.run_until(is_ready, from_seconds(wait_s_));
        }
        if (!listed()) throw BadInput(fmt::format("nothing was sent to {}: it was removed meanwhile", shown(words[0])));
        const FlowStatus status = plant.status(flow.id);
        const Payload payload = payload_for(plant, words[0], std::span(words).subspan(1));
        const std::string shown_name = plant_.area().empty() ? words[0] : full_name(plant_.area(), words[0]);
        if (hold_ && !stopped && can_send(status)) return hold(loop, plant, shown_name, stopped);
        if (stopped) {
            result_ = {.outcome = CommandOutcome::not_sent, .why = "it was stopped"};
        } else if (plant.spec(words[0]).id != flow.id) {
            result_ = {.outcome = CommandOutcome::not_sent, .why = "the plant's list changed meanwhile"};
        } else if (promised_ && !can_send(status)) {
            result_ = {.outcome = CommandOutcome::not_sent, .why = "the flow was not admitted in time"};
        } else if (hold_) {
            result_ = {.outcome = CommandOutcome::not_sent, .why = "the valve could not be commanded in time"};
        } else {
            plant.send(flow.id, payload);
        }
        // The valve's controller should go on from this command, but must not wait for a receipt that is lost.
        const auto has_ended = [&] { return stopped || result_; };
        loop.run_until(has_ended, plant.spec(words[0]).deadline + timing::prompt_proof);
        if (listed()) plant.close(flow.id);
        loop.run_until(has_ended, 10s);
        plant.finish();
        // The command's row is the only record of who moved the valve, so it is worth waiting out a short break.
        if (!plant.history_kept()) plant.finish(10s);
        if (!plant.history_kept())
            fmt::print(stderr, "No gateway has confirmed this command's row, so history may lack it.\n");
        print(shown_name, status, result_.value());
        return result_->outcome == CommandOutcome::confirmed ? ExitStatus::ok : ExitStatus::broken;
    }

private:
    void on_command_result(const CommandResult& result) override {
        if (result.id <= last_repeat_) return;
        // One that has no receipt ends after later ones that have.
        if (!result_ || result.id > result_->id) result_ = result;
    }
    void on_charge(FlowId flow, bool in_charge) override {
        take_over_ = false;
        // A device that keeps one fence for all its valves shows a later term as it restarts, though nobody has that.
        was_ousted_ = was_ousted_ || (!in_charge && !port_->status(flow).vacant);
    }

    /// Prints the first outcome and each change of it. It never takes back a valve that it has lost.
    ExitStatus hold(net::Loop& loop, client::ControllerClient& plant, const std::string& name, const bool& stopped) {
        // The valve stays held even if nobody reads the output any more.
        static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
        const auto words = plant_.words();
        const FlowId flow = plant.flow(words[0]);
        std::string trouble;
        was_ousted_ = false;
        net::Timer next(loop, [&] {
            try {
                const Payload payload = payload_for(plant, words[0], std::span(words).subspan(1));
                if (plant.flow(words[0]) != flow) throw BadInput("it was removed meanwhile");
                if (client::is_lasting(plant.refusal())) throw BadInput(plant.why_unanswered());
                const FlowStatus status = plant.status(flow);
                was_ousted_ = was_ousted_ || (!status.in_charge && status.commands_per_second);
                if (!was_ousted_ && status.in_charge) plant.send(flow, payload);
                next.set_after(plant.spec(words[0]).period);
            } catch (const BadInput& error) {
                trouble = error.what();
            }
        });
        next.set_after(0s);
        const net::MachineTime end = net::machine_now() + from_seconds(hold_s_.value_or(1e9));
        std::optional<CommandOutcome> told;
        const auto is_over = [&] { return stopped || was_ousted_ || !trouble.empty(); };
        const auto has_news = [&] { return result_ && result_->outcome != told; };
        while (!is_over() && (!told || net::machine_now() < end)) {
            loop.run_until([&] { return is_over() || has_news(); }, told ? end - net::machine_now() : 1s);
            if (!has_news() || is_over()) continue;
            told = result_->outcome;
            print(name, plant.status(flow), *result_);
            std::fflush(stdout);
        }
        if (was_ousted_ && trouble.empty()) trouble = "another controller has taken it";
        // The timer goes on commanding until a controller that waits has the valve.
        plant.finish();
        fmt::print(stderr, "{} is no longer held{}{}. Unless a controller commands it, its watchdog will fire.\n", name,
                   trouble.empty() ? "" : ": ", trouble);
        return trouble.empty() && told == CommandOutcome::confirmed ? ExitStatus::ok : ExitStatus::broken;
    }

    static FlowSpec spec_of(client::ControllerClient& plant, const std::string& name) try {
        return plant.spec(name);
    } catch (const BadInput&) {
        // It may have a refusal to report.
        plant.finish();
        throw;
    }

    /// Throws BadInput unless the list in force lets the flow have that value.
    [[nodiscard]] Payload payload_for(const client::ControllerClient& plant, const std::string& name,
                                      std::span<const std::string> values) const {
        const FlowSpec flow = plant.spec(name);
        if (flow.direction != Direction::down)
            throw BadInput(fmt::format("{} carries readings, not commands", shown(name)));
        const PayloadFormat format = format_of(plant.directory(), flow.id);
        try {
            if (!hex_) return format.command(format.parse(values));
            Payload payload = hex_payload(values.front(), flow.payload_bytes);
            if (const std::string why = format.refusal(payload); !why.empty()) throw std::invalid_argument(why);
            return payload;
        } catch (const std::invalid_argument& error) {
            throw BadInput(fmt::format("nothing was sent to {}: {}", shown(name), error.what()));
        }
    }

    [[nodiscard]] bool can_send(const FlowStatus& status) const {
        return status.can_command() && (status.state == FlowState::admitted || !promised_);
    }

    void print(const std::string& flow, const FlowStatus& status, const CommandResult& result) const {
        const double took_ms = to_ms(result.ended - result.issued);
        if (json_) {
            const nlohmann::ordered_json line{
                {"flow", flow},       {"outcome", name(result.outcome)}, {"why", result.why},
                {"took_ms", took_ms}, {"state", name(status.state)},     {"reason", status.reason}};
            return fmt::print("{}\n", line.dump());
        }
        if (result.outcome == CommandOutcome::confirmed) {
            return fmt::print("{}: confirmed after {:.1f} ms\n", flow, took_ms);
        }
        fmt::print("{}: {}: {}\n", flow, name(result.outcome), result.why);
        if (status.state != FlowState::admitted) fmt::print("The flow was {}. {}\n", name(status.state), status.reason);
        if (status.cause == Cause::other_controller || (!status.in_charge && status.commands_per_second))
            fmt::print("--take-over would take the valve, with a credential that has that right.\n");
    }

    LivePlantOptions plant_;
    const ControlPort* port_ = nullptr;  ///< While it runs.
    bool hex_ = false;
    bool take_over_ = false;
    bool promised_ = false;
    bool json_ = false;
    bool hold_ = false;
    std::optional<double> hold_s_;
    bool was_ousted_ = false;
    CommandId last_repeat_{};  ///< Up to this one, commands only kept the valve in place.
    double wait_s_ = 10;
    std::optional<CommandResult> result_;
};

const Registration<SendCommand> send_command{"send", "Send one command to a valve of a running plant"};

}  // namespace
}  // namespace punctual::cli
