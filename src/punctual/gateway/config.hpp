#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "punctual/core/directory.hpp"
#include "punctual/wire/audit_rows.hpp"
#include "punctual/wire/replication.hpp"

namespace punctual {

/// The time of day, which may jump.
class WallClock {
public:
    virtual ~WallClock() = default;
    [[nodiscard]] virtual UtcTime utc(Instant now) const = 0;
};

/// The oldest records go when either limit is passed.
struct Retention {
    Duration age = std::chrono::days{7};
    std::uint64_t bytes = std::uint64_t{16} << 30;
};

struct GatewayConfig {
    Address address{};
    /// A newer version on the disk or at a peer replaces it. The gateways of one process may share it.
    std::shared_ptr<const Directory> directory;
    /// Random, and different at every start: it names what this start writes.
    std::uint64_t life = 0;
    /// Whether this gateway has never run before, so that an empty disk has lost nothing.
    bool first_start = false;
    /// The plant had run before this gateway's folder was made, so a blank store does not found it.
    bool plant_has_run = false;
    /// The operator has said that this is a copy on trial. Nobody is made a witness of its store.
    bool is_drill = false;
    /// Whether its folder can be trusted to name every client that it knew to be revoked.
    wire::Folder folder = wire::Folder::own;
    /// What the boot counter read before this start.
    std::uint64_t boot_count = 0;
    /// The most that any gateway's or controller's clock drifts.
    double clock_ppm = 100;
    Retention retention;
    /// The longest that a reading with time to spare waits for others to share its batch.
    Duration linger = 2ms;
    /// The rate at which copies older than 10 minutes are made again. Newer ones go as fast as they can.
    std::uint64_t old_repair_bytes_per_s = std::uint64_t{8} << 20;
    /// The channels that it has started with. They are the plant's for as long as the lists name none.
    std::vector<std::uint8_t> first_channels;
    /// Gets each entry that this gateway adds to the audit trail, for its log. It must not call the gateway.
    std::function<void(const wire::AuditEntry&)> on_audit;
};

}  // namespace punctual
