// Hop tags need no nonce. They cover the receiver's life clock instead, so it is that which must never repeat.
#include <algorithm>
#include <map>

#include "punctual/mesh/frame/frame_kind.hpp"
#include "stories/story.hpp"

namespace punctual {
namespace {

class LifeClocks : public Story {
protected:
    static constexpr Duration life = 20s;

    void on_transmit(TrueTime now, RadioPlace place, const Transmission& transmission) override {
        const Frame& frame = transmission.frame;
        if (mesh::kind_of(frame) != mesh::FrameKind::clock) return;
        const ByteView clock = view(frame.body).subspan(1, frame.body.size() - 1 - tag_bytes);
        stated[{place.device, now.time_since_epoch() / life}] = ByteReader(clock).take_uint(clock.size());
    }

    /// The last that each node has stated in each of its lives, in steps of 16 us.
    std::map<std::pair<std::size_t, std::int64_t>, std::uint64_t> stated;
};

TEST_F(LifeClocks, OfNoTwoNodesOrStartsComeWithinADayOfEachOther) {
    using Disk = event::PowerOff::Disk;
    two_gateways();
    repeater(1, 0);
    flow(2, 0, command);
    Duration at{};
    for (const Disk disk : {Disk::kept, Disk::kept, Disk::old, Disk::empty}) {
        at += life;
        happens(at, 1s, event::PowerOff{{0, 1}, disk});
        happens(at, 1s, event::PowerOff{{2, 3}});
    }
    begin(at + life);
    run_until(at + life - 1s);
    ASSERT_GE(stated.size(), 2 * 5) << "two nodes or more are asked in each of the five lives";
    std::vector<std::uint64_t> clocks;
    for (const auto& [whose, clock] : stated) clocks.insert(std::ranges::upper_bound(clocks, clock), clock);
    for (std::size_t i = 1; i < clocks.size(); ++i) EXPECT_GT(clocks[i] - clocks[i - 1], 24h / 16us);
}

}  // namespace
}  // namespace punctual
