#pragma once

#include <vector>

#include "punctual/gateway/batch_log.hpp"

namespace punctual {

/// The possible losses whose batches are known: one disk could not read them while another was in doubt or had left.
/// The fault may pass, so each stands only until its batches have been seen on two disks again.
class DamageLosses {
public:
    DamageLosses(std::uint64_t life, const Notes& notes, BatchLog& log);

    [[nodiscard]] static bool is_damaged(const Notes& notes);

    void add(const wire::PossibleLoss& loss, Holdings batches);
    /// Returns true if anything has changed.
    bool on_offer(const wire::Offer& offer);
    /// Makes room. Returns those that can no longer be followed, and so stand for good.
    std::vector<wire::PossibleLoss> take_surplus();

    /// Also those that have been withdrawn, so that no peer brings one back.
    [[nodiscard]] const std::vector<wire::DamageLoss>& all() const { return losses_; }

private:
    void save();

    BatchLog& log_;
    std::uint64_t life_;
    std::uint64_t added_ = 0;
    std::vector<wire::DamageLoss> losses_;
};

}  // namespace punctual
