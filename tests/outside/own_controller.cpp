#include <list>
#include <map>
#include <punctual/client/controller_client.hpp>

#include "pacer.hpp"

namespace outside {
namespace {

using namespace punctual;

/// Opens every flow that is listed, now or later, and notes all that it is told.
class Witness : public ControlListener {
public:
    Witness(const Orders& orders, Diary& diary, ControlPort& plant) : orders_(orders), diary_(diary), plant_(plant) {
        plant.subscribe(*this);
        Witness::on_directory(plant.directory());
    }

    void on_reading(const Reading& reading) override {
        diary_.note("reading", reading.handed_over, names_.at(reading.flow), hex(reading.payload),
                    diary_.micros(reading.sent_after), (own_now() - reading.handed_over).count());
        if (const auto changed = deadlines_.find(reading.flow); changed != deadlines_.end()) {
            const Duration in_force = plant_.status(reading.flow).deadline;
            if (std::exchange(changed->second, in_force) != in_force)
                diary_.note("deadline", own_now(), names_.at(reading.flow), in_force.count());
        }
    }
    void on_status(const FlowStatus& status) override {
        diary_.note("status", status.since, names_.at(status.flow), name(status.state), name(status.cause),
                    status.reason, (own_now() - status.since).count());
    }
    void on_gateway(const GatewayStatus& status) override {
        diary_.note("gateway", status.since, "", name(status.state), status.reason);
    }
    void on_command_result(const CommandResult& result) override {
        diary_.note("result", result.ended, names_.at(result.flow), hex(result.payload), name(result.outcome));
    }
    void on_charge(FlowId flow, bool in_charge) override {
        diary_.note("charge", own_now(), names_.at(flow), in_charge ? "gained" : "lost");
    }
    void on_directory(const Directory& directory) override {
        diary_.note("directory", own_now(), "", directory.version);
        const std::map<FlowId, FlowSpec> before = std::exchange(listed_, {});
        for (const FlowEntry& flow : directory.flows) {
            names_[flow.spec.id] = flow.name;
            listed_[flow.spec.id] = flow.spec;
        }
        std::erase_if(deadlines_, [&](const auto& entry) { return !listed_.contains(entry.first); });
        for (const auto& [id, spec] : listed_) {
            if (before.contains(id)) {
                if (before.at(id).deadline != spec.deadline) deadlines_.try_emplace(id);
            } else if (names_.at(id) != orders_.written_flow) {
                diary_.note("opened", own_now(), names_.at(id));
                plant_.open(id);
            }
        }
    }

private:
    const Orders& orders_;
    Diary& diary_;
    ControlPort& plant_;
    std::map<FlowId, std::string> names_;
    std::map<FlowId, FlowSpec> listed_;
    /// As last noted, of the flows whose deadline the directory has changed.
    std::map<FlowId, Duration> deadlines_;
};

}  // namespace

void run_controller(const Orders& orders, Diary& diary) {
    net::Loop loop;
    client::ControllerClient plant(loop, client::read_access(orders.access),
                                   {.role = orders.seat == 0 ? ControllerRole::primary : ControllerRole::standby});
    plant.connect(30s);
    Witness witness(orders, diary, plant);
    std::vector<FlowEntry> valves;
    std::list<Pacer> pacers;
    for (const FlowEntry& flow : plant.directory().flows) {
        if (flow.spec.direction == Direction::up || flow.name == orders.written_flow) continue;
        valves.push_back(flow);
        pacers.emplace_back(loop, orders, flow.spec, orders.alarm_flows.contains(flow.name), [&, flow] {
            plant.at_once([&](Instant now) {
                const Payload payload = payload_for(2 * diary.micros(now) + orders.seat, flow.spec.payload_bytes);
                diary.note("command", now, flow.name, hex(payload));
                plant.send(flow.spec.id, payload, now);
            });
        });
    }

    std::list<net::Timer> timers;
    const auto at = [&](Instant when, std::function<void()> work) {
        if (own_now() < when) timers.emplace_back(loop, std::move(work)).set_after(when - own_now());
    };
    at(orders.closed_from, [&] { plant.close(plant.flow(orders.closed_flow)); });
    at(orders.closed_until, [&] { plant.open(plant.flow(orders.closed_flow)); });
    for (const Instant when : orders.take_over_at) {
        at(when, [&] {
            for (const FlowEntry& valve : valves) {
                diary.note("take_over", own_now(), valve.name);
                plant.take_over(valve.spec.id);
            }
        });
    }
    loop.run();
}

}  // namespace outside
