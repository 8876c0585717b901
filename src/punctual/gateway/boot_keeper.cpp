#include "punctual/gateway/boot_keeper.hpp"

#include <algorithm>
#include <utility>

namespace punctual {
namespace {

/// A peer that answers may itself have been away. So the others get this long, which is time to dial again.
constexpr Duration patience = 1s;

}  // namespace

BootKeeper::BootKeeper(Instant now, const GatewayConfig& config, const Notes& notes, BatchLog& log, Ring& ring,
                       MeshSide& mesh)
    : ledger_(now, notes, log), ring_(ring), mesh_(mesh), own_{config.address, mesh.boot_count(), config.life} {
    own_.count = ledger_.safe_count(own_).value_or(own_.count);
    ledger_.keep(now, own_);
}

void BootKeeper::on_link_up(Address peer) { ring_.send(peer, ledger_.all()); }

void BootKeeper::on_counts(Instant now, Address peer, const wire::BootCounts& news) {
    for (const wire::BootCount& boot : news.counts) {
        if (boot.node != own_.node) {
            ledger_.keep(now, boot);
            if (boot.node == peer) ring_.send(peer, wire::BootCounts{{ledger_.find(peer).value()}});
        } else if (boot.life == own_.life) {
            if (boot.count >= own_.count) witnesses_.insert(peer);
        } else if (boot.count >= own_.count) {
            own_.count = std::max(boot.count, ledger_.find(own_.node).value().count) + BootLedger::margin;
            witnesses_.clear();
            // Only a peer that was out of reach at the start can say so this late.
            if (on_air_) go_on_air(now);
            claim(now, own_.count);
        }
    }
    patient_until_ = witnesses_.empty() ? never : std::min(patient_until_, now + patience);
    if (!on_air_ && witnesses_.size() >= ring_.others().size()) go_on_air(now);
}

std::optional<BootReport> BootKeeper::on_report(Instant now, Address device, BootReport report, Instant sent_after) {
    const wire::BootCount boot{device, report.count, report.life};
    if (!in_range(boot)) return std::nullopt;
    if (ledger_.keep(now, boot)) unshared_.counts.push_back(boot);
    report.safe_count = ledger_.safe_count(boot);
    // An earlier life's last report may be overtaken by the next life's first.
    if (report.safe_count && sent_after < ledger_.known_at(device)) return std::nullopt;
    if (report.safe_count) {
        gone_back_[device] = ledger_.find(device).value().count;
    } else {
        gone_back_.erase(device);
    }
    return report;
}

bool BootKeeper::is_used(Address device, Serial serial) const {
    const auto found = gone_back_.find(device);
    return found != gone_back_.end() && serial / serial_block <= found->second;
}

void BootKeeper::tick(Instant now) {
    if (!on_air_ && now >= patient_until_) go_on_air(now);
    claim(now, mesh_.boot_count());
    if (!unshared_.counts.empty()) ring_.send_to_all(std::exchange(unshared_, {}));
    ledger_.save_some();
}

void BootKeeper::claim(Instant now, std::uint64_t count) {
    const wire::BootCount boot{own_.node, count, own_.life};
    if (ledger_.keep(now, boot)) ring_.send_to_all(wire::BootCounts{{boot}});
}

void BootKeeper::go_on_air(Instant now) {
    on_air_ = true;
    mesh_.go_on_air(now, own_.count);
}

}  // namespace punctual
