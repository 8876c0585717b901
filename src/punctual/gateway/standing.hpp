#pragma once

#include <set>
#include <string>
#include <vector>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/relived.hpp"
#include "punctual/gateway/ring.hpp"

namespace punctual {

/// How far this gateway's disk can be trusted about the past.
///
/// An old disk looks like one that was only switched off, so every start doubts the time from its newest row until
/// then. Only a disk that was closed at the end of the last life is free of that. The doubt ends when it has all that
/// every other gateway offers. A reading is on two disks, so if two gateways each wait for the other, it may be lost,
/// and that is kept on record.
class Standing {
public:
    Standing(const GatewayConfig& config, UtcTime started, const Notes& notes, BatchLog& log, const Ring& ring);

    /// From the start until now, by the time of day as it is now that the peers' clocks have had their say.
    void tick(const wire::TimeSpan& life);

    /// Notes that this disk is the whole of a life that ended at `boot_count`.
    void close(std::uint64_t boot_count);

    /// Takes in what a peer says of its own doubt and of earlier losses.
    void on_offer(Address from, const wire::Offer& offer);
    /// This disk has all that the peer has offered since this start.
    void on_level_with(Address peer);

    [[nodiscard]] const std::optional<wire::TimeSpan>& doubt() const { return doubt_; }
    [[nodiscard]] const std::vector<wire::PossibleLoss>& losses() const { return losses_; }
    [[nodiscard]] bool awaits(Address peer) const { return doubt_ && !level_with_.contains(peer); }
    /// Why this disk may lack rows of that span; empty if it does not.
    [[nodiscard]] std::string gap_in(const wire::TimeSpan& span) const;
    /// Why every disk may lack them; empty if not.
    [[nodiscard]] std::string loss_in(const wire::TimeSpan& span) const;

private:
    void correct_start(UtcTime started);
    void record(const wire::PossibleLoss& loss);

    BatchLog& log_;
    const Ring& ring_;
    StreamId own_;
    UtcTime started_;  ///< The latest that it has ever seemed to be.
    wire::TimeSpan life_;
    Relived relived_;
    /// As far as it knows, this gateway has never run before.
    bool new_;
    std::optional<wire::TimeSpan> doubt_;
    std::optional<wire::PossibleLoss> met_;  ///< The last that this start itself was part of.
    std::set<Address> level_with_;
    std::vector<wire::PossibleLoss> losses_;
};

}  // namespace punctual
