#include <gtest/gtest.h>

#include "punctual/store/sqlite_disk.hpp"
#include "store/running_log.hpp"
#include "support/scratch_folder.hpp"

namespace punctual {
namespace {

TEST(CopyPages, OfAStoreThatIsWrittenAndTrimmedMeanwhileMakeThatOfTheLastInstant) {
    const ScratchFolder scratch;
    const Retention retention{.bytes = 4 << 20};
    RunningLog running(scratch.path() / "store", 0, retention);
    running.add(8000, 20);
    DiskReader reader(scratch.path() / "store");
    {
        DiskCopy copy(scratch.path() / "copy");
        int pages = 0;
        for (CopyPage page{.next = CopyPage::Place{}}; page.next; ++pages) {
            // At first, the trims overtake the copying.
            running.add(pages == 1 ? 100 : 2);
            page = reader.read_page(*page.next);
            ASSERT_EQ(page.failure, "");
            copy.add(page);
        }
        EXPECT_GT(pages, 10);
    }
    EXPECT_EQ(read_contents(scratch.path() / "copy").notes, read_contents(scratch.path() / "store").notes);

    RunningLog restored(scratch.path() / "copy", running.next, retention);
    restored.scrub();
    EXPECT_TRUE(restored.log.holdings() == running.log.holdings());
    EXPECT_TRUE(restored.log.damaged().empty());
    EXPECT_FALSE(restored.log.flawed());
    for (const BatchLog::Extent& extent : restored.log.overlapping({UtcTime{}, UtcTime::max()})) {
        const StoreRead read{extent.from, extent.to, FlowId{0}};
        EXPECT_EQ(restored.store.read_now(read).size(), reader.read(read).size());
    }
    EXPECT_EQ(restored.add(10), 10);
}

}  // namespace
}  // namespace punctual
