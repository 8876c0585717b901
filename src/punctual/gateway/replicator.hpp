#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>
#include <functional>

#include "punctual/core/drops.hpp"
#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/plant_clock.hpp"
#include "punctual/gateway/ring.hpp"
#include "punctual/mesh/root.hpp"

namespace punctual {

/// Gets what this gateway hears onto two disks. Each batch goes to its own disk and to two peers at once, and the first
/// two to sync acknowledge it, so one slow or dead disk costs nothing.
///
/// Busy gateways all seal their batches at the same instants of the plant's clock, so that one sync serves three.
class Replicator {
public:
    using OnSafe = std::function<void(Instant now, const std::vector<Arrival>& arrivals)>;
    using OnRowsSafe = std::function<void(Instant now)>;

    Replicator(const GatewayConfig& config, BatchLog& log, Ring& ring, Outlet<wire::ToPeer>& outlet,
               const PlantClock& clock, DropSink& drops, GatewayCounters& counters, OnSafe on_safe);

    /// The arrival is of no use after `expires`, and waits for others only while that is far off.
    /// Its row is stored with this `code`.
    void add(Instant now, const Arrival& arrival, Instant expires, std::uint8_t code);
    /// `on_safe`, unless it is empty, is called once they are on two disks, or never.
    void add(Instant now, const std::vector<wire::HistoryRow>& rows, OnRowsSafe on_safe);
    void on_synced(Instant now, const BatchId& batch, Address disk);

    /// The arrivals that have waited for their disks since before this instant, each only once.
    std::vector<Arrival> take_held_up(Instant since);

    void on_wakeup(Instant now);
    [[nodiscard]] Instant next_wakeup() const { return std::min(seal_at_, review_at_); }
    /// Until the second disk has synced, over the last few batches.
    [[nodiscard]] Duration mean_wait() const { return mean_wait_; }
    /// The same with the wait for a batch. Nothing after a lull, so that devices that have left come back to try.
    [[nodiscard]] std::optional<WiredTime> wired_time(Instant now) const;
    /// How many batches this gateway's disk can expect to come together.
    [[nodiscard]] std::size_t batches_at_once(Instant now) const;
    [[nodiscard]] bool idle() const { return gathered_.empty() && flights_.empty(); }

private:
    /// A batch that is not yet on two disks.
    struct Flight {
        std::vector<Arrival> arrivals;
        OnRowsSafe on_rows_safe;
        Buffer message;
        Instant sealed_at;
        Instant widen_at;
        boost::container::small_vector<LinkId, 4> sent_on;
        std::optional<Address> first_disk;
        bool ended = false;
    };

    [[nodiscard]] bool is_busy(Instant now) const;
    [[nodiscard]] Instant next_seal(Instant now) const;
    void seal(Instant now);
    /// Sends the batch whose rows are in `rows_`.
    Flight& launch(Instant now, const wire::TimeSpan& times);
    /// Sends it to up to `count` more peers, and returns how many.
    std::size_t copy(Instant now, Flight& flight, std::size_t count);
    void review(Instant now);
    void give_up(Flight& flight);
    void retire_ended();
    [[nodiscard]] Duration patience() const;

    const GatewayConfig& config_;
    BatchLog& log_;
    Ring& ring_;
    Outlet<wire::ToPeer>& outlet_;
    const PlantClock& clock_;
    DropSink& drops_;
    GatewayCounters& counters_;
    OnSafe on_safe_;

    std::vector<Arrival> gathered_;
    std::vector<std::pair<Instant, std::uint8_t>> heard_;  ///< When, and its code, for each of `gathered_`.
    Instant seal_at_ = never;
    std::optional<Instant> last_sealed_;
    Duration usual_gap_;  ///< Between its last few batches of readings.
    Buffer rows_;

    std::deque<Flight> flights_;
    std::uint64_t first_number_ = 0;
    std::vector<Flight> spare_;  ///< For their buffers.
    Instant review_at_ = never;
    Instant held_up_taken_to_ = Instant::min();
    Duration usual_wait_{};
    Duration mean_wait_{};
    double wait_variance_ms2_ = 0;
    Instant measured_until_ = Instant::min();
};

}  // namespace punctual
