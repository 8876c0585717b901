#pragma once

#include "punctual/wire/holdings.hpp"
#include "punctual/wire/stores.hpp"

// The message by which gateways repair each other's stores.
namespace punctual::wire {

/// Two gateways lacked this span of the past at once, before either had been repaired. If both are the same, its
/// copies were damaged, and another's disk was lost. If the second is `broadcast`, no disk knows of a life of the
/// first.
struct PossibleLoss {
    TimeSpan span;
    Address first{};
    Address second{};

    bool operator==(const PossibleLoss&) const = default;
    static auto fields(auto& self) { return std::tie(self.span, self.first, self.second); }
};

/// A possible loss of damaged batches. It is withdrawn once none of them is unseen.
struct DamageLoss {
    std::uint64_t life = 0;  ///< Of the gateway that put it on record. With the number, this names it.
    std::uint64_t number = 0;
    PossibleLoss loss;
    Holdings unseen;  ///< Those that have not been on two disks since.

    bool operator==(const DamageLoss&) const = default;
    static auto fields(auto& self) { return std::tie(self.life, self.number, self.loss, self.unseen); }
};

/// What a disk has found damaged, and has not fetched again.
struct Damage {
    Holdings batches;
    TimeSpan times;
    static auto fields(auto& self) { return std::tie(self.batches, self.times); }
};

/// What a disk may lack because it was trimmed. Each time is that of the latest such row.
struct Trimmed {
    std::optional<UtcTime> for_good;
    /// Of `batches`, which went early. It is forgotten when they are all back.
    std::optional<UtcTime> for_now;
    Holdings batches;
    /// Of rows that gateways dated in what is now the future.
    std::optional<UtcTime> ahead;
    /// The same for a controller's rows.
    std::optional<UtcTime> misdated;

    [[nodiscard]] std::optional<UtcTime> horizon() const { return std::max(for_good, for_now); }
    bool operator==(const Trimmed&) const = default;
    static auto fields(auto& self) {
        return std::tie(self.for_good, self.for_now, self.batches, self.ahead, self.misdated);
    }
};

/// The most that the plant's time of day has been seen to step, and a controller's to be ahead of it.
struct Misdated {
    Duration step{};
    Duration ahead{};

    bool operator==(const Misdated&) const = default;
    static auto fields(auto& self) { return std::tie(self.step, self.ahead); }
};

/// The gateways that the sender knows to have left the plant.
struct Departed {
    std::vector<Departure> open;     ///< Their copies may not all have been made again.
    std::vector<Departure> settled;  ///< They have, or a loss is on record.
    bool level = false;              ///< It has had all that every other gateway has offered since the open ones.
    static auto fields(auto& self) { return std::tie(self.open, self.settled, self.level); }
};

/// What the sender holds that the receiver should hold too, and what it knows that it lacks.
struct Offer {
    Holdings batches;
    /// The span that the sender's disk may lack, until it has caught up with the receiver after its start.
    std::optional<TimeSpan> doubt;
    std::vector<PossibleLoss> losses;
    Damage damage;
    Trimmed trimmed;
    /// The sender's last lives that its disk accounts for, ending with this one.
    std::vector<std::uint64_t> lives;
    /// The receiver's, ending with the last that the sender has known it in.
    std::vector<std::uint64_t> receivers_lives;
    /// Whether the sender's disk is whole, may be an old one that only looks whole, or is being caught up.
    enum class Trust : std::uint8_t { whole, unconfirmed, in_doubt } trust = Trust::whole;
    Misdated misdated;
    /// The earliest time of what others may still have to fetch from the sender, if the receiver is not offered all.
    std::optional<UtcTime> handing_out;
    Departed departed;
    std::vector<DamageLoss> damage_losses;
    /// The receiver has left the plant since the last of `receivers_lives`, and its copies have been made again.
    bool receiver_had_left = false;

    [[nodiscard]] bool well_formed() const {
        return batches.well_formed() && damage.batches.well_formed() && trimmed.batches.well_formed() &&
               std::ranges::all_of(damage_losses, &Holdings::well_formed, &DamageLoss::unseen);
    }
    static auto fields(auto& self) {
        return std::tie(self.batches, self.doubt, self.losses, self.damage, self.trimmed, self.lives,
                        self.receivers_lives, self.trust, self.misdated, self.handing_out, self.departed,
                        self.damage_losses, self.receiver_had_left);
    }
};

}  // namespace punctual::wire

template <>
inline constexpr punctual::wire::Offer::Trust punctual::last_value<punctual::wire::Offer::Trust> =
    wire::Offer::Trust::in_doubt;
