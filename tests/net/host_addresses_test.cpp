#include "punctual/net/host_addresses.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <semaphore>

#include "punctual/net/loop.hpp"

namespace punctual::net {
namespace {

/// Answers once for each `answers.release()`, with the number of the question as the port.
struct NameServer {
    std::counting_semaphore<> answers{0};
    std::atomic<std::uint16_t> asked = 0;
};

class Names : public testing::Test {
protected:
    HostAddresses host(const std::string& name) {
        return HostAddresses({name, 7}, [server = server](const Endpoint& /*endpoint*/) {
            const std::uint16_t question = ++server->asked;
            server->answers.acquire();
            return HostAddresses::List{{asio::ip::address_v4::loopback(), question}};
        });
    }

    bool eventually(const std::function<bool()>& done) {
        const Ticker look_again(loop, 1ms, [] {});
        return loop.run_until(done, 30s);
    }

    Loop loop;
    std::shared_ptr<NameServer> server = std::make_shared<NameServer>();
};

TEST_F(Names, ANumberNeedsNoNameServer) {
    HostAddresses number = host("127.0.0.1");
    number.refresh();
    EXPECT_EQ(number.known().at(0).port(), 7);
    EXPECT_EQ(server->asked, 0);
}

TEST_F(Names, ASilentServerGetsOneQuestionAndItsLastAnswerStands) {
    HostAddresses name = host("gateway");
    server->answers.release();
    name.refresh();
    ASSERT_TRUE(eventually([&] { return !name.known().empty(); }));
    for (int i = 0; i < 10; ++i) name.refresh();
    EXPECT_EQ(name.known().at(0).port(), 1);
    server->answers.release();
    EXPECT_TRUE(eventually([&] { return name.known().at(0).port() == 2; }));
    EXPECT_EQ(server->asked, 2);
}

TEST_F(Names, OneThatIsStuckHoldsUpNoOther) {
    HostAddresses stuck = host("gateway");
    stuck.refresh();
    HostAddresses other({"localhost", 7});
    other.refresh();
    EXPECT_TRUE(eventually([&] { return !other.known().empty(); }));
    server->answers.release();
}

}  // namespace
}  // namespace punctual::net
