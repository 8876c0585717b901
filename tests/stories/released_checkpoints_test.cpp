#include "stories/story.hpp"

namespace punctual {
namespace {

struct Release {
    const char* name;
    std::string_view note;  ///< `checkpoints/0`, in hexadecimal.
};

// Each was written by that release's own controller and gateway code, after 5 promised misses of a sensor and 2 of a
// valve. That release's next controller had budgets of 54 and 14 left, since it charged 41 and 4 in escrow.
constexpr std::array releases{
    Release{"Format3Of904b622",
            "010200e20b11030105b1098507d904ad02012900dd0b05018d8b80808180040b030102dc04040400fd0a02a5e9b014"},
    Release{"Format4Off5a17a5",
            "010200e20b1704010d05b1098507d904ad0201290b000000dd0b050100018d8b80808180041104010402dc04040402000000fd0a02"
            "01004bfac52b"},
    Release{"Format5Ofbb34710",
            "020200e20b2405010d05b1098507d904ad0201290b00e20b00e20b2a000500dd0b05010000000106020100018d8b80808180042005"
            "010502dc0404040200000000ffff0300ffff0300fd0a02010000000106050110867ac2aa"},
};

Buffer from_hex(std::string_view text) {
    Buffer bytes;
    for (; !text.empty(); text.remove_prefix(2))
        bytes.push_back(std::stoi(std::string(text.substr(0, 2)), nullptr, 16));
    return bytes;
}

class ReleasedCheckpoints : public Story, public testing::WithParamInterface<Release> {};

TEST_P(ReleasedCheckpoints, ReachTheNextControllerWhole) {
    two_gateways();
    // Out of reach, so that no news of theirs settles an escrow.
    const FlowId sensor = flow(5, 0, {.period = 1s, .min_period = 50ms, .deadline = 120ms, .q = 0.95});
    const FlowId valve = flow(0, 5, {.direction = Direction::down, .period = 250ms, .deadline = 60ms, .q = 0.99});
    happens(2s, 2s, event::PowerOff{{0, 1}});
    trial.mishaps.push_back({swarm::Mishap::Kind::controller_off, 2s, 3s});
    sim::Simulation& simulation = begin(10s);
    run_until(3s);
    for (const std::size_t gateway : {0, 1}) {
        Notes notes{{"checkpoints/0", from_hex(GetParam().note)}};
        // The first controller has left a checkpoint of the valve.
        for (const auto& [name, note] : simulation.gateway(gateway).disk().contents().notes) {
            if (name.starts_with("checkpoint-journal/")) notes[name] = {};
        }
        simulation.gateway(gateway).disk().write_now({.notes = notes});
    }
    run_until(9s);
    EXPECT_EQ(status(sensor).budget_left, 54);
    EXPECT_EQ(status(valve).budget_left, 14);
}

INSTANTIATE_TEST_SUITE_P(Releases, ReleasedCheckpoints, testing::ValuesIn(releases),
                         [](const auto& each) { return each.param.name; });

}  // namespace
}  // namespace punctual
