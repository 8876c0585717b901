#pragma once

#include <string>
#include <string_view>

#include "punctual/wire/control.hpp"

// The audit trail is rows of history that only gateways write. See journal/roles-and-audit.md.
namespace punctual::wire {

/// History keeps the trail under this number, which no flow is given.
inline constexpr FlowId audit_flow{0xffff};

enum class AuditEvent : std::uint8_t {
    issue,     ///< A client has been given a credential.
    charge,    ///< A controller has taken a valve that no running controller had.
    takeover,  ///< A controller has taken a valve from a running one.
    change,    ///< One line of the difference between two versions of the lists.
    revocation,
    renewal,
    refusal,
    backup,
    restore,
};

std::string_view name(AuditEvent event);

/// None of the texts has a control character.
struct AuditEntry {
    UtcTime at;
    AuditEvent event = AuditEvent::refusal;
    std::string who;      ///< As its certificate names it.
    std::string gateway;  ///< The one that wrote the entry.
    std::string detail;
};

/// Gateways that record one deed give it one `key`, of which the row's serial is a digest. So serials have no order.
HistoryRow audit_row(const AuditEntry& entry, std::string_view key);
AuditEntry audit_entry(const HistoryRow& row);
/// Whether two rows of one serial differ only in their time and their gateway.
bool tell_the_same(const HistoryRow& one, const HistoryRow& other);

}  // namespace punctual::wire
