#pragma once

#include "punctual/wire/holdings.hpp"
#include "punctual/wire/stores.hpp"

// The message by which gateways repair each other's stores.
namespace punctual::wire {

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

/// Whether a gateway's disk may hold one of a row's two copies. See gateway/enrolment.hpp.
struct Enrolled {
    Address gateway{};
    std::uint32_t departures = 0;  ///< It had left the lists so often. After the next time, it must begin again.
    bool counts = false;
    bool is_founder = false;
    std::vector<Address> saved_by;  ///< Until it counts, the gateways that have its store on their disks. In order.

    bool operator==(const Enrolled&) const = default;
    static auto fields(auto& self) {
        return std::tie(self.gateway, self.departures, self.counts, self.is_founder, self.saved_by);
    }
};

/// What the sender holds that the receiver should hold too, and what it knows of every store.
struct Offer {
    Holdings batches;
    StoreTable stores;
    std::optional<StoreMark> mark;
    std::optional<StoreMark> receivers_mark;  ///< The last that the sender has seen at the receiver's address.
    std::optional<StoreMark> checked_mark;    ///< The `receivers_mark` of the last offer that the sender has had.
    bool awaits_offer = false;                ///< It has yet to catch up with the receiver after its start.
    bool awaits_taken = false;                ///< A store has gone, so some of the batches may be last copies.
    Holdings taken;                           ///< What the sender has of the receiver's last offer, if that awaited it.
    Damage damage;
    Trimmed trimmed;
    Misdated misdated;
    std::uint64_t stored_bytes = 0;
    Duration keeps_for{};
    bool coarse = false;  ///< `batches` had too many gaps for a message, so it names some that the sender lacks.
    std::vector<Enrolled> enrolled;

    [[nodiscard]] bool well_formed() const {
        return batches.well_formed() && stores.well_formed() && taken.well_formed() && damage.batches.well_formed() &&
               trimmed.batches.well_formed();
    }
    static auto fields(auto& self) {
        return std::tie(self.batches, self.stores, self.mark, self.receivers_mark, self.checked_mark, self.awaits_offer,
                        self.awaits_taken, self.taken, self.damage, self.trimmed, self.misdated, self.stored_bytes,
                        self.keeps_for, self.coarse, self.enrolled);
    }
};

}  // namespace punctual::wire
