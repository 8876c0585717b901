#pragma once

#include <memory>

#include "punctual/client/access.hpp"
#include "punctual/controller/controller.hpp"
#include "punctual/host/host_clock.hpp"

namespace punctual::client {

struct ControllerOptions {
    /// A credential that may only read makes an observer, whatever this says.
    ControllerRole role = ControllerRole::primary;
    /// Known beforehand, if the application has it. The gateways send theirs.
    Directory directory{.version = 0};
    const host::HostClock* clock = &host::machine_clock();
    DropSink* drops = nullptr;
    bool mirror = false;  ///< An observer shows the controller's states of sensors, instead of judging them itself.
    bool prompt_receipts = false;  ///< As in `ControllerConfig`.
    bool sends_openings = false;   ///< As in `ControllerConfig`.
    bool defers_sensors = false;   ///< As in `ControllerConfig`.
};

/// A controller of a live plant. It keeps a link to every gateway, and works while `loop` runs.
/// Use it from the loop's thread only. Listeners run there too, and should not block: what waits behind them ages.
///
///     net::Loop loop;
///     client::ControllerClient plant(loop, client::read_access(folder));
///     plant.connect();
///     plant.subscribe(listener);
///     plant.open(plant.flow("PT-1014.PV"));
///     loop.run();
class ControllerClient final : public ControlPort {
public:
    /// How long `connect` waits for `has_newest_lists`.
    static constexpr Duration wait_for_others = 1s;

    ControllerClient(net::Loop& loop, const Access& access, const ControllerOptions& options = {});
    ~ControllerClient() override;

    /// Runs the loop until a gateway has sent the plant's directory. Others may have a newer one, so it then waits up
    /// to 1 s for a majority, or for all if this is an observer. Throws std::runtime_error, with each gateway's reason,
    /// if no directory comes within `patience`.
    void connect(Duration patience = 5s);
    /// The text that `connect` throws.
    [[nodiscard]] std::string why_unanswered() const;
    /// Whether the gateways that `connect` waits for have all sent their directories.
    [[nodiscard]] bool has_newest_lists() const;
    /// Whether the last attempt to reach each gateway has failed. The client goes on trying.
    [[nodiscard]] bool unreachable() const;
    /// Why the gateways refuse this client: it is revoked, they have too many clients, or they speak another version.
    /// Empty while any gateway serves it.
    [[nodiscard]] std::string refusal() const;
    /// Call this before a planned exit. Valves close, each as soon as a standby that waits for it has it, and later
    /// commands are `not_sent`. Runs the loop until gateways have stored this controller's history, or `patience` is
    /// over. Commands in flight get half of that for a receipt. Neither a stop of the loop nor a listener that throws
    /// cuts it short. From a listener or a timer it returns at once, and the loop does the waiting before it stops.
    void finish(Duration patience = 2s);
    /// Begins `finish`, and returns what says that it is over, for a caller that ends several clients at once.
    [[nodiscard]] std::function<bool()> wind_up(Duration patience);
    /// Whether every command has ended, and the gateways have stored all of this controller's history.
    [[nodiscard]] bool history_kept() const;
    /// These two throw BadInput for a name that the plant lacks, or that the credential is not for.
    [[nodiscard]] FlowSpec spec(std::string_view name) const;
    [[nodiscard]] FlowId flow(std::string_view name) const { return spec(name).id; }
    /// The gateways' time of day, by which history is dated. It is this machine's until one has given it.
    [[nodiscard]] UtcTime history_date();
    /// See `Controller::scan_history`. A page takes milliseconds to make, so don't scan with a client that runs loops.
    void scan_history(const HistoryScan& scan, const std::function<void(HistoryPage)>& take);
    /// See `Controller::history_from`.
    [[nodiscard]] UtcTime history_from(Instant since);
    /// Sends a command that is issued now.
    CommandId send(FlowId flow, const Payload& payload) { return send(flow, payload, now()); }
    /// Adds to the gateways' audit trail that this client has refused its user or a caller something.
    void report_refusal(const std::string& detail);
    /// Why `propose` would leave this flow's <D, q> as it is. Empty if it would not.
    [[nodiscard]] std::string obstacle(const FlowSpec& wanted) const;
    /// For a listener that queues readings: counts one that has expired in the queue as a miss.
    void missed(const Reading& reading);
    /// Says how many of a flow's readings wait in that queue, so that the flow is marked before they could overdraw its
    /// budget.
    void queued(FlowId flow, int readings);
    /// Asks a gateway for a page of its survey. False if that gateway does not answer. Use it through a `LinkWatch`.
    bool ask_links(Address gateway, const wire::LinksWanted& wanted, wire::OnLinkPage answer);
    /// Asks a gateway for the last value of each flow that it remembers. See `Controller::ask_last_arrivals`.
    bool ask_last_arrivals(Address gateway, wire::OnLastArrivals answer);
    /// Makes the calls in `work` take place at one fresh reading of the clock, which it is given. Listeners may be
    /// called before and after `work`.
    void at_once(const std::function<void(Instant now)>& work);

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
    struct Parts;
    std::shared_ptr<Parts> parts_;
};

}  // namespace punctual::client
