#include "punctual/client/unsent_file.hpp"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>

#include "punctual/net/credential_file.hpp"
#include "punctual/net/files.hpp"
#include "support/known_issue.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::client {
namespace {

class HungUnsentFile : public testing::Test {
protected:
    static Access access_in(const std::filesystem::path& folder) {
        const auto pem = folder / "pem";
        net::write_private_file(pem, net::issue(net::make_authority(), {"controller", net::Rights::commander}).pem);
        return {.credential = net::Credential{.file = std::make_shared<net::CredentialFile>(pem)}.current()};
    }

    static UnsentFile::Rows mark(const std::string& reason) { return {{.text = reason}}; }

    void SetUp() override {
        file.add(mark("first"), 1min);
        file.finish(mark("first"));
        for (const auto& entry : std::filesystem::directory_iterator(scratch.path())) {
            if (entry.path().extension() == ".unsent") path = entry.path();
        }
        written = net::read_file(path);
        // Opening a pipe hangs until it has a reader.
        ASSERT_TRUE(std::filesystem::remove(path));
        ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
    }

    /// Lets the disk answer, and gives what is then written up to that reason.
    std::string read_up_to(const std::string& reason) {
        pipe.open(path, std::ios::in | std::ios::out);
        std::string text;
        while (text.find(reason) == std::string::npos) text += static_cast<char>(pipe.get());
        return text;
    }

    const ScratchFolder scratch;
    const Access access = access_in(scratch.path());
    std::fstream pipe;
    UnsentFile file{access, true};
    std::filesystem::path path;
    std::string written;  ///< Before the disk hung.
};

TEST_F(HungUnsentFile, HoldsNoMarkUpAndWritesThemAllOnceTheDiskAnswers) {
    const net::MachineTime before = net::machine_now();
    for (const char* reason : {"second", "third", "fourth"}) file.add(mark(reason), 20s);
    ASSERT_LT(net::machine_now() - before, 20s);

    const std::string text = read_up_to("fourth");
    EXPECT_LT(text.find("second"), text.find("third"));
}

TEST_F(HungUnsentFile, KnownIssueLosesTheMarksThatWaitIfItsControllerIsKilled) {
    file.add(mark("second"), 20s);
    read_up_to("second");
    // A kill before that would have left the file as it was.
    ASSERT_TRUE(std::filesystem::remove(path));
    net::write_private_file(path, written);
    expect_known_issue(UnsentFile(access, true).take_over().size(),
                       {.right = testing::Eq(2), .at_worst = testing::Eq(1)});
}

}  // namespace
}  // namespace punctual::client
