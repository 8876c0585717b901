#pragma once

#include <deque>
#include <map>

#include "punctual/gateway/clients.hpp"

namespace punctual {

/// A controller writes a command's row only once it knows the outcome, and may be killed or cut off before then.
/// So a gateway remembers the commands that it has lately sent on, and stores those of a client that falls silent.
class CarriedCommands {
public:
    void add(Instant now, LinkId client, const FlowSpec& flow, wire::HistoryRow row);
    /// The rows to store now, of one client at a time.
    std::vector<wire::HistoryRow> take_orphans(Instant now, Clients& clients);

private:
    struct Carried {
        Instant forget_at;
        wire::HistoryRow row;
    };

    std::map<LinkId, std::deque<Carried>> by_client_;
};

}  // namespace punctual
