#pragma once

#include <deque>
#include <map>
#include <optional>

#include "punctual/controller/gateway_links.hpp"

namespace punctual::control {

/// Gets changes of status and outcomes of commands into the gateways' history, a batch at a time.
class NoteWriter {
public:
    /// Minutes of a large plant's commands. When it is full, commands that were never sent go first, then the other
    /// commands, and changes of state last. Rows of the kind `dropped` tell later queries of that.
    static constexpr std::size_t capacity = 250'000;

    /// The date for a row of that instant. It is by the gateways' time of day, and by `own_offset` from the monotonic
    /// clock until one has given that. The rows that wait are then dated again.
    UtcTime date(Instant at, Duration own_offset, Instant now, const GatewayLinks& gateways);
    void add(wire::HistoryRow row);
    /// For a row that is the primary's to write. It may have died, so the newest wait for `take_over`.
    void set_aside(wire::HistoryRow row);
    void take_over(UtcTime now);
    /// Sends the next batch, or the last one again if its gateway has not answered or has gone.
    void flush(Instant now, GatewayLinks& gateways);
    void on_kept(const wire::NotesKept& kept);
    /// The changes of status in the batch that `flush` has sent, or else will send.
    [[nodiscard]] std::vector<wire::WrittenStatus> statuses_on_their_way() const;
    /// The serial of the flow's last change of status that was added, or 0.
    [[nodiscard]] Serial last_status(FlowId flow) const;
    [[nodiscard]] bool idle() const { return waiting() == 0 && dropped_.empty() && sent_.rows.empty(); }

private:
    void follow_gateways(Instant now, const GatewayLinks& gateways);
    void drop_one();
    void fill_batch();
    [[nodiscard]] std::size_t waiting() const { return changes_.size() + commands_.size() + unsent_commands_.size(); }

    Duration offset_{};  ///< The rows' time of day less the monotonic clock.
    bool has_gateways_time_ = false;
    std::deque<wire::HistoryRow> changes_;
    std::deque<wire::HistoryRow> commands_;
    std::deque<wire::HistoryRow> unsent_commands_;
    std::map<std::pair<FlowId, wire::RowKind>, wire::TimeSpan> dropped_;
    std::deque<wire::HistoryRow> aside_;
    std::map<FlowId, Serial> last_statuses_;
    wire::Notes sent_;
    std::optional<LinkId> sent_to_;  ///< If that gateway was prompt then.
    Instant retry_at_ = long_ago;
};

}  // namespace punctual::control
