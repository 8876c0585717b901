#pragma once

#include <deque>
#include <map>
#include <set>

#include "punctual/controller/control_port.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::bridge {

inline constexpr FlowId pressure{0};
inline constexpr FlowId meter{1};
inline constexpr FlowId control_valve{2};
inline constexpr FlowId pump{3};

/// Two sensors and two valves, all stale after 1.5 s. The test moves the time, and says when history answers.
class ModbusPlant final : public ControlPort {
public:
    [[nodiscard]] Instant now() const override { return time; }
    [[nodiscard]] const Directory& directory() const override { return listed; }
    [[nodiscard]] FlowStatus status(FlowId flow) const override {
        return {.flow = flow,
                .in_charge = opened.contains(flow) && flow != taken,
                .vacant = flow != taken,
                .reachable = flow != cut_off,
                .last_confirmed = confirmed_.contains(flow) ? std::optional(confirmed_.at(flow)) : std::nullopt,
                .least_delay = least_delay};
    }
    [[nodiscard]] std::vector<GatewayStatus> gateways() const override {
        return {{.gateway = Address{0}, .restarts = gateway_restarts}, {Address{1}}, {Address{2}}};
    }
    void subscribe(ControlListener& listener) override { listeners_.push_back(&listener); }
    void open(FlowId flow) override { opened.insert(flow); }
    void close(FlowId flow) override { opened.erase(flow); }
    void take_over(FlowId /*flow*/) override {}
    void propose(const Directory& /*directory*/) override {}
    CommandId send(FlowId flow, const Payload& payload, Instant /*issued*/) override {
        const PayloadFormat format = format_of(listed, flow);
        commands.push_back(format.text(format.unpack(payload).numbers));
        return CommandId{commands.size()};
    }
    void history(const HistoryQuery& query, std::function<void(History)> done) override {
        queries_.emplace_back(query, std::move(done));
    }

    void answer_queries() {
        for (; !queries_.empty(); queries_.pop_front()) {
            const auto& [query, done] = queries_.front();
            History answer{.incomplete = incomplete};
            if (!incomplete.empty()) answer.gaps.push_back({.reason = incomplete});
            for (const HistoryRow& row : stored) {
                if (row.flow != query.flow || row.at + row.uncertainty < query.from || row.serial < query.from_serial)
                    continue;
                answer.more = answer.rows.size() == query.limit;
                if (!answer.more) answer.rows.push_back(row);
            }
            time += search_time;
            done(answer);
        }
    }
    /// Keeps a row that was sampled so long ago.
    Reading store(FlowId flow, const std::vector<double>& numbers, Duration age) {
        const UtcTime sampled = date() - age;
        const Payload payload = format_of(listed, flow).pack(numbers);
        stored.push_back({flow, RowKind::arrival, stored.size(), sampled, 10ms, payload});
        if (flow >= control_valve) confirmed_[flow] = {payload, time - age};
        last_arrivals[flow] = {flow, stored.back().serial, payload, time - age};
        return {flow, stored.back().serial, payload, time, time - age, 10ms, sampled + clock_error};
    }
    void deliver(const Reading& reading) {
        for (ControlListener* listener : listeners_) listener->on_reading(reading);
    }
    void deliver(FlowId flow, const std::vector<double>& numbers) { deliver(store(flow, numbers, {})); }
    void confirm(const CommandResult& result) {
        confirmed_[result.flow] = {result.payload, result.issued};
        for (ControlListener* listener : listeners_) listener->on_command_result(result);
    }
    void admit_all() {
        for (ControlListener* listener : listeners_) {
            for (const FlowEntry& entry : listed.flows) listener->on_status({entry.spec.id, FlowState::admitted});
        }
    }
    void change_meter(std::vector<Variable> variables) {
        listed.instruments.listed[0].variables = std::move(variables);
        for (ControlListener* listener : listeners_) listener->on_directory(listed);
    }
    /// By the gateways' clocks.
    [[nodiscard]] UtcTime date() const { return UtcTime{500'000h} + time.time_since_epoch() + clock_step; }

    Instant time{10s};
    Duration search_time{};  ///< What each query of history takes.
    Duration clock_step{};   ///< Of the gateways' time of day.
    Duration clock_error{};  ///< Of the bridge's own time of day.
    Directory listed{.flows = {entry_of("PT", pressure, Direction::up), entry_of("FT", meter, Direction::up),
                               entry_of("CV", control_valve, Direction::down), entry_of("PUMP", pump, Direction::down)},
                     .ranges = {{control_valve, {0, 100}}},
                     .instruments = {{{meter, {{"total", ValueType::uint32}, {"empty", ValueType::boolean}}},
                                      {control_valve, {{"value", ValueType::float64}}},
                                      {pump, {{"speed", ValueType::int32}, {"run", ValueType::boolean}}}}}};
    std::optional<FlowId> taken;  ///< By another controller.
    std::optional<FlowId> cut_off;
    bool gateway_restarts = false;
    Duration least_delay{};
    std::set<FlowId> opened;
    std::vector<std::string> commands;
    std::vector<HistoryRow> stored;
    std::map<FlowId, wire::LastArrival> last_arrivals;
    std::string incomplete;

private:
    static FlowEntry entry_of(const std::string& name, FlowId id, Direction direction) {
        return {name, "", {.id = id, .direction = direction, .period = 1s, .deadline = 500ms, .payload_bytes = 9}};
    }

    std::map<FlowId, ConfirmedCommand> confirmed_;
    std::vector<ControlListener*> listeners_;
    std::deque<std::pair<HistoryQuery, std::function<void(History)>>> queries_;
};

}  // namespace punctual::bridge
