#pragma once

#include <gtest/gtest.h>

#include <mutex>
#include <thread>

#include "punctual/core/random.hpp"
#include "punctual/gateway/scrubber.hpp"
#include "punctual/store/sqlite_store.hpp"

namespace punctual {

/// One start of a gateway's log. Each batch has 200 readings, about 16 kB, unless it is told otherwise. It ends in a
/// byte that no row accounts for, so that the store leaves its segment as it is, until `can_be_packed` is set.
class RunningLog {
public:
    RunningLog(const std::filesystem::path& folder, Serial first, const Retention& retention = {})
        : next(first),
          store(folder,
                [this](SqliteStore::Answer answer) {
                    const std::scoped_lock lock(mutex_);
                    answers_.push_back(std::move(answer));
                }),
          log(store, retention, counters, notes, [](Instant, const BatchId&, BatchLog::Source) {}) {
        log.tick(now(), utc());
    }

    /// Gives how many of them were stored.
    std::size_t add(std::size_t batches, std::size_t rows_each = 200) {
        std::size_t stored = 0;
        Buffer payload(64, 7);
        for (std::size_t count = 0; count < batches; ++count, ++next) {
            Buffer rows;
            for (std::size_t row = 0; row < rows_each; ++row) {
                for (std::size_t byte = 0; can_be_packed && byte < 24; ++byte) payload[byte] = random_.below(256);
                encode(rows, BatchRow{.serial = next, .payload = payload});
            }
            if (!can_be_packed) rows.push_back(0);
            log.append({{{}, next}, {utc(), utc()}, rows}, BatchLog::Source::own);
            log.tick(now(), utc());
            settle();
            stored += log.holdings().contains({{}, next}) ? 1 : 0;
        }
        return stored;
    }

    void scrub() {
        Scrubber scrubber(log, counters);
        for (int count = 0; count < 100; ++count) {
            scrubber.tick(now() + count * 1s);
            while (log.reading()) answer();
        }
        settle();
    }

    void settle() {
        for (log.flush(now()); log.writing(); log.flush(now())) answer();
    }

    /// Writes until every closed segment that ends after `from` is packed.
    void pack_all(LogPosition from = 0) {
        const auto is_packed = [&] {
            for (LogPosition at = from; const Segment* segment = log.segment_from(at); at = segment->to) {
                if (log.has_segment(segment->from) && !segment->form.is_packed) return false;
            }
            return true;
        };
        // A pack goes with the next write.
        for (int writes = 0; !is_packed(); ++writes) {
            ASSERT_LT(writes, 20'000);
            log.set_passing_note("idle", to_note(writes));
            settle();
            std::this_thread::sleep_for(2ms);
        }
    }

    bool can_be_packed = false;
    Serial next;
    GatewayCounters counters;
    Notes notes;

private:
    [[nodiscard]] Instant now() const { return Instant{} + static_cast<std::int64_t>(next) * 1ms; }
    [[nodiscard]] UtcTime utc() const { return UtcTime{std::chrono::days{20'000} + now().time_since_epoch()}; }

    void answer() {
        std::unique_lock lock(mutex_);
        const std::vector<SqliteStore::Answer> answers = std::exchange(answers_, {});
        lock.unlock();
        for (const auto& each : answers) each(now(), log);
        if (answers.empty()) std::this_thread::sleep_for(50us);
    }

    Random random_{1};
    std::mutex mutex_;
    std::vector<SqliteStore::Answer> answers_;

public:
    SqliteStore store;
    BatchLog log;
};

}  // namespace punctual
