#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "punctual/controller/gateway_links.hpp"

namespace punctual::control {

/// Gets changes of status and outcomes of commands into the gateways' history.
class NoteWriter {
public:
    /// Minutes of a large plant's commands. When it is full, commands that were never sent go first, then the other
    /// commands, and changes of state last. Rows of the kind `dropped` tell later queries of that.
    static constexpr std::size_t capacity = 250'000;

    /// The date for a row of that instant. It is by the gateways' time of day, and by `own_offset` from the monotonic
    /// clock until one has given that. The rows that wait are then dated again.
    UtcTime date(Instant at, Duration own_offset, Instant now, const GatewayLinks& gateways);
    /// See `wire::Pulse::last_change`.
    void follow(Serial last_change) { last_change_ = std::max(last_change_, last_change); }
    /// The serial that a change of state must be above, or 0 if its date is enough. It is not, once the clocks have
    /// been set back behind earlier changes.
    [[nodiscard]] Serial serial_to_pass(Instant now) const;
    void add(wire::HistoryRow row);
    /// For a row that is the primary's to write. It may have died, so the newest wait for `take_over`.
    void set_aside(wire::HistoryRow row);
    [[nodiscard]] bool has_rows_aside() const { return !aside_.empty(); }
    /// Since the last `take_over`.
    [[nodiscard]] bool has_new_rows_aside() const { return has_new_aside_; }
    /// Writes those that `is_own` accepts, unless they are from well before the primary was last `heard`.
    void take_over(UtcTime now, UtcTime heard, const std::function<bool(const wire::HistoryRow&)>& is_own);
    /// Sends the next batch, or earlier ones again if their gateways have not answered or have gone.
    void flush(Instant now, GatewayLinks& gateways);
    /// Tells every gateway how far the commands are written. All that were sent before `unsettled_from` have been
    /// added.
    void tell_written(Instant unsettled_from, GatewayLinks& gateways);
    /// Sends the changes of state that wait. Call it before the application hears of them, since it may be killed then.
    void send_changes(Instant now, GatewayLinks& gateways);
    /// From now on no batch waits for an answer. A gateway that is alone gives none, but stores what it is sent.
    void wind_up() { is_ending_ = true; }
    void on_kept(const wire::NotesKept& kept);
    /// The changes of status that are unanswered, or were sent since the last `flush`, or go with the next.
    [[nodiscard]] std::vector<wire::WrittenStatus> statuses_on_their_way() const;
    /// See `Controller::recall`.
    void recall(const std::vector<wire::HistoryRow>& changes);
    [[nodiscard]] bool has_stored_recalled() const;
    /// The highest serial of the flow's changes of status that were added, or 0.
    [[nodiscard]] Serial last_status(FlowId flow) const;
    [[nodiscard]] bool idle() const { return waiting() == 0 && dropped_.empty() && sent_.empty(); }

private:
    struct Sent {
        wire::Notes notes;
        bool is_early = false;  ///< It has only changes.
        bool is_recalled = false;
        std::optional<LinkId> to;  ///< If that gateway was prompt then.
        Instant retry_at = long_ago;
        Instant commands_from = never;  ///< No command in it went to a gateway earlier.
    };

    [[nodiscard]] bool may_send_more() const;
    /// Nothing unless a gateway answers, and the rows have its date.
    std::optional<LinkId> choose(Instant now, GatewayLinks& gateways);
    static void send(Instant now, GatewayLinks& gateways, LinkId link, Sent& batch);
    void follow_gateways(Instant now, const GatewayLinks& gateways);
    void send_recalled(GatewayLinks& gateways);
    void drop_one();
    Sent fill_batch();
    [[nodiscard]] std::size_t waiting() const { return changes_.size() + commands_.size() + unsent_commands_.size(); }

    Duration offset_{};  ///< The rows' time of day less the monotonic clock.
    Serial last_change_ = 0;
    bool is_ending_ = false;
    std::deque<wire::HistoryRow> recalled_;
    bool has_new_aside_ = false;
    bool has_gateways_time_ = false;
    std::deque<wire::HistoryRow> changes_;
    std::deque<wire::HistoryRow> commands_;
    Instant commands_from_ = never;  ///< As in `Sent`, for those that wait or have been dropped.
    Instant unsettled_from_ = long_ago;
    std::deque<wire::HistoryRow> unsent_commands_;
    std::map<std::pair<FlowId, wire::RowKind>, wire::TimeSpan> dropped_;
    std::deque<wire::HistoryRow> aside_;
    std::map<FlowId, Serial> last_statuses_;
    std::vector<Sent> sent_;
    std::uint64_t last_batch_ = 0;
    std::vector<wire::WrittenStatus> sent_early_;  ///< By `send_changes`, since the last `flush`.
};

}  // namespace punctual::control
