#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

#include "mesh/fakes.hpp"
#include "mesh/inert_radio.hpp"
#include "punctual/wire/tagged.hpp"

namespace punctual::mesh {
namespace {

/// The first fields of what a gateway's carrier leaves for its next start.
struct PlaceHead {
    std::string format;
    Buffer joining;
    static auto fields(auto& self) { return std::tie(self.format, self.joining); }
};

// Its plan is of no use under another air format, and a gateway that took it up would make no new one.
TEST(ReleasedPlace, IsNotTakenUpByAGatewayThatIsUpgradedWithinSeconds) {
    // As a gateway of 779c9f2a left it, at about this time by its machine's clock.
    const Instant left{4'754'385s};
    PlaceHead head{"planned mesh 1"};
    boost::algorithm::unhex("08d1e8a3f709100c220c08fa8e86f5de940210ff887a2a0808fa9780f6de9402",
                            std::back_inserter(head.joining));

    InertRadio radio;
    Flash flash;
    GatewayLog log;
    Drops drops;
    Root root(left, {{.address = gateway_address}, plant_key}, std::vector<Radio*>(8, &radio), flash, log, drops);
    EXPECT_FALSE(root.resume(left, {.carrier = tagged::encoded(head)}));

    head.format = tagged::decode<PlaceHead>(view(root.place().carrier)).value().format;
    EXPECT_TRUE(root.resume(left, {.carrier = tagged::encoded(head)}));
}

}  // namespace
}  // namespace punctual::mesh
