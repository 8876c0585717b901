#include "punctual/net/tls.hpp"

#include <gmock/gmock.h>

#include <future>
#include <set>
#include <thread>

#include "punctual/net/link_threads.hpp"

namespace punctual::net {
namespace {

class Tls : public testing::Test {
protected:
    struct Outcome {
        std::optional<Identity> seen_by_listener;
        std::string failure;
    };

    /// Goes on until the listener has let the caller in, or the caller knows that it has not.
    Outcome call(const Credential& listener, const Credential& caller) {
        Outcome outcome;
        std::unique_ptr<Link> link;
        const auto listening = listen_tls(loop, listener, port.endpoint(),
                                          [&](auto accepted) { outcome.seen_by_listener = accepted->peer(); });
        const auto attempt =
            tls_connector(loop, caller, port.endpoint(), gateway)([&](auto made, const std::string& failure) {
                outcome.failure = failure;
                link = std::move(made);
                if (link) link->start({nullptr, [&](const std::string& reason) { outcome.failure = reason; }});
            });
        EXPECT_TRUE(loop.run_until([&] { return !outcome.failure.empty(); }, 30s));
        return outcome;
    }

    Loop loop;
    PortReservation port;
    Credential authority = make_authority();
    Identity gateway{"GW-1", Rights::gateway, Address{7}};
    Identity reader{"Historian é", Rights::reader};
};

TEST_F(Tls, TellsTheListenerWhoCalls) {
    EXPECT_EQ(call(issue(authority, gateway), issue(authority, reader)).seen_by_listener, reader);
}

TEST_F(Tls, TurnsNoneOfAnExpectedCrowdAwayAndServesItOnOtherThreads) {
    constexpr std::size_t crowd = 300;
    LinkThreads threads(1);
    std::vector<std::unique_ptr<Link>> links;
    std::set<std::thread::id> serving;
    const auto listening =
        listen_tls_for_crowd(loop, issue(authority, gateway), port.endpoint(), crowd, [&](const Connection& call) {
            const auto link_on = [&serving, call](Loop& own) {
                serving.insert(std::this_thread::get_id());
                return call.link_on(own);
            };
            Link& echo = *links.emplace_back(threads.adopt({call.peer, link_on}));
            EXPECT_EQ(echo.peer(), reader);
            echo.start({[&echo](ByteView message) { echo.send(message); }, [](const std::string& /*reason*/) {}});
        });
    const Ticker polling(loop, 1ms, [&] { threads.poll(); });
    std::size_t echoes = 0;
    std::size_t failures = 0;
    const auto greet = [&](std::unique_ptr<Link> made, const std::string& /*failure*/) {
        if (!made) return void(++failures);
        made->start({[&](ByteView /*message*/) { ++echoes; }, [&](const std::string& /*reason*/) { ++failures; }});
        links.emplace_back(std::move(made))->send({});
    };
    const Connector connector = tls_connector(loop, issue(authority, reader), port.endpoint(), gateway);
    std::vector<std::unique_ptr<Pending>> attempts;
    while (attempts.size() < crowd) attempts.push_back(connector(greet));
    ASSERT_TRUE(loop.run_until([&] { return echoes + failures == crowd; }, 120s));
    EXPECT_EQ(failures, 0);
    EXPECT_EQ(serving.size(), 1);
    EXPECT_FALSE(serving.contains(std::this_thread::get_id()));
}

TEST_F(Tls, LetsACommanderInAheadOfTheReadersThatCalledBeforeIt) {
    constexpr std::size_t readers = 60;
    std::vector<Rights> admitted;
    const auto listening = listen_tls(loop, issue(authority, gateway), port.endpoint(),
                                      [&](auto accepted) { admitted.push_back(accepted->peer().value().rights); });
    Loop clients;
    const Connector as_reader =
        tls_connector(clients, issue(authority, reader), port.endpoint(), gateway, Handshake::in_turn);
    const Connector as_commander =
        tls_connector(clients, issue(authority, {"dcs", Rights::commander}), port.endpoint(), gateway);
    std::vector<std::unique_ptr<Link>> links;
    const auto keep = [&](std::unique_ptr<Link> made, const std::string& /*failure*/) {
        links.push_back(std::move(made));
    };
    std::vector<std::unique_ptr<Pending>> attempts;
    while (attempts.size() < readers) attempts.push_back(as_reader(keep));
    attempts.push_back(as_commander(keep));

    // As at a restart, all have called before the listener's loop runs.
    clients.run_until([] { return false; }, 200ms);
    const Ticker serve_clients(loop, 1ms, [&] { clients.poll(); });
    ASSERT_TRUE(loop.run_until([&] { return admitted.size() == attempts.size(); }, 30s));
    EXPECT_LT(std::ranges::find(admitted, Rights::commander) - admitted.begin(), readers / 2);
}

TEST(Offloading, LeavesTheLoopFreeAndAnswersOnItsThread) {
    Loop loop;
    std::promise<void> has_run;
    std::optional<std::thread::id> answered_on;
    loop.offload([&] { has_run.get_future().wait(); }, [&] { answered_on = std::this_thread::get_id(); });
    loop.post([&] { has_run.set_value(); });
    ASSERT_TRUE(loop.run_until([&] { return answered_on.has_value(); }, 30s));
    EXPECT_EQ(answered_on, std::this_thread::get_id());
}

TEST_F(Tls, TurnsAwayAnotherPlantsClient) {
    // It trusts this plant, so the refusal is the listener's.
    const auto last_certificate = [](const Credential& credential) {
        return credential.pem.rfind("-----BEGIN CERTIFICATE");
    };
    Credential stranger = issue(make_authority(), reader);
    stranger.pem =
        stranger.pem.substr(0, last_certificate(stranger)) + authority.pem.substr(last_certificate(authority));
    EXPECT_EQ(call(issue(authority, gateway), stranger).seen_by_listener, std::nullopt);
}

TEST_F(Tls, TurnsAwayACredentialThatAClientIssued) {
    const Credential self_promoted = issue(issue(authority, reader), {"me", Rights::commander});
    EXPECT_EQ(call(issue(authority, gateway), self_promoted).seen_by_listener, std::nullopt);
}

TEST_F(Tls, JoinsADrillOnlyToADrill) {
    for (const Identity& holder :
         {reader, Identity{"GW-2", Rights::gateway}, Identity{"devices", Rights::device_host}}) {
        for (const auto& [listens, calls] : {std::pair(true, true), {true, false}, {false, true}}) {
            const Outcome outcome = call({.pem = issue(authority, gateway).pem, .is_drill = listens},
                                         {.pem = issue(authority, holder).pem, .is_drill = calls});
            EXPECT_EQ(outcome.seen_by_listener.has_value(), listens == calls) << holder.name;
            EXPECT_EQ(outcome.failure.find("drill") == std::string::npos, listens == calls) << outcome.failure;
        }
    }
}

TEST_F(Tls, WillNotTalkToAnotherPlantsGateway) {
    EXPECT_THAT(call(issue(make_authority(), gateway), issue(authority, reader)).failure,
                testing::HasSubstr("another plant"));
}

TEST_F(Tls, WillNotTakeAClientForTheGatewayOfItsName) {
    EXPECT_THAT(call(issue(authority, {"GW-1", Rights::commander}), issue(authority, reader)).failure,
                testing::HasSubstr("answered by commander GW-1"));
}

TEST(Endpoint, IsOnLoopbackUnlessAHostIsGiven) {
    EXPECT_EQ(parse_endpoint("9100"), (Endpoint{"127.0.0.1", 9100}));
    EXPECT_EQ(parse_endpoint("[::1]:80"), (Endpoint{"::1", 80}));
    EXPECT_EQ(to_string(Endpoint{"::1", 80}), "[::1]:80");
    for (const char* bad : {"", "host", ":80", "host:", "host:0", "host:65536", "host:80x"}) {
        EXPECT_EQ(parse_endpoint(bad), std::nullopt) << bad;
    }
}

}  // namespace
}  // namespace punctual::net
