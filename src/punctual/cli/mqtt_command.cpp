#include <fmt/core.h>

#include <cstdlib>

#include "punctual/bridge/mqtt_publisher.hpp"
#include "punctual/bridge/mqtt_topics.hpp"
#include "punctual/bridge/sparkplug/sparkplug_bridge.hpp"
#include "punctual/cli/command.hpp"
#include "punctual/cli/live_options.hpp"
#include "punctual/cli/refusal_news.hpp"
#include "punctual/client/controller_client.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::cli {
namespace {

class MqttCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        plant_.declare_alone(arguments);
        arguments.add("--broker", broker_, "An MQTT 5 broker").called("[HOST:]PORT");
        arguments.add("--prefix", prefix_, "What every topic begins with. Give each bridge its own. Default: punctual")
            .called("TOPIC");
        arguments
            .add("--user", settings_.user,
                 "Log in, with the password in PUNCTUAL_MQTT_PASSWORD. It goes only over TLS or loopback")
            .called("NAME");
        arguments.add("--ca-file", settings_.authority, "Use TLS, and trust this authority").called("FILE");
        arguments.add("--sparkplug", edge_node_, "Be this Sparkplug B edge node, and fill every gap from history")
            .called("GROUP/NODE");
        arguments
            .add("--primary-host", sparkplug_.node_options.primary_host,
                 "Publish only while this Sparkplug host is online")
            .called("ID");
        arguments.add("--resend", resend_s_, "How much to send again after that host's death. Default: 45")
            .called("SECONDS");
        arguments
            .add("--place", sparkplug_.place_file, "Where to note what has been sent. Default: beside the credential")
            .called("FILE");
        arguments.flag("--allow-writes", sparkplug_.node_options.allow_writes,
                       "Let whoever may publish to the node's NCMD topic command valves");
        arguments.footer(
            "Without --sparkplug it takes no commands, and its topics are PREFIX/readings/FLOW, PREFIX/status/FLOW, "
            "PREFIX/fail_safe/FLOW and PREFIX/bridge.");
    }

    ExitStatus run() override {
        settings_.broker = endpoint_option("--broker", broker_).value();
        // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
        if (const char* password = std::getenv("PUNCTUAL_MQTT_PASSWORD")) settings_.password = password;
        edge_node_ ? run_sparkplug() : run_plain();
        return ExitStatus::ok;
    }

private:
    client::Access read_access(LivePlantOptions::Use use) {
        client::Access access = plant_.access(use);
        settings_.plant = net::authority_serial(access.credential);
        return access;
    }

    void check_sparkplug_options() {
        if (prefix_) throw BadInput("--sparkplug has its own topics: give no --prefix");
        const std::size_t slash = edge_node_->find('/');
        if (slash == std::string::npos)
            throw BadInput("--sparkplug needs a group and a node, as in --sparkplug Site/Unit-1");
        sparkplug_.group = edge_node_->substr(0, slash);
        sparkplug_.node = edge_node_->substr(slash + 1);
        bridge::sparkplug::NodeOptions& node = sparkplug_.node_options;
        bridge::sparkplug::check_id("--sparkplug", sparkplug_.group);
        bridge::sparkplug::check_id("--sparkplug", sparkplug_.node);
        if (node.primary_host) bridge::sparkplug::check_id("--primary-host", *node.primary_host);
        if (resend_s_ && !node.primary_host) throw BadInput("--resend needs --primary-host");
        if (resend_s_ && !(*resend_s_ >= 0 && *resend_s_ <= 600)) throw BadInput("--resend must be from 0 to 600");
        if (resend_s_) node.resend = from_seconds(*resend_s_);
        if (node.allow_writes && !settings_.is_private())
            throw BadInput("beyond loopback, --allow-writes needs --ca-file, or anyone on the way could move valves");
    }

    void run_sparkplug() {
        check_sparkplug_options();
        const bool writes = sparkplug_.node_options.allow_writes;
        using Use = LivePlantOptions::Use;
        const client::Access access = read_access(writes ? Use::commanding : Use::reading);
        if (writes) require_command_right(access);
        net::Loop loop;
        bridge::sparkplug::SparkplugBridge node(loop, access, settings_, sparkplug_);
        const RefusalNews refusals(loop, node.plant());
        loop.stop_on_signals();
        host::log_line(fmt::format("publishing {} flows to {}, {}; Ctrl-C stops", node.plant().directory().flows.size(),
                                   to_string(settings_.broker), writes ? "with writes to valves" : "read-only"));
        loop.run();
        node.finish();
        host::log_line(fmt::format("{} readings sent as they came, and {} rows from history", node.counts().live,
                                   node.counts().historical));
    }

    void run_plain() {
        const bridge::sparkplug::NodeOptions& node = sparkplug_.node_options;
        if (node.primary_host || node.allow_writes || resend_s_ || sparkplug_.place_file)
            throw BadInput("--primary-host, --resend, --place and --allow-writes need --sparkplug");
        const std::string prefix = prefix_.value_or("punctual");
        bridge::check_prefix(prefix);
        const client::Access access = read_access(LivePlantOptions::Use::reading);
        bridge::MqttLink link(settings_, bridge::MqttPublisher::will(prefix),
                              [](const std::string& why) { host::log_line("waiting for " + why); });
        net::Loop loop;
        client::ControllerClient plant(loop, access, {.role = ControllerRole::observer});
        plant.connect();
        bridge::MqttPublisher publisher(
            plant, prefix, [&](const bridge::MqttMessage& message) { link.publish(message); }, net::utc_now,
            [&] { return plant.refusal(); });
        const RefusalNews refusals(loop, plant);
        const net::Ticker renewals(loop, bridge::MqttPublisher::renewal_gap,
                                   [&] { plant.at_once([&](Instant /*now*/) { publisher.renew(); }); });
        const net::Ticker news(loop, 1s, [&] { tell_of_losses(link); });
        loop.stop_on_signals();
        host::log_line(fmt::format("publishing {} flows to {}; Ctrl-C stops", plant.directory().flows.size(),
                                   to_string(settings_.broker)));
        loop.run();
        publisher.withdraw();
        link.flush();
        host::log_line(
            fmt::format("{} messages sent to the broker, which does not say what it passes on; {} dropped before that",
                        link.sent(), link.dropped()));
    }

    void tell_of_losses(const bridge::MqttLink& link) {
        const bool losing = std::exchange(dropped_, link.dropped()) != link.dropped();
        const std::string trouble = losing ? link.trouble() : "";
        if (std::exchange(trouble_, trouble) == trouble) return;
        host::log_line(losing ? "the broker " + trouble + ", so messages are dropped" : "the broker is back");
    }

    LivePlantOptions plant_;
    std::string broker_ = "1883";
    std::optional<std::string> prefix_;
    std::optional<std::string> edge_node_;
    std::optional<double> resend_s_;
    bridge::sparkplug::BridgeOptions sparkplug_;
    bridge::BrokerSettings settings_;
    std::uint64_t dropped_ = 0;
    std::string trouble_;
};

const Registration<MqttCommand> mqtt_command{"mqtt", "Publish a running plant's readings and status to an MQTT broker"};

}  // namespace
}  // namespace punctual::cli
