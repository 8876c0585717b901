// A control room's primary or standby, which has its areas on one loop, or the historian, with a thread for each.
#include <future>

#include "complex_bench/measures.hpp"
#include "punctual/client/complex_client.hpp"

namespace punctual::complex_bench {
namespace {

constexpr Duration command_period = 250ms;

/// A client's work in one area, and its record of that. Readings count by the second in which they reached a gateway.
class Desk final : ControlListener {
public:
    Desk(const Part& part, const Json& area, client::ControllerClient& port)
        : role_(part.orders.at("role")),
          start_(part.start()),
          scored_from_(part.span("alarm_s")),
          end_(part.span("end_s")),
          port_(port),
          seconds_(static_cast<std::size_t>(end_ / 1s)) {
        for (const FlowEntry& flow : directory_.flows) {
            sensors_.emplace_back(flow.spec, area.at("seed"), part.alarm(area));
            if (flow.spec.direction == Direction::down && role_ != "historian") valves_.push_back(flow.spec.id);
        }
        port.subscribe(*this);
    }

    /// Gives each valve a command every 250 ms, spread evenly.
    void command() {
        for (; next_command_ <= std::min(port_.now(), start_ + end_ + 1s);
             next_command_ += command_period / valves_.size()) {
            const FlowId valve = valves_[commands_++ % valves_.size()];
            if (Second* second = second_of(next_command_ - start_)) ++second->commands;
            const Payload payload = payload_of(valve, commands_);
            if (is_lost_command(payload)) lost_commands_[valve] = next_command_;
            if (port_.status(valve).in_charge) port_.send(valve, payload, next_command_);
        }
    }

    /// Asks history for some flows of each gateway, and counts the readings that were handed over and that an answer
    /// lacks without saying so.
    void ask_history() {
        for (std::size_t flow = 333; flow < flows_per_area; flow += flow < 347 ? 1 : 500) {
            const auto id = static_cast<FlowId>(flow);
            ++questions_;
            port_.history({id}, [this, id](const History& history) {
                Serials found;
                for (const HistoryRow& row : history.rows) {
                    if (row.payload == payload_of(id, row.serial)) found.add(id, row.serial);
                }
                for (Serial serial = serial_block; serial < sensors_[number(id)].first_from(end_); ++serial) {
                    asked_ += got_.has(id, serial) ? 1 : 0;
                    absent_ += history.incomplete.empty() && got_.has(id, serial) && !found.has(id, serial) ? 1 : 0;
                }
                if (!history.incomplete.empty()) doubt_ = history.incomplete;
                --questions_;
            });
        }
    }
    [[nodiscard]] bool has_answers() const { return questions_ == 0; }

    Json report() {
        count_offered();
        Json seconds = Json::array();
        for (const Second& each : seconds_) {
            seconds.push_back({{"offered", each.offered},
                               {"missed", each.missed},
                               {"commands", each.commands},
                               {"confirmed", each.confirmed},
                               {"delays", each.delays.json()}});
        }
        return {{"seconds", seconds},
                {"marks", marks_},
                {"unadmitted_at_alarm", unadmitted_at_alarm_.value_or(flows_per_area)},
                {"unadmitted_at_end", unadmitted_at_end_},
                {"got", got_.runs()},
                {"wrong", wrong_},
                {"traces", traces_},
                {"history", {{"asked", asked_}, {"absent", absent_}, {"unanswered", questions_}, {"doubt", doubt_}}}};
    }

    /// Call it often.
    void look() {
        const Duration now = port_.now() - start_;
        const std::size_t unadmitted = flows_per_area - admitted_.size();
        if (now >= scored_from_ && !unadmitted_at_alarm_) unadmitted_at_alarm_ = unadmitted;
        if (now < end_) unadmitted_at_end_ = unadmitted;
    }

private:
    struct Second {
        std::uint64_t offered = 0;
        std::uint64_t missed = 0;
        std::uint64_t commands = 0;
        std::uint64_t confirmed = 0;
        Histogram delays;
    };

    Second* second_of(Duration time) {
        return time >= 0s && time < end_ ? &seconds_[static_cast<std::size_t>(time / 1s)] : nullptr;
    }

    void count_offered() {
        for (const FlowEntry& flow : directory_.flows) {
            if (flow.spec.direction == Direction::down) continue;
            const Sensor& sensor = sensors_[number(flow.spec.id)];
            for (Serial serial = serial_block; serial < sensor.first_from(end_); ++serial) {
                if (sensor.is_lost(serial)) continue;
                Second& second = *second_of(sensor.arrival(serial));
                ++second.offered;
                second.missed += got_.has(flow.spec.id, serial) ? 0 : 1;
            }
        }
    }

