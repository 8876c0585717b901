#include "punctual/wire/audit_rows.hpp"

#include <fmt/core.h>

#include <array>
#include <boost/crc.hpp>

namespace punctual::wire {
namespace {

/// Takes off the first of the fields that tabs divide.
std::string take_field(std::string_view& text) {
    std::string field(text.substr(0, text.find('\t')));
    text.remove_prefix(std::min(text.size(), field.size() + 1));
    return field;
}

}  // namespace

std::string_view name(AuditEvent event) {
    constexpr std::array names{"issue",   "charge",  "takeover", "change", "revocation",
                               "renewal", "refusal", "backup",   "restore"};
    return number(event) < names.size() ? names.at(number(event)) : "other";
}

HistoryRow audit_row(const AuditEntry& entry, std::string_view key) {
    boost::crc_optimal<64, 0x42f0e1eba9ea3693> digest;
    digest.process_bytes(key.data(), key.size());
    // Readers ask for a page from the last serial plus one.
    return {.flow = audit_flow,
            .kind = RowKind::audit,
            .serial = digest.checksum() / 2,
            .at = entry.at,
            .code = number(entry.event),
            .text = fmt::format("{}\t{}\t{}", entry.gateway, entry.who, entry.detail)};
}

AuditEntry audit_entry(const HistoryRow& row) {
    std::string_view text = row.text;
    AuditEntry entry{row.at, AuditEvent{row.code}};
    entry.gateway = take_field(text);
    entry.who = take_field(text);
    entry.detail = text;
    return entry;
}

bool tell_the_same(const HistoryRow& one, const HistoryRow& other) {
    const AuditEntry first = audit_entry(one);
    const AuditEntry second = audit_entry(other);
    return std::tie(first.event, first.who, first.detail) == std::tie(second.event, second.who, second.detail);
}

}  // namespace punctual::wire
