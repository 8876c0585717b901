#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>

#include "punctual/plant/plant.hpp"
#include "punctual/record/journal.hpp"
#include "punctual/record/record_folder.hpp"
#include "punctual/record/spool.hpp"
#include "record/row_lines.hpp"
#include "support/scratch_folder.hpp"

namespace punctual {
namespace {

constexpr FlowId flow{300};
constexpr Address gateway{9};
const Directory directory{.devices = {{"GW 1", gateway, Role::gateway}}, .flows = {{"6\" line, east", "", {flow}}}};

/// In the order in which a record's files are read.
void add_one_of_each(RowSink& sink, Duration at) {
    const Payload payload(max_payload_bytes, 0xa5);
    for (const Stage stage : {Stage::sent, Stage::delivered, Stage::confirmed}) {
        sink.add(MessageRow{stage, flow, TrueTime{at}, view(payload)});
    }
    sink.add(StatusRow{flow, TrueTime{at}, "degraded", "a \"weak\",\nweak link", "weak_link", gateway});
    sink.add(PathRow{flow, TrueTime{at}, 5ms, std::nullopt, 3, std::nullopt, -2});
    sink.add(StoredRow{gateway, flow, view(payload)});
}

TEST(Journal, KeepsEveryRowOfProcessesThatWereKilled) {
    const ScratchFolder folder;
    RowLines expected;
    for (int start = 0; start < 12; ++start) {
        add_one_of_each(expected, start * 24h - 1s);
        const pid_t child = fork();
        if (child == 0) {
            Journal journal(folder.path(), "sensor");
            add_one_of_each(journal, start * 24h - 1s);
            raise(SIGKILL);
        }
        int status = 0;
        waitpid(child, &status, 0);
        ASSERT_EQ(WTERMSIG(status), SIGKILL);
    }
    RowLines found;
    replay_journals(folder.path(), found);
    EXPECT_EQ(found.lines, expected.lines);
}

TEST(Journal, ATornRowCostsOnlyItself) {
    const ScratchFolder folder;
    RowLines expected;
    add_one_of_each(expected, 1s);
    Journal journal(folder.path(), "sensor");
    add_one_of_each(journal, 1s);
    const auto file = std::filesystem::directory_iterator(folder.path())->path();
    for (auto size = std::filesystem::file_size(file); size-- > 0;) {
        std::filesystem::resize_file(file, size);
        RowLines found;
        replay_journals(folder.path(), found);
        ASSERT_LT(found.lines.size(), 6U);
        ASSERT_GE(found.lines.size() + 1, expected.lines.size());
        expected.lines.resize(found.lines.size());
        ASSERT_EQ(found.lines, expected.lines);
    }
}

TEST(Spool, ReturnsOneFlowsRowsInOrderAcrossBlocks) {
    Spool spool;
    RowLines expected;
    const std::string longer_than_a_block(10'000, 'x');
    for (RowSink* sink : std::initializer_list<RowSink*>{&spool, &expected}) {
        for (int i = 0; i < 500; ++i) {
            if (i % 100 == 0) sink->add(StatusRow{flow, TrueTime{i * 1s}, "refused", longer_than_a_block});
            add_one_of_each(*sink, i * 1s);
            spool.add(PathRow{FlowId{1}});
        }
    }
    RowLines found;
    spool.replay(flow, found);
    spool.replay(FlowId{999}, found);
    EXPECT_EQ(found.lines, expected.lines);
}

TEST(RecordFolder, ReadsBackWhatWasWrittenAndNothingOfAnEarlierRecord) {
    const ScratchFolder folder;
    for (const Duration at : {1s, 2s}) {
        RecordWriter writer(folder.path(), directory);
        add_one_of_each(writer, at);
        writer.flush();
    }
    RowLines expected;
    add_one_of_each(expected, 2s);
    RowLines found;
    read_record(folder.path(), directory, found);
    EXPECT_EQ(found.lines, expected.lines);
}

TEST(RecordFolder, NeverReplacesAPlantsFlowList) {
    const ScratchFolder folder;
    write_text(folder.path() / "flows.csv", "precious");
    EXPECT_THROW(RecordWriter(folder.path(), directory), BadInput);
    write_text(folder.path() / "plant.toml", "");
    write_text(folder.path() / "sent.csv", "");
    EXPECT_THROW(RecordWriter(folder.path(), directory), BadInput);
    EXPECT_EQ(std::filesystem::file_size(folder.path() / "flows.csv"), 8U);
}

TEST(RecordFolder, NeverReplacesAFileThatNoRecordWrote) {
    for (const char* name : {"links.csv", "gateways.csv", "sent.csv", "summary.json", "terms.json", "stored/GW.csv"}) {
        const ScratchFolder folder;
        std::filesystem::create_directories((folder.path() / name).parent_path());
        write_text(folder.path() / name, "precious");
        EXPECT_THROW(RecordWriter(folder.path(), directory), BadInput) << name;
        EXPECT_EQ(std::filesystem::file_size(folder.path() / name), 8U);
    }
}

}  // namespace
}  // namespace punctual
