#include "punctual/net/files.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include "support/scratch_folder.hpp"

namespace punctual::net {
namespace {

TEST(FilesDeathTest, AFolderCanBeMadeInOneThatCannotBeRead) {
    using std::filesystem::perms;
    const ScratchFolder box;
    const auto make_as_a_user = [&] {
        constexpr uid_t nobody = 65534;
        if (geteuid() == 0) std::ignore = setuid(nobody);
        make_private_folder(box.path() / "state" / "gateways");
        _exit(0);
    };
    permissions(box.path(), perms::all & ~(perms::owner_read | perms::group_read | perms::others_read));
    EXPECT_EXIT(make_as_a_user(), testing::ExitedWithCode(0), "");
    permissions(box.path(), perms::owner_all);
}

}  // namespace
}  // namespace punctual::net
