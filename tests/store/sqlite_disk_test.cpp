#include "punctual/store/sqlite_disk.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>
#include <semaphore>

#include "punctual/gateway/stored_format.hpp"
#include "punctual/store/database.hpp"
#include "punctual/store/sqlite_store.hpp"
#include "support/scratch_folder.hpp"

namespace punctual {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

Buffer entry_with(FlowId flow, Serial serial) {
    const Buffer payload{1, 2, 3, 4};
    const Buffer rows = encoded(BatchRow{.flow = flow, .serial = serial, .payload = payload});
    return to_note(wire::Batch{{{}, serial}, {}, rows});
}

std::vector<Serial> serials_in(const std::filesystem::path& folder) {
    std::vector<Serial> serials;
    read_back(folder, [&](FlowId /*flow*/, Serial serial, const Payload& /*payload*/) { serials.push_back(serial); });
    return serials;
}

class SqliteDisk : public ::testing::Test {
protected:
    ScratchFolder scratch;
    std::filesystem::path folder = scratch.path() / "GW-1";
    std::filesystem::path file = folder / "store.sqlite";
    std::filesystem::path log = folder / "store.sqlite-wal";
};

TEST_F(SqliteDisk, EntriesNotesAndTrimsSurviveReopening) {
    {
        DiskWriter writer(folder);
        for (Serial serial = 0; serial < 5; ++serial) ASSERT_FALSE(writer.write({entry_with({}, serial)}));
        ASSERT_FALSE(writer.write({{}, {{"kept", {1}}, {"gone", {2}}}, 1, 3}));
        ASSERT_FALSE(writer.write({{}, {{"kept", {3}}, {"gone", {}}}}));
    }
    const StoreContents contents = DiskWriter(folder).contents();
    EXPECT_EQ(contents.end, 5);
    EXPECT_EQ(contents.notes, (Notes{{"kept", {3}}}));
    EXPECT_THAT(serials_in(folder), ElementsAre(0, 3, 4));
}

TEST_F(SqliteDisk, PositionsGoOnAfterEverythingIsTrimmed) {
    DiskWriter(folder).write({entry_with({}, 0)});
    DiskWriter(folder).write({{}, {}, 0, 1});
    EXPECT_EQ(DiskWriter(folder).contents().end, 1);
}

TEST_F(SqliteDisk, WhatWasConfirmedSurvivesAKill) {
    std::array<int, 2> confirmations{};
    ASSERT_EQ(::pipe(confirmations.data()), 0);
    const pid_t child = ::fork();
    if (child == 0) {
        ::close(confirmations[0]);
        DiskWriter writer(folder);
        for (Serial serial = 0; !writer.write({entry_with({}, serial)}) && ::write(confirmations[1], "", 1) == 1;)
            ++serial;
        ::_exit(1);
    }
    ::close(confirmations[1]);
    std::size_t confirmed = 0;
    for (char byte = 0; ::read(confirmations[0], &byte, 1) == 1;) {
        if (++confirmed == 50) ::kill(child, SIGKILL);
    }
    ::waitpid(child, nullptr, 0);
    ::close(confirmations[0]);
    ASSERT_GE(confirmed, 50);
    EXPECT_GE(serials_in(folder).size(), confirmed);
    EXPECT_GE(DiskWriter(folder).contents().end, confirmed);
}

TEST_F(SqliteDisk, AWriteWithoutRoomChangesNothingAndTheNextWorks) {
    DiskWriter writer(folder);
    rlimit usual{};
    ::getrlimit(RLIMIT_FSIZE, &usual);
    const rlimit tight{1 << 20, usual.rlim_max};
    const auto handler = std::signal(SIGXFSZ, SIG_IGN);
    ::setrlimit(RLIMIT_FSIZE, &tight);
    const auto error = writer.write({Buffer(8 << 20)});
    ::setrlimit(RLIMIT_FSIZE, &usual);
    std::signal(SIGXFSZ, handler);

    EXPECT_THAT(error.value(), HasSubstr("store.sqlite"));
    EXPECT_FALSE(writer.write({entry_with({}, 7)}));
    const auto entries = DiskReader(folder).read({0, 10});
    ASSERT_EQ(entries.size(), 1);
    EXPECT_EQ(entries[0].position, 0);
}

TEST_F(SqliteDisk, ACopyIsTheDiskAsItWas) {
    DiskWriter writer(folder);
    writer.write({entry_with({}, 1)});
    copy_disk(folder, scratch.path() / "old");
    writer.write({entry_with({}, 2)});
    EXPECT_THAT(serials_in(scratch.path() / "old"), ElementsAre(1));
    EXPECT_EQ(DiskWriter(scratch.path() / "old").contents().end, 1);
}

TEST_F(SqliteDisk, ADamagedStoreIsSetAsideAndKept) {
    create_directories(folder);
    std::ofstream(file) << std::string(5000, 'x');
    DiskWriter writer(folder);
    EXPECT_EQ(file_size(writer.set_aside().value() / "store.sqlite"), 5000);
    EXPECT_EQ(writer.contents().end, 0);
}

TEST_F(SqliteDisk, ASecondGatewayAndAnotherFormatAreRefused) {
    {
        const DiskWriter first(folder);
        EXPECT_THAT([&] { DiskWriter{folder}; }, ThrowsMessage<std::runtime_error>(HasSubstr("in use")));
    }
    sql::Database(file, sql::Database::Access::write).execute("PRAGMA user_version = 99");
    EXPECT_THAT([&] { DiskWriter{folder}; }, ThrowsMessage<std::runtime_error>(HasSubstr("format 99")));
}

TEST_F(SqliteDisk, AZeroedVersionCostsNoRow) {
    DiskWriter(folder).write({entry_with({}, 1)});
    sql::Database(file, sql::Database::Access::write).execute("PRAGMA user_version = 0");
    EXPECT_THAT(serials_in(folder), ElementsAre(1));
    EXPECT_FALSE(DiskWriter(folder).write({entry_with({}, 2)}));
    EXPECT_THAT(serials_in(folder), ElementsAre(1, 2));
}

TEST_F(SqliteDisk, AListingThatWaitsDoesNotMakeTheLogGrow) {
    DiskWriter writer(folder);
    writer.write({entry_with({}, 0)});
    writer.write({entry_with({}, 1)});
    std::size_t listed = 0;
    DiskReader(folder).for_each_entry([&](ByteView /*entry*/) {
        ++listed;
        for (int count = 0; count < 40; ++count) writer.write({Buffer(256 << 10)});
    });
    EXPECT_EQ(listed, 2);
    EXPECT_LE(file_size(log), 5 << 20);
}

TEST_F(SqliteDisk, TheLogGivesBackWhatAnotherProgramsReadMadeItTake) {
    DiskWriter writer(folder);
    writer.write({entry_with({}, 0)});
    sql::Statement(sql::Database(file, sql::Database::Access::read), "SELECT * FROM entries")
        .for_each([&](const sql::Statement& /*row*/) {
            for (int count = 0; count < 40; ++count) writer.write({Buffer(256 << 10)});
        });
    ASSERT_GT(file_size(log), 10 << 20);
    for (Serial serial = 1; serial < 4; ++serial) writer.write({entry_with({}, serial)});
    EXPECT_LE(file_size(log), 5 << 20);
}

TEST_F(SqliteDisk, AClosedStoreKeepsItsLogsOwnBlocksAndNothingInThem) {
    std::optional<DiskWriter> writer(folder);
    writer->write({entry_with({}, 1)});
    copy_disk(folder, scratch.path() / "old");
    writer->write({entry_with({}, 2)});
    const net::Descriptor same = net::open_file(log, O_RDONLY);
    for (int restart = 0; restart < 2; ++restart) writer.emplace(folder);
    writer->write({entry_with({}, 3)});
    writer.reset();
    ASSERT_TRUE(std::filesystem::equivalent(log, "/proc/self/fd/" + std::to_string(same.number())));
    EXPECT_EQ(file_size(log), 5 << 20);
    // A backup is put back beside it.
    copy_file(scratch.path() / "old/store.sqlite", file, std::filesystem::copy_options::overwrite_existing);
    EXPECT_THAT(serials_in(folder), ElementsAre(1));
}

TEST_F(SqliteDisk, ClosingBesideAReaderLosesNothing) {
    std::optional<DiskWriter> writer(folder);
    writer->write({entry_with({}, 1)});
    {
        DiskReader reader(folder);
        EXPECT_EQ(reader.read({0, 1}).size(), 1);
        writer->write({entry_with({}, 2)});
        writer.reset();
    }
    EXPECT_THAT(serials_in(folder), ElementsAre(1, 2));
}

TEST_F(SqliteDisk, TheThreadedStoreDoesNotWaitForTheDiskOfItsWitnessFile) {
    // Opening a pipe hangs until it has a reader.
    const ScratchFolder other_disk;
    const std::filesystem::path witness_file = other_disk.path() / "store.mark";
    ASSERT_EQ(mkfifo(witness_file.c_str(), S_IRWXU), 0);
    std::counting_semaphore<> answers(0);
    SqliteStore store(
        folder, [&](const SqliteStore::Answer& /*answer*/) { answers.release(); }, {}, witness_file);
    for (std::uint8_t count = 1; count <= 3; ++count) {
        store.write({.entry = entry_with({}, count), .witness = {count}});
        EXPECT_TRUE(answers.try_acquire_for(5s));
    }

    const net::Descriptor reader(open(witness_file.c_str(), O_RDONLY | O_NONBLOCK));
    store.close().get();
    std::array<std::uint8_t, 3> written{};
    const ssize_t size = read(reader.number(), written.data(), written.size());
    ASSERT_GT(size, 0);
    EXPECT_EQ(written.at(size - 1), 3);
}

TEST_F(SqliteDisk, TheThreadedStoreAnswersEachCall) {
    struct Host final : StoreHost {
        void on_written(Instant /*now*/, const std::optional<std::string>& error) override { written = !error; }
        void on_read(Instant /*now*/, const std::vector<StoreEntry>& found) override { entries = found; }
        bool written = false;
        std::vector<StoreEntry> entries;
    } host;
    std::array<std::promise<SqliteStore::Answer>, 2> answers;
    std::atomic<std::size_t> count = 0;
    SqliteStore store(folder, [&](SqliteStore::Answer answer) { answers.at(count++).set_value(std::move(answer)); });
    store.write({entry_with({}, 3)});
    answers[0].get_future().get()({}, host);
    EXPECT_TRUE(host.written);
    store.read({0, 1});
    answers[1].get_future().get()({}, host);
    ASSERT_EQ(host.entries.size(), 1);
    EXPECT_EQ(host.entries[0].bytes, entry_with({}, 3));
}

}  // namespace
}  // namespace punctual
