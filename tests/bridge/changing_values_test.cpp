// Rows are edited at random on machines with wrong clocks, while devices and a controller's own formats lag behind.
// Every value must read as it did at its source, or be a fault.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "punctual/bridge/mqtt_publisher.hpp"
#include "punctual/bridge/process_image.hpp"
#include "punctual/client/value.hpp"
#include "punctual/sim/plant_builder.hpp"
#include "punctual/sim/simulation.hpp"
#include "punctual/swarm/dice.hpp"
#include "punctual/values/json.hpp"
#include "punctual/values/revisions.hpp"

namespace punctual::bridge::changing_values_test {
namespace {

constexpr FlowId sensor{0};
constexpr FlowId valve{1};
constexpr std::size_t skid = 3;
constexpr Duration period = 250ms;

class ChangingValues : public testing::TestWithParam<int>, protected ControlListener {
protected:
    /// What a payload was at its source. Its first number is its place among all that were sent.
    struct Source {
        std::string text;
        nlohmann::ordered_json json;
        bool is_current = false;  ///< It was packed for the row in force.
        bool is_sound = false;    ///< And it was within that row's limits.
    };

    struct Skid final : sim::DeviceProgram {
        explicit Skid(ChangingValues& owner) : test(owner) {}
        [[nodiscard]] Instant next_wakeup() const override { return never; }
        void on_wakeup(Instant /*now*/, Device& /*device*/) override {}
        void on_watchdog(Instant /*now*/, FlowId /*flow*/) override {}
        void on_command(Instant /*now*/, FlowId flow, const Payload& payload) override {
            const PayloadFormat format = format_of(test.file, flow);
            EXPECT_EQ(format.text(format.unpack({payload, Label{}}).numbers), test.source_of(payload).text);
            ++test.obeyed;
        }

        ChangingValues& test;
    };

    ChangingValues() {
        sim::PlantBuilder builder;
        for (const double y : {0, 1, 2}) builder.add_device(Role::gateway, {0, y});
        builder.add_device(Role::actuator, {5, 0});
        for (const Direction direction : {Direction::up, Direction::down})
            builder.add_flow(
                skid, {.direction = direction, .period = period, .deadline = 200ms, .q = 0.9, .payload_bytes = 9});
        lists = builder.plant.directory;
        for (const FlowId flow : {sensor, valve})
            lists.instruments.add({flow, {{.name = "fill", .units = "bar"}, {"drain"}}});
        revise_formats(lists, {}, sim::midnight);
        builder.plant.directory = file = programs_lists = lists;
        const auto make_skid = [this](auto&&... /*unused*/) { return std::make_unique<Skid>(*this); };
        simulation.emplace(builder.plant, Scenario{.duration = 200s},
                           sim::Options{.device_program = make_skid, .control_program = sim::idle_controller});
        simulation->run_for(2s);
        on_skid([&](Instant now, Device& device) {
            for (const FlowEntry& flow : lists.flows) device.open(now, flow.spec);
        });
        simulation->controller().act([&](ControlPort& port) {
            port.subscribe(*this);
            image.emplace(port);
            mqtt.emplace(
                port, "plant", std::bind_front(&ChangingValues::on_published, this), [] { return sim::midnight; },
                [] { return ""; });
        });
        simulation->run_for(30s);
    }

    void on_skid(const std::function<void(Instant, Device&)>& work) {
        sim::DeviceNode& node = simulation->device(skid);
        node.call([&](Instant now) { work(now, node.device()); });
    }

    Payload pack(const Directory& senders_lists, FlowId flow) {
        const PayloadFormat format = format_of(senders_lists, flow);
        const PayloadFormat in_force = format_of(lists, flow);
        const std::vector<double> numbers{static_cast<double>(sources.size()), -1};
        Source& source = sources.emplace_back(Source{.text = format.text(numbers)});
        add_values(source.json, format, {numbers});
        source.is_current = format.variables() == in_force.variables();
        source.is_sound = source.is_current && numbers[0] <= in_force.range().max;
        return format.pack(numbers);
    }

    [[nodiscard]] const Source& source_of(const Payload& payload) const {
        return sources.at(static_cast<std::size_t>(client::value_of(payload)));
    }

