#pragma once

#include <vector>

#include "punctual/controller/promise/terms.hpp"

namespace punctual::control {

/// The most promised misses that could go unrecorded after a checkpoint, as in `Account`.
struct Unsaved {
    int if_cut_off = 0;
    int if_stopped = 0;
    Instant until = never;  ///< No promised message is sent after this, unless a later checkpoint allows it.

    bool operator==(const Unsaved&) const = default;
};

/// How many more of a flow's promised messages may miss before a successor would charge too little. A checkpoint that
/// allows for more counts once a majority of the gateways has it. One that allows for fewer counts as it is sent.
class Escrow {
public:
    void on_missed(std::int64_t misses) { missed_ += misses; }
    void on_sent(std::uint64_t batch, Unsaved open);
    void on_kept(std::uint64_t batch);
    /// Others may charge and age the checkpoints so far, so the next promise needs a new one.
    void lapse();

    /// By the last checkpoint that was sent.
    [[nodiscard]] Unsaved saved() const { return saved_; }
    [[nodiscard]] std::int64_t missed_since_saving() const { return missed_ - missed_when_saved_; }
    /// Of misses that are not yet counted, whichever checkpoint a successor finds.
    [[nodiscard]] std::int64_t room(bool seen_to_stop) const {
        return (seen_to_stop ? sure_.if_stopped : sure_.if_cut_off) - missed_;
    }
    /// The promise may last until then, whichever checkpoint a successor finds.
    [[nodiscard]] Instant until() const { return sure_.until; }

private:
    /// What a successor would charge, of all the misses of this controller.
    struct Cover {
        std::uint64_t batch = 0;
        std::int64_t if_cut_off = 0;
        std::int64_t if_stopped = 0;
        Instant until = never;

        void lower_to(const Cover& other);
    };

    std::int64_t missed_ = 0;
    std::int64_t missed_when_saved_ = 0;
    Unsaved saved_;
    Cover sure_;
    std::vector<Cover> under_way_;  ///< Oldest first.
};

}  // namespace punctual::control
