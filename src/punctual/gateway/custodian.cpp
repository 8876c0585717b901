#include "punctual/gateway/custodian.hpp"

namespace punctual {
namespace {

constexpr const char* custody_note = "custody";
/// There until a peer has met a gateway on this disk.
constexpr const char* new_note = "new";

/// Releases that kept no note of custody left rows, or notes in their own format.
bool is_of_earlier_release(const Notes& notes, const BatchLog& log) {
    const auto earlier = [](const auto& note) { return open_record(note.second) && note.second[0] < store_version; };
    return log.newest_time() || std::ranges::any_of(notes, earlier);
}

}  // namespace

Custodian::Custodian(const GatewayConfig& config, const Notes& notes, BatchLog& log, const Ring& ring)
    : log_(log), ring_(ring) {
    if (const auto kept = find_note<wire::Custody>(notes, custody_note)) {
        custody_ = *kept;
        new_ = notes.contains(new_note);
    } else if (notes.contains(custody_note)) {
        custody_.whole = false;
    } else if (!is_of_earlier_release(notes, log)) {
        custody_.whole = new_ = config.first_start;
    }
    // A backup lacks what was confirmed after it was made.
    if (config.folder == wire::Folder::copied) custody_.whole = new_ = false;
    for (const auto& [name, note] : notes) {
        if (!name.starts_with(checkpoint_notes) || open_record(note)) continue;
        custody_.whole = new_ = false;
        log_.set_note(name, {});
    }
    save();
}

Notes Custodian::notes_of_new_disk() { return {{custody_note, to_note(wire::Custody{})}, {new_note, to_note(true)}}; }

void Custodian::save() {
    log_.set_note(custody_note, to_note(custody_));
    noted_new_ = new_ && !met_;
    log_.set_note(new_note, noted_new_ ? to_note(true) : Buffer{});
}

void Custodian::tick() {
    if (noted_new_ && met_) save();
}

bool Custodian::on_earlier_life() {
    if (!std::exchange(new_, false)) return false;
    // Those that have spoken so far did not know of that life, so they may be replacements too.
    for (auto& [peer, whole] : told_) whole = false;
    custody_.whole = false;
    save();
    return true;
}

bool Custodian::on_told(Address peer, const wire::Custody& theirs, const Directory& directory) {
    const wire::Custody before = custody_;
    told_[peer] = theirs.whole;
    custody_.loss = std::max(custody_.loss, theirs.loss);
    std::size_t told = 0;
    std::size_t whole = 0;
    for (const Ring::Member& member : ring_.others()) {
        const auto found = told_.find(member.address);
        told += found != told_.end() ? 1 : 0;
        whole += found != told_.end() && found->second ? 1 : 0;
    }
    if (whole >= wire::meets_every_majority(ring_.others().size() + 1)) custody_.whole = true;
    if (!custody_.whole && told == ring_.others().size()) {
        custody_.whole = true;
        ++custody_.loss.count;
        for (const FlowEntry& flow : directory.flows)
            custody_.loss.flows = std::max<std::uint32_t>(custody_.loss.flows, number(flow.spec.id) + 1U);
    }
    if (custody_ == before) return false;
    save();
    return true;
}

}  // namespace punctual
