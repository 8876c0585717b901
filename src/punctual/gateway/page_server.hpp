#pragma once

#include <map>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/ring.hpp"

namespace punctual {

/// Answers peers that fetch batches, a page at a time. It reads each one's next page while the last is on its way.
class PageServer {
public:
    static constexpr std::size_t most_page_bytes = std::size_t{1} << 20;

    PageServer(BatchLog& log, Ring& ring) : log_(log), ring_(ring) {}

    void on_want(Address from, wire::Want want);
    /// Forgets what it has read for peers that have stopped asking.
    void tick();

private:
    struct Asker {
        std::optional<wire::Want> want;  ///< Until it is answered.
        int idle_ticks = 0;
        bool is_reading = false;
        std::optional<BatchLog::Extent> read;
        Buffer batches;  ///< All of `read`, encoded.
    };

    [[nodiscard]] std::optional<BatchLog::Extent> extent_for(const wire::Want& want) const;
    void serve(Address peer);
    void read(Address peer, const BatchLog::Extent& extent);
    void send_page(Address peer);

    BatchLog& log_;
    Ring& ring_;
    std::map<Address, Asker> askers_;
};

}  // namespace punctual
