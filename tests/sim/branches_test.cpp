#include "punctual/sim/branches.hpp"

#include <gmock/gmock.h>

#include <csignal>

#include "punctual/plant/plant.hpp"
#include "punctual/record/scratch_file.hpp"

namespace punctual::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

void ignore(std::size_t /*done*/) {}

TEST(Branches, EachStartsFromThePresentAndLeavesItAlone) {
    ScratchFile file;
    const auto text_at = [&](ScratchFile::Extent extent) {
        const std::vector<std::uint8_t> block = file.read(extent);
        return std::string(block.begin(), block.end());
    };
    const auto past = file.append(std::vector<std::uint8_t>{'p'});
    const auto branch = [&](std::size_t number) {
        const auto own = file.append(std::vector(number + 1, static_cast<std::uint8_t>('0' + number)));
        return text_at(past) + text_at(own);
    };
    std::vector<std::size_t> told;
    EXPECT_THAT(run_branches(3, 2, branch, [&](std::size_t done) { told.push_back(done); }),
                ElementsAre("p0", "p11", "p222"));
    EXPECT_THAT(told, ElementsAre(1, 2, 3));
    EXPECT_EQ(text_at(file.append(std::vector<std::uint8_t>{'q'})), "q");
}

TEST(Branches, OneThatThrowsOrDiesEndsThemAll) {
    const auto throws = [](std::size_t number) -> std::string {
        if (number == 0) pause();
        throw std::logic_error("no luck");
    };
    EXPECT_THAT([&] { run_branches(2, 2, throws, ignore); }, ThrowsMessage<std::runtime_error>(HasSubstr("no luck")));
    const auto dies = [](std::size_t /*number*/) { return std::to_string(raise(SIGKILL)); };
    EXPECT_THAT([&] { run_branches(1, 1, dies, ignore); }, ThrowsMessage<std::runtime_error>(HasSubstr("signal 9")));
}

TEST(Branches, NewsComesInWholeLinesAndBadInputStaysSo) {
    Branches branches;
    std::vector<std::string> news;
    const auto work = [](const Branches::Tell& tell) {
        tell("one");
        tell("two words");
        return "done";
    };
    EXPECT_EQ(branches.result(branches.start(work, [&](const std::string& line) { news.push_back(line); })), "done");
    EXPECT_THAT(news, ElementsAre("one", "two words"));
    const std::size_t bad =
        branches.start([](const Branches::Tell&) -> std::string { throw BadInput("no such trace"); });
    EXPECT_THAT([&] { branches.result(bad); }, ThrowsMessage<BadInput>(HasSubstr("no such trace")));
}

}  // namespace
}  // namespace punctual::sim
