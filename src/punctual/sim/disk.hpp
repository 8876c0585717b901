#pragma once

#include <deque>
#include <set>

#include "punctual/core/random.hpp"
#include "punctual/plant/scenario.hpp"
#include "punctual/sim/process.hpp"
#include "punctual/sim/spilled_log.hpp"

namespace punctual::sim {

/// A gateway's disk. It outlives the gateway's restarts.
class Disk final : public Store {
public:
    /// How far back `put_back` goes.
    static constexpr Duration old_age = event::PowerOff::old_disk_age;

    /// Only sizes are packed, and far more than real ones, so that a limit can lie well between the two sizes.
    static constexpr std::uint64_t packing_ratio = 64;

    Disk(Agenda& agenda, Process& process, Random random, bool packs = false);

    void attach(StoreHost& host) { host_ = &host; }
    /// Drops or tears the write that is under way.
    void lose_power();
    /// Gives the answers that a pause held back.
    void resume();

    /// These three are for a disk without power.
    void put_note(const std::string& name, Notes::mapped_type note) { image_.notes[name] = std::move(note); }
    void wipe();
    void put_back();
    /// As a program does before it serves anything, so that no loss of power comes between.
    void write_now(StoreWrite write) { apply(std::move(write)); }
    /// Keeps a copy. `restore` puts the last one back, into a disk without power.
    void back_up() { backup_ = image_; }
    void restore() { replace(backup_); }
    /// The entry can no longer be read, and nobody is told.
    void damage(LogPosition position) { apply({.trim_from = position, .trim_to = position + 1}); }
    /// Each sync takes as long as the slowest of those in force.
    void add_slowness(Duration sync) { slow_syncs_.insert(sync); }
    void remove_slowness(Duration sync) { slow_syncs_.erase(slow_syncs_.find(sync)); }
    /// While there are more `fill`s than `free`s, writes fail.
    void fill() { ++fills_; }
    void free() { --fills_; }
    /// Meanwhile `read` finds nothing, and nothing is packed.
    void fail_reads(bool fails) { reads_fail_ = fails; }

    [[nodiscard]] bool writing() const { return write_.has_value(); }
    /// Is told of each entry at the instant that it becomes durable.
    void set_tap(std::function<void(ByteView)> tap) { tap_ = std::move(tap); }
    void for_each_entry(const std::function<void(ByteView)>& visitor) const;

    StoreContents contents() override;
    std::vector<StoreEntry> read_now(const StoreRead& read) override;
    void write(StoreWrite write) override;
    void read(const StoreRead& read) override;
    [[nodiscard]] bool packs() const override { return packs_; }
    std::vector<PackedSegment> take_packed() override;

private:
    using Range = std::pair<LogPosition, LogPosition>;
    struct Image {
        SpilledLog log;
        std::vector<Range> trimmed;  ///< In order, and apart.
        Notes notes;
    };
    /// How to take one change back.
    struct Undo {
        TrueTime at;
        LogPosition end = 0;
        Notes notes;
        std::optional<std::vector<Range>> trimmed;
        std::unique_ptr<Image> whole;
    };

    [[nodiscard]] Duration sync_time();
    void visit(LogPosition from, LogPosition to, const std::function<void(LogPosition, ByteView)>& visitor) const;
    void trim(Range range);
    void finish_write();
    void finish_read();
    void apply(StoreWrite write);
    void replace(Image image);
    void remember(Undo undo);

    Agenda& agenda_;
    Process& process_;
    Random random_;
    StoreHost* host_ = nullptr;
    Image image_;
    Image backup_;
    std::deque<Undo> undos_;  ///< For the last `old_age`.
    std::multiset<Duration> slow_syncs_;
    int fills_ = 0;
    bool reads_fail_ = false;
    bool packs_;
    TrueTime packs_at_;
    std::function<void(ByteView)> tap_;

    std::optional<StoreWrite> write_;
    bool owes_written_ = false;
    std::optional<std::string> write_error_;
    std::optional<std::vector<StoreEntry>> read_;
    Timer write_timer_;
    Timer read_timer_;
};

}  // namespace punctual::sim
