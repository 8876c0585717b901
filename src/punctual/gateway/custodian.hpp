#pragma once

#include <map>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/config.hpp"
#include "punctual/gateway/ring.hpp"

namespace punctual {

inline constexpr const char* checkpoint_notes = "checkpoints/";

/// Whether this gateway's checkpoints are whole: it has every one that it has ever confirmed, or a later one.
///
/// That takes the word of its own disk, and not a copy's, or a gateway that has never run. Any other is whole once it
/// has the checkpoints of enough whole peers to meet every majority. If all have told theirs and too few were whole,
/// some may be gone for good, and that loss is kept on record.
class Custodian {
public:
    Custodian(const GatewayConfig& config, const Notes& notes, BatchLog& log, const Ring& ring);

    /// A disk with these is that of a gateway that has never run, whatever its boot counter says.
    static Notes notes_of_new_disk();

    /// A peer knows of an earlier life under this address, as when a machine is replaced. Returns whether `custody`
    /// has changed.
    bool on_earlier_life();
    /// The peer has sent all its checkpoints, and then this. Returns whether `custody` has changed.
    bool on_told(Address peer, const wire::Custody& theirs, const Directory& directory);
    /// A peer has heard of this life, and will tell the next start so.
    void on_met() { met_ = true; }
    /// Notes that, in the same sync as the peers' boot counts.
    void tick();
    [[nodiscard]] const wire::Custody& custody() const { return custody_; }

private:
    void save();

    BatchLog& log_;
    const Ring& ring_;
    bool new_ = false;  ///< As far as it knows, it has never run before.
    bool met_ = false;
    bool noted_new_ = false;
    wire::Custody custody_;
    std::map<Address, bool> told_;  ///< Whether each was whole.
};

}  // namespace punctual