    /// Whether the model has just lost one of the flow's messages, which can mark a flow that has a short record.
    [[nodiscard]] bool follows_a_loss(FlowId flow) const {
        const FlowSpec& spec = directory_.flows[number(flow)].spec;
        const Instant since = port_.now() - spec.deadline - 2s;
        if (spec.direction == Direction::down) return lost_commands_.contains(flow) && lost_commands_.at(flow) >= since;
        const Sensor& sensor = sensors_[number(flow)];
        for (Serial serial = sensor.first_from(since - start_); start_ + sensor.arrival(serial) <= port_.now();
             ++serial) {
            if (sensor.is_lost(serial)) return true;
        }
        return false;
    }

    void on_directory(const Directory& /*directory*/) override {
        if (!valves_.empty()) next_command_ = std::min(next_command_, port_.now());
    }

    // The delay is by the bound that the deadline is checked against, so it includes the doubt about the two clocks.
    void on_reading(const Reading& reading) override {
        const std::size_t flow = number(reading.flow);
        const bool is_right = reading.serial > std::exchange(last_serials_[flow], reading.serial) &&
                              reading.payload == payload_of(reading.flow, reading.serial) &&
                              reading.handed_over <= reading.expires;
        wrong_ += is_right ? 0 : 1;
        got_.add(reading.flow, reading.serial);
        const Duration delay = reading.handed_over - reading.sent_after - sensors_[flow].travel();
        if (Second* second = second_of(sensors_[flow].arrival(reading.serial))) second->delays.add(delay);
        if (is_traced(reading.flow, reading.serial) && role_ == "primary")
            traces_.push_back({number(reading.flow), static_cast<std::int64_t>(reading.serial), delay.count()});
    }

    void on_command_result(const CommandResult& result) override {
        Second* second = second_of(result.issued - start_);
        if (second != nullptr && result.outcome == CommandOutcome::confirmed) ++second->confirmed;
    }

    void on_status(const FlowStatus& status) override {
        if (status.state == FlowState::admitted) {
            admitted_.insert(status.flow);
        } else if (admitted_.erase(status.flow) > 0 && port_.now() < start_ + end_) {
            marks_.push_back({to_seconds(port_.now() - start_), number(status.flow),
                              follows_a_loss(status.flow) ? "mesh" : name(status.cause)});
        }
    }

    std::string role_;
    Instant start_;
    Duration scored_from_;
    Duration end_;
    client::ControllerClient& port_;
    Directory directory_ = directory_of(1);
    std::vector<Sensor> sensors_;
    std::vector<FlowId> valves_;
    Instant next_command_ = never;
    std::size_t commands_ = 0;
    std::map<FlowId, Instant> lost_commands_;

    std::vector<Second> seconds_;
    Serials got_;
    std::vector<Serial> last_serials_ = std::vector<Serial>(flows_per_area);
    std::uint64_t wrong_ = 0;
    std::deque<std::array<std::int64_t, 3>> traces_;
    std::set<FlowId> admitted_;
    std::optional<std::size_t> unadmitted_at_alarm_;
    std::size_t unadmitted_at_end_ = flows_per_area;
    Json marks_ = Json::array();

    std::size_t questions_ = 0;
    std::uint64_t asked_ = 0;
    std::uint64_t absent_ = 0;
    std::string doubt_;
};

/// Serves these areas on one loop.
Json serve(const Part& part, const std::vector<std::string>& names) {
    const std::string role = part.orders.at("role");
    net::Loop loop;
    std::deque<Desk> desks;
    // A reader's credential makes the historian an observer.
    client::ComplexClient complex(loop, client::read_complex_access(part.path("access"), names),
                                  {.role = role == "standby" ? ControllerRole::standby : ControllerRole::primary});
    for (const std::string& name : names) {
        desks.emplace_back(part, part.orders.at("areas").at(name), complex.area(name));
        for (const FlowEntry& flow : directory_of(1).flows) complex.open(full_name(name, flow.name));
    }
    const net::Ticker commands(loop, role == "historian" ? 100ms : 2ms, [&] {
        for (Desk& desk : desks) {
            desk.look();
            desk.command();
        }
    });
    const TimeSpent spent(loop, part);
    loop.run_until([] { return false; }, part.when("end_s") + 2s - net::machine_now());
    if (role == "historian") {
        for (Desk& desk : desks) desk.ask_history();
        loop.run_until([&] { return std::ranges::all_of(desks, &Desk::has_answers); },
                       part.when("exit_s") - 1s - net::machine_now());
    }
    Json report{{"time", spent.json()}};
    for (std::size_t i = 0; i < names.size(); ++i) report["areas"][names[i]] = desks[i].report();
    return report;
}

}  // namespace

Json run_client(const Part& part) {
    std::vector<std::string> names;
    for (const auto& area : part.orders.at("areas").items()) names.push_back(area.key());
    if (part.orders.at("role") != "historian") return serve(part, names);
    std::vector<std::future<Json>> threads;
    threads.reserve(names.size());
    for (const std::string& name : names)
        threads.push_back(std::async(std::launch::async, serve, std::cref(part), std::vector{name}));
    Json report = Json::object();
    for (std::future<Json>& thread : threads) report.update(thread.get(), true);
    return report;
}

}  // namespace punctual::complex_bench