    void edit_a_row() {
        Directory next = lists;
        ++next.version;
        Instrument& row = next.instruments.listed[dice.below(2)];
        if (dice.chance(0.4)) {
            std::erase_if(next.ranges, [&](const FlowRange& range) { return range.flow == row.flow; });
            next.ranges.push_back({row.flow, {0, dice.one_of({1.0F, 1e6F})}});
        } else if (dice.chance(0.5)) {
            row.variables[0].units = dice.one_of({"bar", "kPa"});
        } else {
            std::tie(row.variables[0].name, row.variables[1].name) =
                dice.one_of<std::pair<std::string, std::string>>({{"fill", "drain"}, {"outlet", "inlet"}});
        }
        // Earlier releases let units change, and plants still have the rows and files from that time.
        const SameUnits any{"bar=kPa", "kPa=bar"};
        ASSERT_TRUE(revise_formats(next, lists, sim::midnight + dice.between(-48h, 48h), any).empty());
        std::erase_if(next.instruments.revisions, std::mem_fn(&FormatRevision::is_respelling));
        simulation->controller().act([&](ControlPort& port) { port.propose(next); });
        simulation->run_for(period);
        lists = simulation->controller().controller().directory();
        ASSERT_EQ(lists.version, next.version);
    }

    void on_reading(const Reading& reading) override {
        const Source& source = source_of(reading.payload);
        const PayloadFormat format = format_of(lists, sensor);
        const Values values = format.unpack(reading.payload);
        EXPECT_EQ(format.text(values.numbers), source.is_current ? source.text : "");
        EXPECT_EQ(values.fault.empty(), source.is_sound);
        EXPECT_EQ(reading.payload.label.outdated, !source.is_current);
        ++(source.is_current ? current_readings : outdated_readings);
    }

    void on_published(const MqttMessage& message) {
        if (!message.topic.starts_with("plant/readings/")) return;
        auto json = nlohmann::ordered_json::parse(message.text);
        if (json["value"].is_null()) {
            EXPECT_EQ(json["quality"], "fault");
        } else {
            EXPECT_EQ(json["values"], sources.at(json["value"].get<std::size_t>()).json["values"]);
        }
    }

    void check_registers() {
        for (const FlowId flow : {sensor, valve}) {
            const Sample sample = image->sample(flow, simulation->controller().controller().now());
            if (sample.numbers.empty()) continue;
            EXPECT_EQ(image->format(flow)->text(sample.numbers),
                      sources.at(static_cast<std::size_t>(sample.numbers[0])).text);
        }
    }

    std::size_t check_history(FlowId flow, RowKind kind) {
        std::vector<HistoryRow> rows;
        simulation->controller().act([&](ControlPort& port) {
            port.history({.flow = flow, .kind = kind, .with_fail_safes = false},
                         [&](const History& answer) { rows = answer.rows; });
        });
        simulation->run_for(5s);
        for (const HistoryRow& row : rows) {
            const auto [format, values, is_certain] = PastFormats(lists, flow).unpack(row.payload);
            EXPECT_EQ(format.text(values.numbers), source_of(row.payload).text);
            EXPECT_EQ(values.fault.empty(), source_of(row.payload).is_sound) << values.fault;
        }
        return rows.size();
    }

    swarm::Dice dice{static_cast<std::uint64_t>(GetParam())};
    Directory lists;
    Directory file;            ///< The skid's.
    Directory programs_lists;  ///< From which the controller's program has its formats.
    std::vector<Source> sources;
    std::size_t obeyed = 0;
    std::size_t current_readings = 0;
    std::size_t outdated_readings = 0;
    std::optional<ProcessImage> image;
    std::optional<MqttPublisher> mqtt;
    std::optional<sim::Simulation> simulation;
};

TEST_P(ChangingValues, ReadEverywhereAsAtTheirSource) {
    constexpr std::size_t steps = 400;
    std::size_t fitting_commands = 0;
    for (std::size_t step = 0; step < steps && !HasFailure(); ++step) {
        if (dice.chance(0.15)) edit_a_row();
        check_registers();
        if (dice.chance(0.3)) programs_lists = lists;
        if (dice.chance(0.1)) simulation->device(skid).give_values(std::make_shared<const Directory>(file = lists));
        on_skid([&](Instant now, Device& device) { device.send(now, sensor, pack(file, sensor)); });
        simulation->controller().act(
            [&](ControlPort& port) { port.send(valve, pack(programs_lists, valve), port.now()); });
        fitting_commands += programs_lists.instruments.of(valve) == file.instruments.of(valve) ? 1 : 0;
        simulation->run_for(period);
    }
    EXPECT_GT(outdated_readings, 0);
    EXPECT_GT(current_readings + outdated_readings, steps * 95 / 100);
    EXPECT_GT(obeyed, fitting_commands * 95 / 100);
    EXPECT_GE(check_history(sensor, RowKind::arrival), current_readings + outdated_readings);
    EXPECT_GT(check_history(valve, RowKind::arrival), obeyed * 95 / 100);
    EXPECT_EQ(check_history(valve, RowKind::command), steps);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChangingValues, testing::Range(1, 9));

}  // namespace
}  // namespace punctual::bridge::changing_values_test
