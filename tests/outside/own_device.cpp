#include <list>
#include <map>
#include <optional>
#include <punctual/client/device_client.hpp>
#include <punctual/controller/status.hpp>
#include <punctual/net/local_socket.hpp>

#include "pacer.hpp"

namespace outside {
namespace {

using namespace punctual;

class Application : public DeviceListener {
public:
    explicit Application(Diary& diary) : diary_(diary) {}

    void on_command(Instant now, FlowId flow, const Payload& payload) override {
        diary_.note("handed", now, names.at(flow), hex(payload), (own_now() - now).count());
    }
    void on_watchdog(Instant now, FlowId flow) override { diary_.note("watchdog", now, names.at(flow)); }
    void on_state(Instant now, FlowId flow, FlowState state) override {
        diary_.note("state", now, names.at(flow), name(state));
    }

    std::map<FlowId, std::string> names;

private:
    Diary& diary_;
};

/// A device that is revoked or replaced keeps its old key, and goes on.
void follow_flows(const std::filesystem::path& file, client::DeviceClient& device) {
    client::DeviceSetup setup;
    try {
        setup = client::read_device_setup(file);
    } catch (const std::runtime_error&) {
        return;  // A revoked one's file is gone.
    }
    if (setup.flows == device.setup().flows) return;
    device.set_flows(setup.flows);
    for (const FlowEntry& flow : setup.flows) device.open(flow.spec.id);
}

}  // namespace

void run_device(const Orders& orders, Diary& diary) {
    net::Loop loop;
    Application application(diary);
    const auto air = net::local_connector(loop, orders.air_socket);
    const std::filesystem::path file = orders.access / (orders.device + ".device");
    client::DeviceClient device(loop, file, air, application);
    std::list<Pacer> pacers;
    for (const FlowEntry& flow : device.setup().flows) {
        application.names[flow.spec.id] = flow.name;
        device.open(flow.spec.id);
        if (flow.spec.direction == Direction::down) continue;
        pacers.emplace_back(loop, orders, flow.spec, orders.alarm_flows.contains(flow.name), [&, flow] {
            device.at_once([&](Instant now, Device& logic) {
                const Payload payload = payload_for(diary.micros(now), flow.spec.payload_bytes);
                diary.note("sent", now, flow.name, hex(payload));
                logic.send(now, flow.spec.id, payload);
            });
        });
    }
    std::optional<net::Ticker> follower;
    if (orders.follow) follower.emplace(loop, 100ms, [&] { follow_flows(file, device); });
    loop.run();
}

}  // namespace outside
