#pragma once

#include <future>
#include <optional>

#include "punctual/mesh/station_config.hpp"

namespace punctual::host {

/// A gateway's boot counter, which never waits for its disk and does not fail with it. Another thread keeps the stored
/// value well ahead of the one in use, and a start after a crash goes on from there.
///
/// If the disk stays away until that reserve is used up, the stored value falls behind, like one from a backup. The
/// peers record each count, and move the next start past it.
class ReservedBootCounter final : public BootCounter {
public:
    /// A quarter of an hour of the busiest gateway's frames, and hours of most.
    static constexpr std::uint64_t reserve = 64;

    /// `stored` must hold the value after its own already, for the write that every start makes.
    explicit ReservedBootCounter(BootCounter& stored) : stored_(stored), value_(stored.read()), safe_(value_ + 1) {}

    [[nodiscard]] std::uint64_t read() const override { return value_; }
    void write(std::uint64_t value) override;
    /// Call it now and then. It tries again after a failure.
    void renew();
    /// Takes one more value, and gives back the rest of the reserve, so that the next start reads this one's last.
    /// Call it until it returns true. Then no other thread runs, and only the peers record higher values.
    bool give_back();
    /// Whether it has gone beyond what it left on the disk since then.
    [[nodiscard]] bool is_unstored() const { return given_back_ && safe_ != value_; }
    /// Undoes `give_back`, for a process that goes on after all. No other start may have read the counter.
    void take_back();

private:
    /// Whether no write is under way.
    bool idle();
    void store(std::uint64_t value);

    BootCounter& stored_;
    std::uint64_t value_;
    std::optional<std::uint64_t> safe_;  ///< What the disk holds, if that is known.
    bool giving_back_ = false;
    bool given_back_ = false;
    bool failed_ = false;
    std::future<std::uint64_t> storing_;
};

}  // namespace punctual::host
