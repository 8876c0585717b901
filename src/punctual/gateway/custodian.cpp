#include "punctual/gateway/custodian.hpp"

namespace punctual {
namespace {

constexpr const char* custody_note = "custody";

}  // namespace

Custodian::Custodian(bool first_start, const Notes& notes, BatchLog& log, const Ring& ring)
    : log_(log), ring_(ring), new_(first_start && notes.empty()) {
    if (!notes.empty()) {
        custody_ = find_note<wire::Custody>(notes, custody_note).value_or(wire::Custody{});
    } else if (!first_start) {
        custody_.whole = false;
        log_.set_note(custody_note, to_note(custody_));
    }
}

bool Custodian::on_earlier_life() {
    if (!std::exchange(new_, false)) return false;
    custody_.whole = false;
    log_.set_note(custody_note, to_note(custody_));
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
    log_.set_note(custody_note, to_note(custody_));
    return true;
}

}  // namespace punctual
