#include "punctual/gateway/custodian.hpp"

namespace punctual {
namespace {

constexpr const char* custody_note = "custody";

struct Kept {
    wire::Custody custody;
    bool is_new = false;  ///< No peer has met a gateway on this disk.
    static auto fields(auto& self) { return std::tie(self.custody, self.is_new); }
};

/// Releases that kept no note of custody left rows, or notes in their own format.
bool is_of_earlier_release(const Notes& notes, const BatchLog& log) {
    const auto earlier = [](const auto& note) { return open_record(note.second) && note.second[0] < store_version; };
    return log.newest_time() || std::ranges::any_of(notes, earlier);
}

}  // namespace

Custodian::Custodian(bool first_start, const Notes& notes, BatchLog& log, const Ring& ring) : log_(log), ring_(ring) {
    if (const auto kept = find_note<Kept>(notes, custody_note)) {
        custody_ = kept->custody;
        new_ = kept->is_new;
    } else if (notes.contains(custody_note)) {
        custody_.whole = false;
    } else if (!is_of_earlier_release(notes, log)) {
        custody_.whole = new_ = first_start;
    }
    for (const auto& [name, note] : notes) {
        if (!name.starts_with(checkpoint_notes) || open_record(note)) continue;
        custody_.whole = new_ = false;
        log_.set_note(name, {});
    }
    save();
}

Notes Custodian::notes_of_new_disk() { return {{custody_note, to_note(Kept{.is_new = true})}}; }

void Custodian::save() { log_.set_note(custody_note, to_note(Kept{custody_, new_ && !met_})); }

void Custodian::on_met() {
    if (!std::exchange(met_, true) && new_) save();
}

bool Custodian::on_earlier_life() {
    if (!std::exchange(new_, false)) return false;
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
