#include "punctual/gateway/audit_archive.hpp"

#include <fmt/core.h>

#include "punctual/wire/audit_rows.hpp"

namespace punctual {
namespace {

constexpr std::string_view archive_prefix = "audit/";

/// What an audit row has besides its flow and kind.
struct ArchivedRow {
    Serial serial = 0;
    UtcTime at;
    std::uint8_t event = 0;
    std::string text;
    static auto fields(auto& self) { return std::tie(self.serial, self.at, self.event, self.text); }
};

std::pair<Serial, std::uint32_t> key_of_deed(const wire::HistoryRow& row) {
    const wire::AuditEntry entry = wire::audit_entry(row);
    return {row.serial, checksum(encoded(fmt::format("{}\t{}\t{}", row.code, entry.who, entry.detail)))};
}

std::uint64_t digest_of(const std::pair<Serial, std::uint32_t>& key) { return key.first ^ key.second; }

std::string archive_note(const std::pair<Serial, std::uint32_t>& key) {
    return fmt::format("{}{:016x}{:08x}", archive_prefix, key.first, key.second);
}

}  // namespace

AuditArchive::AuditArchive(Notes& found, Notes& changes) : changes_(changes) {
    for (auto note = found.lower_bound(std::string(archive_prefix));
         note != found.end() && note->first.starts_with(archive_prefix); note = found.erase(note)) {
        std::optional<ArchivedRow> kept = from_note<ArchivedRow>(note->second);
        if (!kept) {
            changes_[note->first] = {};
            continue;
        }
        const wire::HistoryRow row{.flow = wire::audit_flow,
                                   .kind = wire::RowKind::audit,
                                   .serial = kept->serial,
                                   .at = kept->at,
                                   .code = kept->event,
                                   .text = std::move(kept->text)};
        keep(key_of_deed(row), row);
    }
}

void AuditArchive::add(const wire::HistoryRow& row) {
    const Key key = key_of_deed(row);
    if (keep(key, row)) changes_[archive_note(key)] = to_note(ArchivedRow{row.serial, row.at, row.code, row.text});
}

bool AuditArchive::keep(const Key& key, wire::HistoryRow row) {
    if (rows_.contains(key)) return false;
    auto& of_event = by_event_[row.code];
    of_event.emplace(row.at, key);
    rows_.emplace(key, std::move(row));
    digest_ += digest_of(key);
    if (of_event.size() > most_of_an_event) {
        const Key oldest = of_event.extract(of_event.begin()).value().second;
        rows_.erase(oldest);
        digest_ -= digest_of(oldest);
        changes_[archive_note(oldest)] = {};
    }
    return rows_.contains(key);
}

std::vector<wire::HistoryRow> AuditArchive::find(const wire::TimeSpan& span, Serial from, std::size_t serials) const {
    std::vector<wire::HistoryRow> found;
    for (auto each = rows_.lower_bound({from, 0}); each != rows_.end(); ++each) {
        const wire::HistoryRow& row = each->second;
        if (!span.overlaps({row.at, row.at})) continue;
        if ((found.empty() || found.back().serial != row.serial) && serials-- == 0) break;
        found.push_back(row);
    }
    return found;
}

}  // namespace punctual
