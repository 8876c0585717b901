#include <gmock/gmock.h>

#include "punctual/net/credential_file.hpp"
#include "punctual/net/files.hpp"
#include "punctual/net/tls.hpp"
#include "support/known_issue.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::net {
namespace {

using testing::HasSubstr;

class Renewal : public testing::Test {
protected:
    /// Writes the holder's file.
    Credential give(const Credential& signer, const Identity& holder, Duration life = certificate_life) {
        write_private_file(scratch.path() / holder.name, issue(signer, holder, life).pem);
        return Credential{.file = std::make_shared<CredentialFile>(scratch.path() / holder.name)}.current();
    }

    /// Returns why no message has come through. The link stays.
    std::string call(const Credential& listener, const Credential& caller) {
        failure.clear();
        bool heard = false;
        const auto listening = listen_tls(loop, listener, port.endpoint(), [&](auto link) {
            accepted = std::move(link);
            before_start();
            accepted->start({{}, [this](const std::string& reason) { ended_at_listener = reason; }});
            accepted->send({});
        });
        dialled.reset();
        const auto attempt =
            tls_connector(loop, caller, port.endpoint(), gateway)([&](auto link, const std::string& why) {
                failure = why;
                dialled = std::move(link);
                if (dialled)
                    dialled->start(
                        {[&](ByteView) { heard = true; }, [this](const std::string& reason) { failure = reason; }});
            });
        await([&] { return heard || !failure.empty(); });
        return failure;
    }

    void await(const std::function<bool()>& done) {
        const Ticker look(loop, 10ms, [] {});
        EXPECT_TRUE(loop.run_until(done, 30s));
    }

    ScratchFolder scratch;
    Loop loop;
    PortReservation port;
    Credential first = make_authority();
    Credential second = renew_authority(first);
    Credential second_alone = without_former_authority(second);
    Identity gateway{"GW-1", Rights::gateway};
    Identity reader{"historian", Rights::reader};
    std::unique_ptr<Link> accepted;
    std::unique_ptr<Link> dialled;
    std::string failure;
    std::string ended_at_listener;
    std::function<void()> before_start = [] {};
};

TEST_F(Renewal, AnExpiredCertificateIsRefusedAtEitherEnd) {
    EXPECT_THAT(call(issue(first, gateway), issue(first, reader, -1h)),
                HasSubstr("this end's certificate has expired"));
    EXPECT_THAT(call(issue(first, gateway, -1h), issue(first, reader)), HasSubstr("its certificate has expired"));
}

TEST_F(Renewal, APlantWhoseCertificatesHaveAllExpiredRunsOnAndCanBeRenewed) {
    EXPECT_EQ(call(issue(first, gateway, -1h), issue(first, reader, -1h)), "");
    EXPECT_EQ(call(issue(first, gateway, -1h), issue(first, {"administrator", Rights::authority})), "");
}

TEST_F(Renewal, KnownIssueAnExpiredPartAcceptsACertificateThatExpiredLongBeforeItsOwn) {
    const Credential listener = issue(first, gateway, -1h);
    expect_known_issue(call(listener, issue(first, reader, -std::chrono::days{300})),
                       {.right = HasSubstr("has expired"), .at_worst = ""});
    EXPECT_NE(call(listener, issue(make_authority(), reader, -1h)), "");
}

TEST_F(Renewal, TwoAuthoritiesWorkTogetherUntilTheFirstIsRetired) {
    EXPECT_EQ(call(issue(second, gateway), issue(first, reader)), "");
    EXPECT_EQ(call(issue(first, gateway), issue(second, reader)), "");
    EXPECT_THAT(call(issue(second_alone, gateway), issue(first, reader)), HasSubstr("retired authority"));
    EXPECT_THAT(call(issue(first, gateway), issue(second_alone, reader)), HasSubstr("retired authority"));
    EXPECT_THAT(call(issue(second_alone, gateway), issue(renew_authority(first), reader)), testing::Not(""));
    EXPECT_THAT(call(issue(renew_authority(second_alone), gateway), issue(first, reader)),
                HasSubstr("retired authority"));
}

TEST_F(Renewal, ALinkStaysUpThroughItAndKnowsTheNewCertificate) {
    const Credential listener = give(first, gateway);
    ASSERT_EQ(call(listener, give(first, reader, 24h)), "");
    EXPECT_THAT(listener.file->warning(), HasSubstr("the certificate of historian expires on"));
    give(second_alone, gateway);
    give(second_alone, reader);
    await([&] { return listener.file->warning().empty(); });
    EXPECT_FALSE(loop.run_until([&] { return !failure.empty(); }, 3500ms)) << failure;
    EXPECT_EQ(listener.file->certificates().at(1).authority, 1);
}

TEST_F(Renewal, ALinkEndsIfItsOtherEndKeepsTheRetiredAuthority) {
    ASSERT_EQ(call(give(first, gateway), issue(first, reader)), "");
    give(second_alone, gateway);
    await([&] { return !failure.empty(); });
}

TEST_F(Renewal, AFileNeverBringsBackAnAuthorityThatWasDropped) {
    const Credential listener = give(second_alone, gateway);
    const std::uint64_t serial = facts_of(give(second, gateway)).serial;
    await([&] { return facts_of(listener.current()).serial == serial; });
    EXPECT_THAT(call(listener, issue(first, reader)), HasSubstr("retired authority"));
}

TEST_F(Renewal, AGatewayLearnsOfARetirementFromAGatewayAndEndsItsLinksBeforeAnyMessage) {
    const Credential behind = give(second, gateway);
    ASSERT_EQ(call(behind, give(second_alone, reader)), "");
    ASSERT_EQ(call(behind, issue(first, reader)), "");
    const auto retired_link = std::move(accepted);
    const auto its_other_end = std::move(dialled);

    const ScratchFolder other_machine;
    write_private_file(other_machine.path() / "pem", issue(second_alone, gateway).pem);
    call(Credential{.file = std::make_shared<CredentialFile>(other_machine.path() / "pem")}, behind);
    EXPECT_THAT(ended_at_listener, HasSubstr("retired authority"));
    EXPECT_FALSE(trusts_former_authority(behind.current()));
}

TEST_F(Renewal, AHandshakeThatEndsAfterARetirementCarriesNoMessage) {
    const Credential listener = give(first, gateway);
    before_start = [&] {
        give(second_alone, gateway);
        listener.file->retire_before(1);
    };
    EXPECT_NE(call(listener, issue(first, reader)), "");
}

TEST_F(Renewal, AFileThatIsNoRenewalIsLeftAside) {
    const Credential own = give(second, gateway);
    const std::string whole = issue(second, gateway).pem;
    for (std::size_t size = 0; size + 2 < whole.size(); size += 7)
        EXPECT_THROW(own.file->check({whole.substr(0, size)}), std::runtime_error) << size;
    EXPECT_THROW(own.file->check(issue(first, gateway)), std::runtime_error);
    EXPECT_THROW(own.file->check(issue(second, reader)), std::runtime_error);
    give(renew_authority(make_authority()), gateway);
    await([&] { return !own.file->warning().empty(); });
    EXPECT_THAT(own.file->warning(), HasSubstr("another plant's"));
    EXPECT_EQ(own.current().pem, own.pem);
}

}  // namespace
}  // namespace punctual::net
