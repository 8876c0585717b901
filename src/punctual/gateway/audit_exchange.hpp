#pragma once

#include <map>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/ring.hpp"

namespace punctual {

/// Repair copies only what is within retention, and an `AuditArchive` outlives that. So on each new link a gateway
/// fetches its peer's archive, a page at a time, unless the two are the same.
class AuditExchange {
public:
    AuditExchange(BatchLog& log, Ring& ring) : log_(log), ring_(ring) {}

    /// Call it with each of the peer's pongs.
    void on_heard(Instant now, LinkId link, Address peer);
    void on_wanted(Address peer, const wire::ArchiveWanted& wanted);
    void on_page(Instant now, Address peer, const wire::ArchivePage& page);

private:
    struct Fetch {
        LinkId link{};
        Serial from = 0;
        Instant ask_at = Instant::min();
    };

    BatchLog& log_;
    Ring& ring_;
    std::map<Address, Fetch> fetches_;
};

}  // namespace punctual
