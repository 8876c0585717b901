#include "punctual/gateway/audit_exchange.hpp"

#include "punctual/wire/audit_rows.hpp"

namespace punctual {
namespace {

/// Each becomes a note, and they go to the disk with readings that must not wait long.
constexpr std::size_t page_serials = 100;
constexpr Duration patience = 2s;

}  // namespace

void AuditExchange::on_heard(Instant now, LinkId link, Address peer) {
    Fetch& fetch = fetches_[peer];
    if (fetch.link != link) fetch = {link};
    if (now < fetch.ask_at) return;
    fetch.ask_at = now + patience;
    ring_.send(peer, wire::ArchiveWanted{fetch.from, log_.audit_archive().digest()});
}

void AuditExchange::on_wanted(Address peer, const wire::ArchiveWanted& wanted) {
    wire::ArchivePage page{wanted.from};
    const AuditArchive& archive = log_.audit_archive();
    if (wanted.digest != archive.digest())
        page.rows = archive.find({UtcTime::min(), UtcTime::max()}, wanted.from, page_serials);
    ring_.send(peer, page);
}

void AuditExchange::on_page(Instant now, Address peer, const wire::ArchivePage& page) {
    const auto fetch = fetches_.find(peer);
    if (fetch == fetches_.end() || fetch->second.from != page.from) return;
    for (const wire::HistoryRow& row : page.rows) {
        if (row.flow == wire::audit_flow && row.kind == wire::RowKind::audit) log_.archive(row);
    }
    const Serial next = page.rows.empty() ? 0 : page.rows.back().serial + 1;
    // The next page is asked for at the next pong.
    fetch->second.ask_at = next > page.from ? now : never;
    fetch->second.from = next;
}

}  // namespace punctual
