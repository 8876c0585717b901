#include "punctual/client/unsent_file.hpp"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>

#include "punctual/net/credential_file.hpp"
#include "punctual/net/files.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::client {
namespace {

TEST(UnsentFile, HoldsNoMarkUpForADiskThatHangsAndWritesThemAllOnceItAnswers) {
    const ScratchFolder scratch;
    const auto pem = scratch.path() / "pem";
    net::write_private_file(pem, net::issue(net::make_authority(), {"controller", net::Rights::commander}).pem);
    const Access access{.credential = net::Credential{.file = std::make_shared<net::CredentialFile>(pem)}.current()};
    UnsentFile file(access, true);
    const auto mark = [](const std::string& reason) { return UnsentFile::Rows{{.text = reason}}; };
    file.add(mark("first"), 1min);
    file.finish(mark("first"));
    std::filesystem::path path;
    for (const auto& entry : std::filesystem::directory_iterator(scratch.path())) {
        if (entry.path().extension() == ".unsent") path = entry.path();
    }
    // Opening a pipe hangs until it has a reader.
    ASSERT_TRUE(std::filesystem::remove(path));
    ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);

    const net::MachineTime before = net::machine_now();
    for (const char* reason : {"second", "third", "fourth"}) file.add(mark(reason), 20s);
    ASSERT_LT(net::machine_now() - before, 20s);

    std::fstream pipe(path, std::ios::in | std::ios::out);
    std::string text;
    while (text.find("fourth") == std::string::npos) text += static_cast<char>(pipe.get());
    EXPECT_LT(text.find("second"), text.find("third"));
}

}  // namespace
}  // namespace punctual::client
