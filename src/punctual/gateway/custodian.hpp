#pragma once

#include <map>
#include <optional>
#include <variant>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/config.hpp"
#include "punctual/gateway/ring.hpp"

namespace punctual {

/// Whether this gateway's checkpoints are whole: it has every one that it has ever confirmed, or a later one.
///
/// That takes the word of its own disk, and not a copy's, or the first start of a new plant. Any other is whole once it
/// has the checkpoints of enough whole peers to meet every majority. If all have told theirs and too few were whole,
/// some may be gone for good, and that loss is kept on record.
///
/// When the list gets shorter, majorities of the longer list have to be met too. So each of the others vouches to
/// no controller until it has merged the checkpoints of enough disks for that, its own included.
class Custodian {
public:
    using Word = std::variant<wire::Custody, wire::FirstStart, wire::FormerCustody>;

    Custodian(const GatewayConfig& config, const Directory& directory, const Notes& notes, BatchLog& log,
              const Ring& ring, bool checkpoints_damaged);

    /// A disk with these is that of a gateway that has never run, whatever its boot counter says.
    static Notes notes_of_new_disk();

    /// Follows the ring's. Returns whether the list has got shorter, or has been without this gateway.
    bool set_directory(const Directory& directory);
    /// A peer knows of an earlier life under this address, as when a machine is replaced. Returns whether `custody`
    /// has changed.
    bool on_earlier_life();
    /// The peer has sent all its checkpoints, and then this. Returns whether the others have to be told again.
    bool on_told(Address peer, const Word& theirs, const Directory& directory);
    /// A peer has heard of this life, and will tell the next start so.
    void on_met() { met_ = true; }
    /// Notes that, in the same sync as the peers' boot counts.
    void tick();
    /// What controllers are told.
    [[nodiscard]] wire::Custody custody() const { return {custody_.whole && !has_to_merge(), custody_.loss}; }
    /// What peers are told.
    [[nodiscard]] Word word() const;

private:
    /// How a peer stands, by its last word. A founder is on the plant's first list, and has never run as far as it
    /// knows. A former one is whole by the list before a departure.
    enum class Told : std::uint8_t { whole, lacking, founder, added, former };

    bool follow_own_departures(const Directory& directory);
    bool follow_shorter_lists(const Directory& directory);
    [[nodiscard]] bool has_to_merge() const { return merged_ < departures_; }
    [[nodiscard]] std::size_t count(Told told) const;
    /// Takes the plant for a new one once a majority knows of no earlier life, unless a peer has lost checkpoints.
    void judge_founder();
    void judge_copies(const Directory& directory);
    void save();

    BatchLog& log_;
    const Ring& ring_;
    Address address_;
    std::uint32_t left_ = 0;  ///< How often it knows that it has left the list itself.
    bool new_ = false;        ///< As far as it knows, it has never run before.
    bool met_ = false;
    bool noted_new_ = false;
    std::uint32_t departures_ = 0;  ///< How often a gateway has left the list with none in its place.
    std::uint32_t merged_ = 0;      ///< How many of those times the checkpoints here make up for.
    wire::Custody custody_;
    std::optional<wire::FirstStart> first_start_;
    std::map<Address, Told> told_;
};

}  // namespace punctual
