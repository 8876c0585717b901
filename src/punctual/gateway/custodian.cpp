#include "punctual/gateway/custodian.hpp"

namespace punctual {
namespace {

constexpr const char* custody_note = "custody";
/// There until a peer has met a gateway on this disk.
constexpr const char* new_note = "new";
constexpr const char* merged_note = "merged";
constexpr const char* left_note = "left";

/// Releases that kept no note of custody left rows, or notes in their own format.
bool is_of_earlier_release(const Notes& notes, const BatchLog& log) {
    const auto earlier = [](const auto& note) { return open_record(note.second) && note.second[0] < store_version; };
    return log.newest_time() || std::ranges::any_of(notes, earlier);
}

}  // namespace

Custodian::Custodian(const GatewayConfig& config, const Directory& directory, const Notes& notes, BatchLog& log,
                     const Ring& ring, bool checkpoints_damaged)
    : log_(log),
      ring_(ring),
      address_(config.address),
      left_(find_note<std::uint32_t>(notes, left_note).value_or(0)),
      merged_(find_note<std::uint32_t>(notes, merged_note).value_or(0)) {
    if (const auto kept = find_note<wire::Custody>(notes, custody_note)) {
        custody_ = *kept;
        new_ = notes.contains(new_note);
    } else if (notes.contains(custody_note)) {
        custody_.whole = false;
    } else if (!is_of_earlier_release(notes, log)) {
        custody_.whole = new_ = config.first_start;
    }
    // A backup lacks what was confirmed after it was made.
    if (config.folder == wire::Folder::copied || checkpoints_damaged) custody_.whole = new_ = false;
    if (new_) {
        // Majorities of the earlier lists may have confirmed checkpoints without this gateway.
        first_start_ = {config.address >= directory.past.named_from.value_or(broadcast) ||
                        std::ranges::count(directory.past.departures, config.address, &Departure::address) > 0};
        custody_.whole = !first_start_->added;
    }
    save();
}

Notes Custodian::notes_of_new_disk() { return {{custody_note, to_note(wire::Custody{})}, {new_note, to_note(true)}}; }

void Custodian::save() {
    log_.set_note(custody_note, to_note(custody_));
    noted_new_ = new_ && !met_;
    log_.set_note(new_note, noted_new_ ? to_note(true) : Buffer{});
    if (merged_ > 0) log_.set_note(merged_note, to_note(merged_));
    if (left_ > 0) log_.set_note(left_note, to_note(left_));
}

Custodian::Word Custodian::word() const {
    if (first_start_) return *first_start_;
    if (custody_.whole && has_to_merge()) return wire::FormerCustody{custody_.loss};
    return custody_;
}

bool Custodian::set_directory(const Directory& directory) {
    const bool has_left = follow_own_departures(directory);
    return follow_shorter_lists(directory) || has_left;
}

bool Custodian::follow_own_departures(const Directory& directory) {
    const auto own = std::ranges::find(directory.past.departures, address_, &Departure::address);
    if (own == directory.past.departures.end() || own->count <= left_) return false;
    left_ = own->count;
    // Majorities have confirmed checkpoints without it.
    if (!first_start_ || !first_start_->added) {
        custody_.whole = new_ = false;
        first_start_.reset();
        if (!told_.empty()) judge_copies(directory);
    }
    save();
    return true;
}

bool Custodian::follow_shorter_lists(const Directory& directory) {
    std::uint32_t departures = 0;
    for (const Departure& gone : directory.past.departures) departures += gone.count - gone.replaced;
    if (departures <= departures_) return false;
    departures_ = departures;
    if (!custody_.whole || first_start_) return true;
    // Checkpoints may have been confirmed since these were sent. They are sent again in answer to the next word.
    std::erase_if(told_, [](const auto& peer) { return peer.second == Told::whole || peer.second == Told::former; });
    judge_copies(directory);
    save();
    return true;
}

void Custodian::tick() {
    if (noted_new_ && met_) save();
}

bool Custodian::on_earlier_life() {
    if (!std::exchange(new_, false)) return false;
    // Those that have spoken so far did not know of that life, so they may be replacements too.
    for (auto& [peer, told] : told_) told = Told::lacking;
    custody_.whole = false;
    first_start_.reset();
    save();
    return true;
}

bool Custodian::on_told(Address peer, const Word& theirs, const Directory& directory) {
    const std::pair before{custody_, merged_};
    const bool was_first = first_start_.has_value();
    Told& told = told_[peer];
    if (const auto* custody = std::get_if<wire::Custody>(&theirs)) {
        told = custody->whole ? Told::whole : Told::lacking;
        custody_.loss = std::max(custody_.loss, custody->loss);
    } else if (const auto* former = std::get_if<wire::FormerCustody>(&theirs)) {
        told = Told::former;
        custody_.loss = std::max(custody_.loss, former->loss);
    } else {
        told = std::get<wire::FirstStart>(theirs).added ? Told::added : Told::founder;
    }
    if (first_start_ && !first_start_->added) judge_founder();
    judge_copies(directory);
    if (std::pair{custody_, merged_} != before) {
        save();
        return true;
    }
    if (first_start_) return false;
    // An added gateway waits for more than a founder's first word, and so does one that has to merge.
    if (was_first) return count(Told::added) > 0 || count(Told::former) > 0 || has_to_merge();
    return told == Told::added || (told == Told::former && custody().whole);
}

std::size_t Custodian::count(Told told) const {
    return std::ranges::count_if(ring_.others(), [&](const Ring::Member& member) {
        const auto found = told_.find(member.address);
        return found != told_.end() && found->second == told;
    });
}

void Custodian::judge_founder() {
    const std::size_t agreed = 1 + count(Told::whole) + count(Told::former) + count(Told::founder) + count(Told::added);
    if (count(Told::lacking) > 0) {
        custody_.whole = new_ = false;
    } else if (agreed < wire::majority_of(ring_.others().size() + 1)) {
        return;
    }
    first_start_.reset();
}

void Custodian::judge_copies(const Directory& directory) {
    const bool merging = custody_.whole;
    if (merging && (first_start_ || !has_to_merge())) return;
    const std::size_t peers = ring_.others().size();
    const std::size_t whole = count(Told::whole) + count(Told::former);
    // Gateways leave one at a time.
    const std::size_t listed = peers + (merging || count(Told::former) > 0 ? 2 : 1);
    // Those that were added with it have confirmed nothing under the earlier lists.
    const bool has_all = (first_start_ || merging) && whole + count(Told::added) == peers;
    if (!has_all && whole + (merging ? 1 : 0) < wire::meets_every_majority(listed)) {
        const std::size_t founders = first_start_ || merging ? 0 : count(Told::founder);
        if (whole + count(Told::lacking) + count(Told::added) + founders < peers) return;
        ++custody_.loss.count;
        for (const FlowEntry& flow : directory.flows)
            custody_.loss.flows = std::max<std::uint32_t>(custody_.loss.flows, number(flow.spec.id) + 1U);
    }
    custody_.whole = true;
    merged_ = std::max(merged_, departures_);
    first_start_.reset();
}

}  // namespace punctual
