#include "punctual/live/gateway/deputy.hpp"

#include <gtest/gtest.h>

#include "punctual/net/local_socket.hpp"
#include "punctual/wire/tagged.hpp"

namespace punctual::live {
namespace {

/// The reports that a deputy gives before the wait ends, if it is stranded from one and all links come with another.
int reports_given(int stranded_from, int linked_from) {
    net::Loop loop;
    auto [near, far] = net::socket_pair();
    Deputy deputy(loop, 0, std::move(near));
    const std::unique_ptr<net::Link> successor = net::local_link(loop, std::move(far));
    int reports = 0;
    successor->start({[&](ByteView /*request*/) {
        DeputyAnswer report;
        if (++reports >= stranded_from) report.stranded_at = Instant();
        successor->send(tagged::encoded(report));
    }});
    EXPECT_TRUE(deputy.serve_until([&] { return reports >= linked_from; }, 60s));
    return reports;
}

TEST(Deputy, ServesUntilTheNewProgramHasItsLinks) { EXPECT_EQ(reports_given(9, 5), 5); }

TEST(Deputy, IsNotLeftToServeWithoutTwoDisks) {
    EXPECT_EQ(reports_given(1, 5), 1);
    EXPECT_EQ(reports_given(3, 5), 3);
}

}  // namespace
}  // namespace punctual::live
