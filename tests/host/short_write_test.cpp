#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>

#include "punctual/host/boot_counter_file.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::host {
namespace {

TEST(BootCounterFileDeathTest, AWriteThatIsCutShortGivesItsOwnReason) {
    const ScratchFolder folder;
    const auto start_with_room_for_three_bytes = [&] {
        const rlimit size{3, 3};
        std::signal(SIGXFSZ, SIG_IGN);
        setrlimit(RLIMIT_FSIZE, &size);
        try {
            const BootCounterFile counter(folder.path() / "1.boot");
        } catch (const std::system_error& error) {
            _exit(error.code().value());
        }
    };
    EXPECT_EXIT(start_with_room_for_three_bytes(), testing::ExitedWithCode(EFBIG), "");
}

}  // namespace
}  // namespace punctual::host
