#include <fmt/core.h>

#include <cstdlib>

#include "punctual/bridge/mqtt_publisher.hpp"
#include "punctual/bridge/mqtt_topics.hpp"
#include "punctual/cli/command.hpp"
#include "punctual/cli/live_options.hpp"
#include "punctual/cli/refusal_news.hpp"
#include "punctual/client/controller_client.hpp"
#include "punctual/host/log_line.hpp"

namespace punctual::cli {
namespace {

class MqttCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        plant_.declare_alone(arguments);
        arguments.add("--broker", broker_, "An MQTT 5 broker").called("[HOST:]PORT");
        arguments.add("--prefix", prefix_, "What every topic begins with. Give each bridge its own").called("TOPIC");
        arguments
            .add("--user", settings_.user,
                 "Log in, with the password in PUNCTUAL_MQTT_PASSWORD. It goes only over TLS or loopback")
            .called("NAME");
        arguments.add("--ca-file", settings_.authority, "Use TLS, and trust this authority").called("FILE");
        arguments.footer(
            "Topics: PREFIX/readings/FLOW, PREFIX/status/FLOW, PREFIX/fail_safe/FLOW and PREFIX/bridge. It takes no "
            "commands.");
    }

    ExitStatus run() override {
        bridge::check_prefix(prefix_);
        settings_.broker = endpoint_option("--broker", broker_).value();
        // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
        if (const char* password = std::getenv("PUNCTUAL_MQTT_PASSWORD")) settings_.password = password;
        const client::Access access = plant_.access(LivePlantOptions::Use::reading);
        settings_.plant = net::authority_serial(access.credential);
        bridge::MqttLink link(settings_, bridge::MqttPublisher::will(prefix_),
                              [](const std::string& why) { host::log_line("waiting for " + why); });
        net::Loop loop;
        client::ControllerClient plant(loop, access, {.role = ControllerRole::observer});
        plant.connect();
        bridge::MqttPublisher publisher(
            plant, prefix_, [&](const bridge::MqttMessage& message) { link.publish(message); }, net::utc_now,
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
        return ExitStatus::ok;
    }

private:
    void tell_of_losses(const bridge::MqttLink& link) {
        const bool losing = std::exchange(dropped_, link.dropped()) != link.dropped();
        const std::string trouble = losing ? link.trouble() : "";
        if (std::exchange(trouble_, trouble) == trouble) return;
        host::log_line(losing ? "the broker " + trouble + ", so messages are dropped" : "the broker is back");
    }

    LivePlantOptions plant_;
    std::string broker_ = "1883";
    std::string prefix_ = "punctual";
    bridge::BrokerSettings settings_;
    std::uint64_t dropped_ = 0;
    std::string trouble_;
};

const Registration<MqttCommand> mqtt_command{"mqtt", "Publish a running plant's readings and status to an MQTT broker"};

}  // namespace
}  // namespace punctual::cli
