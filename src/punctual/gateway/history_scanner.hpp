#pragma once

#include <deque>
#include <map>

#include "punctual/gateway/clients.hpp"

namespace punctual {

/// Answers all clients' `ScanRequest`s in turn, a segment for each request.
///
/// After each piece of work it rests three times as long as the gateway's thread was then busy. So all scans together
/// take at most a quarter of that thread, and less while it has other work.
class HistoryScanner {
public:
    HistoryScanner(BatchLog& log, const StoreTracker& stores, const PlantClock& clock, Clients& clients,
                   Outlet<wire::ToController>& outlet)
        : log_(log), stores_(stores), clock_(clock), clients_(clients), outlet_(outlet) {}

    /// Returns false if the request makes no sense.
    bool ask(LinkId link, const wire::ScanRequest& request);
    /// Forgets the clients that have gone. While the disk hangs, it answers the others that it does. Those that have
    /// long waited for their turn are answered without rows, so that they wait on.
    void tick(Instant now);
    /// Call it only in an event of its own, so that `now` shows how long the last work took.
    void on_wakeup(Instant now);
    [[nodiscard]] Instant next_wakeup() const;

private:
    struct Unread {
        BatchLog::Extent extent;
        LogPosition segment = 0;  ///< Where the extent's segment begins.
    };
    struct RoundEnd {
        LogPosition position = 0;
        UtcTime date;  ///< Batches from that position on are new if they begin after this.
    };
    /// A scan reads the log in rounds. Each lists what has been written since the last, and then reads that.
    /// One that does not follow has a single round, which also takes the old rows that repair writes meanwhile.
    struct Scan {
        wire::ScanRequest request;
        LogPosition listed_to = 0;
        bool is_listing = false;
        int ticks_waited = 0;
        std::optional<RoundEnd> only_round;
        bool has_listed_last = false;
        Holdings held;  ///< A follower's: what the log had when it was listed, and has not lost since.
        std::multimap<UtcTime, Unread> unread;  ///< By their earliest rows.
        UtcTime listed_at;
        UtcTime latest_listed = UtcTime::min();
        wire::HistoryReply standing;  ///< A gap that closes during a round still counts for it.
    };
    using Key = std::pair<LinkId, std::uint64_t>;

    void work_on(Instant now, const Key& key, Scan& scan);
    void begin_round(Instant now, Scan& scan);
    void list_some(Instant now, Scan& scan);
    void on_read(Instant now, const Key& key, const Unread& read, const std::vector<wire::Batch>& batches, bool whole);
    void qualify(Scan& scan) const;
    void send(const Key& key, Scan& scan, wire::ScanReply reply);
    void answer(const Key& key, Scan& scan, wire::ScanReply reply);

    BatchLog& log_;
    const StoreTracker& stores_;
    const PlantClock& clock_;
    Clients& clients_;
    Outlet<wire::ToController>& outlet_;

    std::map<Key, Scan> scans_;
    std::deque<Key> waiting_;  ///< Those with a request that is not answered, the next first.
    std::optional<Instant> reading_since_;
    Duration read_took_{};  ///< The loop was free meanwhile, so that counts towards the next rest.
    std::optional<Instant> worked_at_;
    Instant rests_until_ = Instant::min();
};

}  // namespace punctual
