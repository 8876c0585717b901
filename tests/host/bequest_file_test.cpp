#include "punctual/host/bequest_file.hpp"

#include <gmock/gmock.h>

#include "punctual/host/boot_counter_file.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::host {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(BequestFile, IsTakenOnlyOnce) {
    const ScratchFolder folder;
    const BequestFile file(folder.path(), Address{4});
    file.leave({1, 2, 3});
    EXPECT_THAT(file.take().bequest, ElementsAre(1, 2, 3));
    EXPECT_THAT(file.take().bequest, IsEmpty());
}

TEST(BequestFile, OfAnotherStartOfTheMachineOrCutShortIsRemovedUnused) {
    const ScratchFolder folder;
    const BequestFile file(folder.path(), Address{4});
    const std::filesystem::path path = folder.path() / "4-stop.note";
    file.leave({1, 2, 3});
    const std::string whole = net::read_file(path);
    std::string of_another_start = whole;
    of_another_start.at(whole.find(machine_start())) = 'x';
    for (const std::string& text : {of_another_start, whole.substr(0, whole.size() - 1)}) {
        net::write_private_file(path, text);
        EXPECT_THAT(file.take().bequest, IsEmpty());
        EXPECT_FALSE(exists(path));
    }
}

}  // namespace
}  // namespace punctual::host
