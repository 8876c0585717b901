#pragma once

#include <optional>

#include "punctual/controller/promise/missed_readings.hpp"
#include "punctual/controller/promise/path_proof.hpp"
#include "punctual/wire/control.hpp"

namespace punctual::control {

/// The promised misses of one controller, as it last saved them.
struct Account {
    std::uint64_t writer = 0;  ///< The controller's instance.
    std::uint64_t stamp = 0;   ///< Goes up each time that its writer changes it.
    /// For a sensor, only those whose serials are not known. The rest are in `SavedBudget::missed`.
    std::vector<std::uint16_t> miss_ages;
    /// The most further misses, if the writer is cut off before it saves again.
    std::uint16_t if_cut_off = 0;
    /// The same if it only stops, so that all that it has sent arrives. Once that is seen, the two are equal.
    std::uint16_t if_stopped = 0;
    /// The messages that have followed: a valve's successors' commands, or a sensor's readings. Its ages leave these
    /// out.
    std::uint16_t later = 0;
    /// For a sensor, the serial up to which `later` is counted. For a valve, `none_offered` of its writer's role plus
    /// the commands that this role has offered since, or 0 if the role is not known.
    Serial counted_to = 0;
    /// The messages since its writer was found gone. Until then it may be promising, so the further misses don't age.
    std::optional<std::uint16_t> gone_for;
    /// For a sensor, the most that the further misses can be if an alarm began unheard. It counts until ruled out.
    std::uint16_t if_alarm = 0;
    /// For a sensor, what the further misses stand for. Nothing if its transmitter has been replaced since.
    std::optional<Exposure> open;
    /// By how much `open` is shorter if its writer only stops, and whether that has been seen.
    Duration sooner_if_stopped{};
    bool stopped = false;
    /// For a sensor, the serial from which a controller promised that was charged the further misses.
    std::optional<Serial> succeeded_at;
    /// Read from format 5, and never saved: its writer left it at a planned exit, less than a period after news from
    /// before the reading `open->from`.
    bool undated_exit = false;

    static auto fields(auto& self) {
        return std::tie(self.writer, self.stamp, self.miss_ages, self.if_cut_off, self.if_stopped, self.later,
                        self.counted_to, self.gone_for, self.if_alarm, self.open, self.sooner_if_stopped, self.stopped,
                        self.succeeded_at);
    }
};

/// How far a flow has come since the gateways last lost checkpoints.
struct SinceLoss {
    std::uint32_t loss = 0;     ///< Its `CheckpointLoss::count`.
    std::uint16_t to_come = 0;  ///< So many more messages could share a window with the misses that it hides.

    static auto fields(auto& self) { return std::tie(self.loss, self.to_come); }
};

/// One of `Stretches`.
struct SavedStretch {
    std::int8_t free_marks = 0;
    std::uint64_t messages = 0;
    std::uint64_t misses = 0;

    static auto fields(auto& self) { return std::tie(self.free_marks, self.messages, self.misses); }
};

/// The state in a checkpoint: what has been spent of a flow's budget, for whoever promises next.
struct SavedBudget {
    static constexpr std::uint8_t current_version = 7;

    std::uint8_t version = current_version;
    Account own;
    /// The accounts of the other controllers that have promised the flow.
    std::vector<Account> others;
    /// These four are its `Ledger`.
    std::uint64_t messages = 0;
    std::uint64_t misses = 0;
    std::uint32_t debt = 0;
    Duration trial{};
    SinceLoss since_loss;
    std::vector<SavedStretch> stretches;
    /// These four are a sensor's. Serials are those of this transmitter, and ages are as of `own.counted_to`.
    std::optional<std::uint32_t> hardware;
    std::vector<SavedMisses> missed;
    std::optional<SensorLife> life;
    std::optional<SavedProof> proof;

    static auto fields(auto& self) {
        return std::tie(self.version, self.own, self.others, self.messages, self.misses, self.debt, self.trial,
                        self.since_loss, self.stretches, self.hardware, self.missed, self.life, self.proof);
    }
};

/// Nothing unless the checkpoint decodes as that format, whose first field is its version.
template <class Format>
std::optional<Format> read_as(const wire::Checkpoint& checkpoint) {
    Format read;
    if (checkpoint.state.empty() || checkpoint.state.front() != read.version) return std::nullopt;
    codec::Decoder decoder(view(checkpoint.state));
    decoder.take(read);
    return decoder.ok() ? std::optional(read) : std::nullopt;
}

/// Reads earlier formats too. Nothing if it is malformed or of an unknown format.
std::optional<SavedBudget> saved_in(const wire::Checkpoint& checkpoint);

/// How many messages are sure to have been sent from one serial to another. Across a restart, serials don't say.
std::int64_t sent_between(Serial from, std::optional<Serial> until);

}  // namespace punctual::control
