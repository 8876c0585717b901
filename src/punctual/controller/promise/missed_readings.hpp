#pragma once

#include <functional>
#include <vector>

#include "punctual/controller/promise/miss_window.hpp"
#include "punctual/controller/promise/sending_record.hpp"

namespace punctual::control {

/// One controller's misses of one transmitter, as a checkpoint holds them.
struct SavedMisses {
    struct Run {
        Serial step = 0;  ///< From the first serial of the run before.
        std::uint16_t count = 0;
        std::uint16_t age = 0;
        std::optional<Exposure> exposure;

        static auto fields(auto& self) { return std::tie(self.step, self.count, self.age, self.exposure); }
    };

    std::uint64_t writer = 0;
    std::uint32_t hardware = 0;
    std::vector<Run> runs;

    static auto fields(auto& self) { return std::tie(self.writer, self.hardware, self.runs); }
};

/// The promised misses that a sensor's next reading could share a window with, whichever controller counted them.
///
/// A miss is known by its serial. So a reading that two controllers missed is one miss, a copy is never taken for
/// another miss, and an assumed miss can be given back by whoever learns that it did not happen.
class MissedReadings {
public:
    /// Readings in a row that one controller missed, or assumes that it did.
    struct Run {
        std::uint32_t hardware = 0;
        Serial from = 0;
        std::uint64_t writer = 0;
        std::int64_t count = 0;            ///< It only ever goes down.
        std::optional<Exposure> exposure;  ///< What they stand for, if they are assumed.
        Instant ended = never;             ///< When the exposure was over at the latest.
        /// So many of the first count against this controller's budget, at most. Others' runs are passed on anyway.
        std::int64_t held = window_messages;
        std::int64_t position = 0;  ///< Of the last of them, among the flow's messages.
    };

    explicit MissedReadings(std::uint32_t hardware) : hardware_(hardware) {}

    /// The sensor has sent every reading below this serial. Returns true if misses have left the window.
    bool count_to(Serial next);
    /// Until the next `count_to`, the checkpoints say how far the sensor has come.
    void stop_counting() { counting_ = false; }
    /// The last of the run's readings was below the serial `sent_by`. A run that is known already is left as it is.
    void add(Run run, Serial sent_by);
    /// The sensor's serials start afresh.
    void on_replaced(std::uint32_t hardware);
    /// Takes a checkpoint's runs, whose ages were counted up to a serial, if that was one of the present transmitter's.
    /// Those that are new are not held.
    void merge(const std::vector<SavedMisses>& saved, std::optional<Serial> counted_to);
    /// Takes misses without serials, as earlier formats of the checkpoint have them. The worst such window counts.
    void merge(const std::vector<std::uint16_t>& ages, std::int64_t later, std::optional<Serial> counted_to);
    /// Holds further runs against the budget.
    void hold(const std::function<bool(const Run&)>& which);
    /// Holds the present transmitter's misses below this serial, whoever counted them.
    void hold_before(Serial serial);
    /// Shows `evidence` each of the present transmitter's assumed runs, so that it may narrow the exposure.
    void narrow(const std::function<void(Run&)>& evidence);
    /// Gives back what the record rules out. Returns by how much the runs of this `writer` have gone down.
    std::int64_t settle(const SendingRecord& record, std::uint64_t writer);

    [[nodiscard]] int count() const { return held_ + unnamed_.misses(); }
    /// Of those that are held, the ones in runs that begin from `from`, and before `until`.
    [[nodiscard]] int count_in(Serial from, Serial until) const;
    /// Of those that are held, the ones that the record does not bear out.
    [[nodiscard]] int assumed(const SendingRecord& record) const;
    [[nodiscard]] std::uint32_t hardware() const { return hardware_; }
    [[nodiscard]] Serial counted_to() const { return counted_to_; }

    [[nodiscard]] std::vector<SavedMisses> saved() const;
    [[nodiscard]] std::vector<std::uint16_t> unnamed_ages() const { return unnamed_.ages(); }
    /// Keeps only the ages of those that are held, which take less room in a checkpoint.
    void forget_serials();

private:
    /// As `count_to`, on anybody's word.
    bool move_to(Serial next);
    /// How many readings lie between `counted_to_` and this serial. Across a restart, the fewest that can.
    [[nodiscard]] std::int64_t distance_to(Serial serial) const;
    /// What to add to a checkpoint's ages.
    [[nodiscard]] std::int64_t sent_since(std::optional<Serial> counted_to) const;
    void insert(const Run& run);
    [[nodiscard]] int count_held(const std::function<bool(const Run&)>& which) const;
    /// Drops what has left the window, and counts the rest.
    void recount();

    std::uint32_t hardware_;
    Serial counted_to_ = 0;
    bool counting_ = false;
    /// The serial and position at which this controller began to count the present transmitter's readings.
    std::optional<std::pair<Serial, std::int64_t>> first_counted_;
    std::int64_t position_ = 0;  ///< Of the reading before `counted_to_`.
    std::vector<Run> runs_;      ///< By hardware, serial and writer.
    std::int64_t oldest_ = 0;    ///< The lowest position of any run.
    int held_ = 0;
    MissWindow unnamed_;
};

}  // namespace punctual::control
