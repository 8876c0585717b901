#pragma once

#include <memory>
#include <string>
#include <vector>

#include "punctual/controller/control_port.hpp"
#include "punctual/core/drops.hpp"
#include "punctual/core/fresh_clock.hpp"
#include "punctual/wire/links.hpp"
#include "punctual/wire/stores.hpp"
#include "punctual/wire/wire.hpp"

namespace punctual {

enum class ControllerRole : std::uint8_t {
    primary,   ///< Takes charge of each valve that it opens, unless another controller has it.
    standby,   ///< The same, but lets a primary that starts at about the same time go first.
    observer,  ///< Only reads. No other controller can tell that it is there.
};

struct ControllerConfig {
    std::string name = "controller";  ///< Kept in the history as the issuer of its commands.
    ControllerRole role = ControllerRole::primary;
    std::uint64_t instance = 0;  ///< Random, and new at each start.
    UtcTime time_of_day;         ///< At the instant that the controller is made.
    /// How late the driver may be with a wake-up. Marks are made, and waiting readings handed over, this much early.
    Duration lateness = 1ms;
    /// An observer shows each flow's status as the controller that writes the history states it, while one is heard.
    /// Otherwise it judges sensors for itself, which is what an application that uses their readings needs.
    bool mirror = false;
    /// For measuring needless refusals only: these flows are admitted where others would be refused, and never marked.
    std::vector<FlowId> forced;
    FreshClock clock;
    bool refuses_beyond_limits = false;  ///< Whether `send` holds values to `min` and `max`, as every client does.
    bool prompt_receipts =
        false;  ///< Valves answer each command at once. Otherwise they save air by bundling receipts.
    /// A valve that is taken is sent an opening, and is `reachable` only once it has written its fence, or after 1.5 s.
    /// Otherwise the first command waits for the flash, and a slow one costs it.
    bool sends_openings = false;
    /// It writes a sensor's changes of status to the history only while no other controller does. That suits a bridge,
    /// which opens every sensor whether or not its own client uses it.
    bool defers_sensors = false;
};

/// The one place that removes duplicates, orders, checks deadlines and decides status. It does no I/O.
///
/// A driver dials a link to every gateway, passes on what happens on them, and calls `on_wakeup` at `next_wakeup`,
/// which it asks for again after every call, those of the application too. Every `now` is a fresh reading of a
/// monotonic clock. The calls of ControlPort take place at the last `now` given: before the application makes one
/// from outside a listener, the driver calls `on_wakeup` or `advance`, which are cheap and may be called at any time.
class Controller final : public ControlPort, public WireHost {
public:
    /// `directory` may be empty, with version 0: the gateways send theirs.
    Controller(Instant now, const ControllerConfig& config, const Directory& directory, Wire& wire, DropSink& drops);
    ~Controller() override;

    void on_link_up(Instant now, LinkId link, const Peer& peer) override;
    void on_link_message(Instant now, LinkId link, ByteView message) override;
    void on_link_down(Instant now, LinkId link) override;
    void on_wakeup(Instant now);
    /// As `on_wakeup`, but calls no listener. If callbacks are waiting, `next_wakeup` is then due at once.
    void advance(Instant now);
    /// The same for a call from inside a listener, which may have taken time. Elsewhere it does nothing.
    void catch_up();
    [[nodiscard]] Instant next_wakeup() const;
    /// Call it now and then, to follow corrections of the time of day. It only labels readings and history.
    void set_time_of_day(Instant now, UtcTime time_of_day);
    /// Counts a reading that was handed over as a miss after all. For a listener that only queues readings: call it
    /// once for each that `expires` in the queue, and soon, so that the flow's status is true of the whole way.
    void missed(const Reading& reading);
    /// So many of a flow's readings wait in that queue, and may yet miss. The budget keeps room for them, and for each
    /// further one, until this is called again. Call it regularly while readings wait, and with 0 once none does.
    void queued(FlowId flow, int readings);
    /// Begins a planned exit, and closes the valves that it is in charge of. One that another controller waits for is
    /// commanded until that one has it, or for half of the time that is left.
    /// Commands that have no receipt by `last_receipt` end as `unknown`.
    void wind_up(Instant last_receipt);
    /// Whether every command has ended, and the gateways have confirmed all history. Wait for it after `wind_up`.
    [[nodiscard]] bool history_kept() const;
    /// The gateways that have sent their directories. One that is cut off from the others may send an old one.
    struct ListsHeard {
        bool from_majority = false;
        bool from_all_links = false;
    };
    [[nodiscard]] ListsHeard lists_heard() const;
    /// Why the gateways turn this controller away. Empty while any serves it, and if none has done so lately.
    [[nodiscard]] std::string refusal() const;
    /// The date that a row would get now.
    [[nodiscard]] UtcTime history_date();
    /// Calls `take` with each page, until one `is_last`. A new scan replaces the one before.
    void scan_history(HistoryScan scan, std::function<void(HistoryPage)> take);
    /// A query from this date on has the rows from `since` on, and with any row all later ones, though the gateways'
    /// clocks have been set back.
    [[nodiscard]] UtcTime history_from(Instant since);
    /// What it knows of the gateways' stores. Keep that where it outlasts the process, and give it to the next run
    /// before any link comes up.
    [[nodiscard]] wire::StoresSeen stores_seen() const;
    /// `unsent` are rows that a controller of an earlier release has left in its folder. A drill is not sent them.
    void recall(wire::StoresSeen earlier, const std::vector<HistoryRow>& unsent = {});
    /// Whether the gateways have confirmed all of those rows.
    [[nodiscard]] bool has_stored_unsent() const;
    /// Why certificates keep the driver from linking to any gateway; empty if they don't. It goes into the reasons.
    void set_handshake_refusal(std::string why);
    /// Why `propose` would leave this flow's <D, q> as it is. Empty if it would not.
    [[nodiscard]] std::string obstacle(const FlowSpec& wanted) const;
    /// Tells the gateways in reach, for their audit trail, what this client has refused its user or a caller.
    void report_refusal(const std::string& detail);
    /// False if that gateway does not answer. Otherwise `answer` gets the next page that comes, if one does.
    bool ask_links(Address gateway, const wire::LinksWanted& wanted, wire::OnLinkPage answer);
    /// Likewise, but `answer` gets all that come from now on, from any gateway, with their instants on this clock.
    bool ask_last_arrivals(Address gateway, wire::OnLastArrivals answer);

    [[nodiscard]] Instant now() const override;
    [[nodiscard]] const Directory& directory() const override;
    [[nodiscard]] FlowStatus status(FlowId flow) const override;
    [[nodiscard]] std::vector<GatewayStatus> gateways() const override;
    void subscribe(ControlListener& listener) override;
    void open(FlowId flow) override;
    void close(FlowId flow) override;
    void take_over(FlowId flow) override;
    CommandId send(FlowId flow, const Payload& payload, Instant issued) override;
    CommandId send_for(const std::string& caller, FlowId flow, const Payload& payload, Instant issued) override;
    void history(const HistoryQuery& query, std::function<void(History)> done) override;
    void propose(const Directory& directory) override;

private:
    class Logic;
    std::unique_ptr<Logic> logic_;
};

}  // namespace punctual
