#pragma once

#include <bitset>
#include <vector>

#include "punctual/core/hot_memory.hpp"
#include "punctual/mesh/access/channel_search.hpp"
#include "punctual/mesh/access/shared_radios.hpp"
#include "punctual/mesh/plan/plan.hpp"

namespace punctual::mesh {

/// Keeps a node's windows and incoming appointments in its radios' repeating tables. The host wakes only when an
/// appointment changes its channel, so an idle one sleeps and a late one misses nothing.
class ReceiveSchedule {
public:
    ReceiveSchedule(SharedRadios& radios, const SlotClock& clock) : radios_(radios), clock_(clock) {}

    /// Appointments that the last plan had too keep their channels.
    void set_plan(const NodePlan& plan);
    /// The clock has been corrected.
    void reload();
    /// Closes all windows until the next `run`.
    void stop();

    /// The appointment that an authentic frame came in, if any.
    const IncomingAppointment* on_frame(std::size_t radio, const Reception& reception, std::uint8_t next_channel);
    void run(Instant now);
    [[nodiscard]] Instant next_wakeup() const { return review_at_; }

    void list_hot_memory(HotMemory& hot) const { hot.add_items(incoming_); }

private:
    struct Incoming {
        IncomingAppointment plan;
        AgreedChannel agreed;
        std::uint8_t loaded = 0;  ///< Which of its channels the table has.
        Instant review_at = Instant::min();
    };

    void review(Instant now, Incoming& incoming);
    void load(Instant now, std::size_t radio);

    SharedRadios& radios_;
    const SlotClock& clock_;
    std::vector<Window> windows_;
    std::vector<Incoming> incoming_;
    std::bitset<most_radios> stale_;
    Instant review_at_ = never;
};

}  // namespace punctual::mesh
