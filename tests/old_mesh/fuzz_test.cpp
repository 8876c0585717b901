#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "old_mesh/fuzz_input.hpp"
#include "old_mesh/random_packet.hpp"
#include "punctual/mesh/old/frame/ack.hpp"

namespace punctual::mesh::old {
namespace {

std::vector<std::uint8_t> random_input(Random& random) {
    const std::size_t backbone_ack_bytes = encode(Ack{.answer = Answer{}}, 0).size();
    std::vector<std::uint8_t> input{random_byte(random), random_byte(random)};
    for (int piece = 0; piece < 150; ++piece) {
        // Restarts are rare, or no route would last.
        const auto any_step = static_cast<Step>(random.below(number(Step::restart) + (random.chance(0.1) ? 1 : 0)));
        const Step step = random.chance(0.5) ? Step::packet : any_step;
        Frame frame;
        if (step <= Step::raw_frame) {
            encode(random_packet(random, Instant{}), Instant{}, frame);
        } else {
            frame.body.resize(step == Step::answer && random.chance(0.3) ? 5 + backbone_ack_bytes : random.below(9));
        }
        for (std::uint8_t& byte : frame.body) {
            if (step > Step::raw_frame || random.chance(0.005)) byte = random_byte(random);
        }
        input.insert(input.end(),
                     {number(step), static_cast<std::uint8_t>(1 + frame.body.size()), random_byte(random)});
        input.insert(input.end(), frame.body.begin(), frame.body.end());
    }
    return input;
}

TEST(Fuzz, NeighboursThatSayAnythingBringNoDeviceOrGatewayDown) {
    const char* corpus = std::getenv("PUNCTUAL_FUZZ_CORPUS");
    FuzzTally total;
    for (int seed = 0; seed < 300; ++seed) {
        Random random(seed);
        const std::vector<std::uint8_t> input = random_input(random);
        if (corpus != nullptr) {
            std::ofstream file(std::filesystem::path(corpus) / std::to_string(seed), std::ios::binary);
            std::ranges::copy(input, std::ostreambuf_iterator(file));
        }
        FuzzTally tally;
        ASSERT_NO_THROW(tally = feed_fuzz_input(input)) << "seed " << seed;
        total = {total.packets + tally.packets, total.arrivals + tally.arrivals, total.commands + tally.commands};
    }
    // The input gets past the guards, and so tests what is behind them.
    EXPECT_GT(total.packets, 10'000);
    EXPECT_GT(total.arrivals, 300);
    EXPECT_GT(total.commands, 100);
}

}  // namespace
}  // namespace punctual::mesh::old
