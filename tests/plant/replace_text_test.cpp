#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>

#include "punctual/plant/plant_copy.hpp"
#include "support/scratch_folder.hpp"

namespace punctual {
namespace {

void replace_without_room(const std::filesystem::path& file) {
    rlimit usual{};
    getrlimit(RLIMIT_FSIZE, &usual);
    const rlimit none{0, usual.rlim_max};
    const auto handler = std::signal(SIGXFSZ, SIG_IGN);
    setrlimit(RLIMIT_FSIZE, &none);
    EXPECT_THROW(replace_text(file, "much more text"), BadInput);
    setrlimit(RLIMIT_FSIZE, &usual);
    std::signal(SIGXFSZ, handler);
}

TEST(ReplaceText, LeavesTheFolderAsItWasWhenThereIsNoRoom) {
    const ScratchFolder scratch;
    const auto file = scratch.path() / "headroom.toml";
    replace_without_room(file);
    EXPECT_TRUE(std::filesystem::is_empty(scratch.path()));
    replace_text(file, "old");
    replace_without_room(file);
    EXPECT_EQ(std::filesystem::file_size(file), 3);
}

}  // namespace
}  // namespace punctual
