#pragma once

#include <map>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/ring.hpp"

namespace punctual {

/// Whether this gateway's checkpoints are whole: it has every one that it has ever confirmed, or a later one.
///
/// A gateway that has run before and finds its disk empty has not. It is whole again once it has the checkpoints of
/// enough whole peers to meet every majority. If all have told theirs and too few were whole, some may be gone for
/// good, and that loss is kept on record.
class Custodian {
public:
    Custodian(bool first_start, const Notes& notes, BatchLog& log, const Ring& ring);

    /// A peer knows of an earlier life under this address, as when a machine is replaced. Returns whether `custody`
    /// has changed.
    bool on_earlier_life();
    /// The peer has sent all its checkpoints, and then this. Returns whether `custody` has changed.
    bool on_told(Address peer, const wire::Custody& theirs, const Directory& directory);
    [[nodiscard]] const wire::Custody& custody() const { return custody_; }

private:
    BatchLog& log_;
    const Ring& ring_;
    bool new_;  ///< As far as it knows, it has never run before.
    wire::Custody custody_;
    std::map<Address, bool> told_;  ///< Whether each was whole.
};

}  // namespace punctual
