#pragma once

#include <future>
#include <map>

#include "punctual/client/complex_client.hpp"
#include "punctual/client/position.hpp"
#include "punctual/python/inbox.hpp"

namespace punctual::python {

/// The client, and what is kept beside it on its own thread.
class Connection final : private ControlListener {
public:
    /// It takes bare names. Those that it gives begin with the area's, unless that is empty.
    Connection(net::Loop& loop, const client::AreaAccess& area, ControllerRole role, Inbox& inbox);

    /// Throws std::invalid_argument for a flow that has been removed.
    [[nodiscard]] const std::shared_ptr<const ListedFlow>& listed(FlowId flow) const;
    [[nodiscard]] NamedGateway named(const GatewayStatus& status) const;
    /// Opens or closes the flows of a `FlowChoice`. Only an observer's include valves, since opening one asks for it.
    /// Until the first lists have come, the names wait for lists that have them. An empty name is the whole plant.
    /// Returns false if the lists have come, and nothing that is named has readings.
    bool subscribe(const std::vector<std::string>& names, bool wanted);
    [[nodiscard]] std::vector<std::string> unopened() const;
    [[nodiscard]] std::string in_full(std::string_view name) const;
    void take_over(FlowId flow) { plant.take_over(flow); }
    void repeat_position(FlowId flow);
    void open_valve(FlowId flow);
    void close_valve(FlowId flow);
    /// `words` are as `PayloadFormat::parse` takes them.
    std::shared_future<CommandResult> send(FlowId flow, std::span<const std::string> words, Instant issued);
    /// After how long without a word from the program a command to some open valve is overdue.
    [[nodiscard]] std::optional<Duration> commands_overdue_after() const;
    /// Tells the controller of the readings that have expired in the inbox, or have waited there for this long.
    void review_inbox(Duration patience);
    /// The program takes no more readings, so the next controller is charged all that are in the inbox, or still come.
    void finish();
    /// This thread has been paused with the program for so long.
    void on_resumed(Duration pause);

    client::ControllerClient plant;

private:
    void on_reading(const Reading& reading) override;
    void on_status(const FlowStatus& status) override;
    void on_gateway(const GatewayStatus& status) override;
    void on_command_result(const CommandResult& result) override;
    void on_charge(const ChargeChange& change) override;
    void on_failed_safe(const FailSafe& action) override;
    void on_directory(const Directory& directory) override;
    void put(Event event);
    [[nodiscard]] std::set<FlowId> flows_named(const std::vector<std::string>& names) const;

    struct Known {
        std::shared_ptr<const ListedFlow> listed;
        FlowState state = FlowState::pending;
        std::uint64_t version = 0;  ///< Of the last lists that had it.
        std::optional<Serial> last_serial;
        Serial sent_in_pauses = 0;  ///< At most, of those that no later reading has accounted for.
    };

    net::Loop& loop_;
    std::string area_;
    Inbox& inbox_;
    bool observer_;
    bool announcing_ = false;
    bool finishing_ = false;
    std::map<FlowId, Known> flows_;
    std::map<Address, std::string> devices_;
    std::uint64_t version_ = 0;
    std::map<FlowId, int> backlogs_;  ///< As the controller was last told.
    Instant resumed_ = Instant::min();
    std::set<std::string> awaited_;
    std::set<FlowId> valves_;
    std::map<CommandId, std::promise<CommandResult>> commands_;
    std::map<FlowId, client::PositionKeeper> positions_;
};

}  // namespace punctual::python
