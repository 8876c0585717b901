#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "punctual/controller/controller.hpp"
#include "punctual/gateway/owner_book.hpp"

// Controllers, and three fake gateways with wires that take no time. All share one clock.
namespace punctual::controller_test {

inline constexpr FlowId pressure{0};  ///< Every second, or every 50 ms; <120 ms, 0.95>.
inline constexpr FlowId valve{1};     ///< Every 250 ms, or every 100 ms; <60 ms, 0.99>.
inline constexpr FlowId level{2};     ///< Every 4 s; <1 s, 0.9>.
inline constexpr std::size_t gateway_count = 3;
inline constexpr Address pressure_device{3};
inline constexpr Address level_device{5};

Directory small_plant();
Payload payload_of(Serial serial);

class Bench;

/// A controller, and all that its application was told.
class Seat final : public Wire, public ControlListener, public DropSink {
public:
    Seat(Bench& bench, const ControllerConfig& config);

    void send(LinkId link, ByteView message) override;
    void close(LinkId link) override { closed.push_back(link); }
    void on_drop(FlowId /*flow*/, DropReason reason) override { ++drops[reason]; }
    void on_reading(const Reading& reading) override { readings.push_back(reading); }
    void on_status(const FlowStatus& status) override { statuses.push_back(status); }
    void on_command_result(const CommandResult& result) override { results.push_back(result); }

    [[nodiscard]] FlowState state(FlowId flow) const { return controller.status(flow).state; }
    [[nodiscard]] std::vector<FlowStatus> marks(FlowId flow) const;
    [[nodiscard]] std::vector<Serial> serials() const;

    Controller controller;
    bool running = true;          ///< What is sent to a paused controller waits for it.
    std::set<LinkId> unheard_by;  ///< These gateways get nothing from it.
    std::set<LinkId> deaf_to;
    Duration own_lag{};  ///< Of all that it sends.
    Term held_term = 0;  ///< The last that it has told the gateways that it holds.
    std::vector<Reading> readings;
    std::vector<FlowStatus> statuses;
    std::vector<CommandResult> results;
    std::map<DropReason, int> drops;
    std::vector<LinkId> closed;

private:
    friend class Bench;
    Bench& bench_;
    std::deque<std::pair<LinkId, Buffer>> inbox_;
    std::map<LinkId, ClockBeat::Echo> echoes_;
    /// A link that is cut loses most messages here, but only holds back those on valves' owners, which are changes.
    std::map<LinkId, std::vector<wire::ToGateway>> unheard_;
    std::map<LinkId, std::vector<wire::Owners>> untold_;
};

struct FakeGateway {
    bool running = true;
    bool ready = true;
    bool gives_date = true;
    bool loses_commands = false;
    Duration sync_time{};  ///< Of its votes.
    Duration lag_to{};     ///< Of all that controllers send it.
    std::optional<Duration> route_cost;
    std::optional<Duration> route_bound;
    std::vector<wire::Command> commands;
    std::vector<wire::Command> openings;
    std::vector<std::uint64_t> saw_stop;  ///< Controllers, numbered from 1 as they were added.
    bool told_withheld = false;           ///< Since the last batch of checkpoints.
    std::vector<HistoryRow> rows;
    std::map<std::uint64_t, std::vector<HistoryRow>>
        batches;  ///< For scans, by their numbers. Each is in order of time.
    std::string gap;
    std::string loss;
    std::vector<HistoryRow> dropped;
    bool has_too_many_changes = false;
    Duration search_time{};
    std::vector<wire::SoleHolder> sole_holders;
    std::optional<wire::StoreMark> mark;
    std::vector<wire::StoreMark> peers_marks;
    std::vector<wire::StoreMark> marks;  ///< From the last `Hello`.
    wire::Custody custody;
    wire::DiskReport disk;
};

class Bench {
public:
    Bench();

    /// Opens the flows.
    Seat& add(const std::vector<FlowId>& flows, ControllerConfig config = {});
    /// Its links close, which a pause does not do.
    void kill(Seat& seat);
    void run_for(Duration duration);
    void after(Duration delay, std::function<void()> action) { agenda_.emplace(now + delay, std::move(action)); }
    /// Runs for `count` periods, with the action at the start of each.
    void repeat(int count, Duration period, const std::function<void(int)>& action);
    /// To every controller, from the first running gateway that it hears.
    void tell(const wire::ToController& message);

    /// The sensor offers its next reading. With no delay it is lost; past its deadline it comes as a proof.
    void sample(FlowId flow, std::optional<Duration> delay = 10ms);
    void arrive(FlowId flow, Serial serial, Instant sent);
    void prove(FlowId flow, std::optional<PathReport> path = std::nullopt);
    void command(Seat& seat);
    /// Runs the flow at its usual period, with no miss, until the seat has admitted it.
    void admit(Seat& seat, FlowId flow);

    Instant now{1000s};
    Directory directory = small_plant();
    std::vector<FakeGateway> gateways{gateway_count};
    std::map<FlowId, Serial> next_serial;
    std::map<FlowId, wire::Checkpoint> checkpoints;
    Duration wire_lag{};                      ///< Of all that goes to the controllers.
    std::optional<LinkId> heard_only_by;      ///< The one gateway that `tell` may use.
    std::optional<wire::DateStep> date_step;  ///< That all the gateways' clocks have taken.
    bool passes_claims = true;
    bool valve_alive = true;
    /// What a receipt says of its command's delay: at least this, and at most `receipt_uncertainty` more.
    Duration command_delay{};
    Duration receipt_uncertainty{};
    /// How long the next command's receipt takes; nothing if the command is lost.
    std::function<std::optional<Duration>()> receipt_delay = [] { return 30ms; };

private:
    friend class Seat;
    void on_message(Seat& from, LinkId link, const wire::ToGateway& message);
    void on_command(FakeGateway& gateway, const wire::Command& command);
    void on_opening(FakeGateway& gateway, const wire::Command& opening);
    [[nodiscard]] LinkId link_of(const Seat& seat) const;
    void count_votes(LinkId gateway);
    void post(Seat& to, LinkId link, const wire::ToController& message);
    void pulse();
    void step_controllers();

    std::deque<Seat> seats_;
    std::deque<OwnerBook> books_;  ///< The gateways' own, each of which knows a seat by its place.
    std::multimap<Instant, std::function<void()>> agenda_;
    int pulses_ = 0;
    std::map<FlowId, Instant> sampled_;
    Serial commands_ = 0;
};

}  // namespace punctual::controller_test
