#pragma once

#include "punctual/bridge/process_image.hpp"
#include "punctual/bridge/sparkplug/metrics.hpp"
#include "punctual/bridge/sparkplug/sent_rows.hpp"
#include "punctual/values/revisions.hpp"

namespace punctual::bridge::sparkplug {

struct NodeOptions {
    std::optional<std::string> primary_host;
    /// How long a host may have been dead before its broker noticed. What it was sent in that time is sent again.
    Duration resend = 45s;
    bool allow_writes = false;
};

/// A page of history, with the version of the lists that its reader had.
struct FollowedPage {
    HistoryPage page;
    std::uint64_t lists = 0;
};

/// What an edge node needs done for it.
class NodeDriver {
public:
    virtual ~NodeDriver() = default;
    [[nodiscard]] virtual UtcTime time_of_day() const = 0;
    /// `type` is that of the topic, such as NDATA. If the message can't be sent, the connection must end.
    virtual void publish(std::string_view type, std::string payload) = 0;
    /// Asks for `on_answer`, once the broker has dealt with all that has been published.
    virtual void probe() = 0;
    /// Ends the connection with its death certificate, and makes another.
    virtual void hang_up() = 0;
    /// Follows the history from there, or without a cursor stops that. Pages from before are discarded.
    virtual void follow(std::optional<HistoryCursor> after) = 0;
    virtual std::optional<FollowedPage> next_page() = 0;
};

/// A plant as a Sparkplug edge node. It does no I/O. See journal/sparkplug.md.
///
/// Readings go out as they come. History is followed all the while, and each row that has not gone out so goes as
/// historical. Nothing in Sparkplug is acknowledged, so a batch is sent only once the broker has answered a probe
/// behind the last one. A broken connection then leaves at most one batch in doubt, which is sent again. When the
/// primary host's session ends, however it does, the node goes back to what that host is known to have had.
class EdgeNode final : private ControlListener {
public:
    /// Call `poll` this often.
    static constexpr Duration batch_gap = 20ms;
    /// A host has to keep up with this on top of the readings, since a broker discards what a host is too slow for.
    static constexpr std::size_t historical_rows_a_second = 20'000;
    static constexpr std::string_view rebirth_name = "Node Control/Rebirth";

    struct Counts {
        std::uint64_t live = 0;
        std::uint64_t historical = 0;
    };

    /// The port must stop before this does.
    EdgeNode(ControlPort& port, const ProcessImage& image, NodeDriver& driver, const NodeOptions& options,
             const Bookmark& start, const std::optional<FedHost>& host = {});

    /// `session` is the bdSeq of the connection's death certificate.
    void on_connected(std::uint8_t session);
    void on_disconnected();
    void on_answer();
    /// Takes the text of the primary host's STATE topic. False if it is not one of Sparkplug 3.0.
    bool on_host_state(const std::string& text);
    void on_rebirth_request() { needs_birth_ = true; }
    void poll();

    [[nodiscard]] bool is_born() const { return phase_ == Phase::born; }
    [[nodiscard]] bool awaits_host() const { return phase_ == Phase::awaiting_host; }
    [[nodiscard]] bool has_heard_host() const { return host_since_.has_value(); }
    /// When the batch was sent that the broker has yet to answer for, if there is one.
    [[nodiscard]] std::optional<Instant> unanswered_since() const { return unanswered_since_; }
    /// Call it only while no batch is unanswered.
    [[nodiscard]] const Bookmark& bookmark() const { return sent_.bookmark(); }
    [[nodiscard]] std::optional<FedHost> fed_host() const;
    [[nodiscard]] const PlantMetrics& metrics() const { return metrics_; }
    [[nodiscard]] Counts counts() const { return counts_; }

    static std::string death_certificate(UtcTime time, std::uint8_t session);

private:
    enum class Phase : std::uint8_t {
        disconnected,
        awaiting_host,
        unborn,
        born,
    };
    /// What hosts have last been told of a flow.
    struct Shown {
        Datum datum;
        FlowState state = FlowState::pending;
        std::string reason;
        std::optional<Serial> last_historical;
    };

    void on_reading(const Reading& reading) override;
    void on_status(const FlowStatus& status) override;
    void on_directory(const Directory& directory) override;

    /// Whether this connection has lasted so long that its host is taken to have been there.
    [[nodiscard]] bool has_outlasted_doubt() const;
    void hang_up();
    void await_answer();
    void publish_birth();
    void publish_data(std::vector<Metric> batch);
    void add_statuses(std::vector<Metric>& batch);
    void add_readings(std::vector<Metric>& batch);
    void add_changes(std::vector<Metric>& batch);
    /// Returns whether the bookmark is to move.
    bool add_history(std::size_t rows, std::vector<Metric>& batch);
    /// Asks for a birth that has the removed flows of which the page has rows to send.
    void recall_removed_flows();
    bool add_row(const HistoryRow& row, std::vector<Metric>& batch);
    /// The row as it was meant when it was sent, in the metrics that its flow has now.
    Datum datum_of(const HistoryRow& row, const PayloadFormat& format);
    /// Makes the flow's present values the shown ones.
    const Datum& restate(FlowId flow, Sample sample);

    ControlPort& port_;
    const ProcessImage& image_;
    NodeDriver& driver_;
    NodeOptions options_;
    SentRows sent_;
    PlantMetrics metrics_;
    PlantMetrics removed_;  ///< They stay in births until the lists change again.
    std::map<FlowId, Shown> shown_;
    std::map<std::tuple<FlowId, Meaning, std::size_t>, PastFormat> past_formats_;  ///< By a payload's label and size.

    Phase phase_ = Phase::disconnected;
    std::uint8_t session_ = 0;
    std::uint8_t sequence_ = 0;
    bool needs_birth_ = false;
    std::optional<std::uint64_t> host_since_;  ///< The timestamp of the host's last STATE on this connection.
    std::optional<std::uint64_t> fed_since_;   ///< That of the session to which rows were last sent.
    /// A broker that has lost power may restore a dead session's STATE, and then sends no will. So all that is sent on
    /// the word of a retained STATE is in doubt, from here on.
    std::optional<Bookmark> in_doubt_from_;
    Instant connected_at_;

    std::deque<Reading> readings_;
    std::vector<std::pair<UtcTime, FlowStatus>> statuses_;
    std::optional<FollowedPage> page_;
    std::size_t next_row_ = 0;
    bool knows_pages_flows_ = false;
    std::optional<Instant> unanswered_since_;
    Instant last_batch_;
    Instant last_sweep_;
    std::size_t most_rows_ = 0;                   ///< Historical ones in a batch. It adapts to the link.
    Duration quickest_answer_ = Duration::max();  ///< On this connection.
    Counts counts_;
};

}  // namespace punctual::bridge::sparkplug
