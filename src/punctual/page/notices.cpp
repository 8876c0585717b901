#include "punctual/page/notices.hpp"

#include <algorithm>

namespace punctual::page {
namespace {

/// How long into an upset each of its notices may come at the earliest, but for the one that ends it. The first come
/// while the shortest mark still lasts. The rest are spread out so that a long upset has some left.
constexpr std::array<Duration, most_alarms - 1> earliest{1s, 1s, 2s, 5s, 15s, 45s, 2min, 280s, 440s};

}  // namespace

std::set<Notices::Subject> Notices::subjects_of(const Board& board, const std::vector<Alarm>& alarms) {
    std::set<Subject> subjects;
    for (const Alarm& alarm : alarms) {
        if (alarm.spell != nullptr) subjects.emplace(number(alarm.spell->gateway), alarm.spell->state);
        for (const std::size_t flow : alarm.flows) subjects.emplace(number(board.directory().flows[flow].spec.id), "");
    }
    return subjects;
}

std::vector<Alarm> Notices::untold(const Board& board, std::vector<Alarm> alarms) const {
    for (Alarm& alarm : alarms) {
        std::erase_if(alarm.flows, [&](std::size_t flow) {
            return told_.contains({number(board.directory().flows[flow].spec.id), ""});
        });
        if (alarm.spell != nullptr && told_.contains({number(alarm.spell->gateway), alarm.spell->state}))
            alarm.spell = nullptr;
    }
    std::erase_if(alarms, [](const Alarm& alarm) { return alarm.flows.empty() && alarm.spell == nullptr; });
    return alarms;
}

std::vector<Notice> Notices::review(const Board& board, Board::Step step) {
    const Duration now = step * board.step_length();
    const std::vector<Alarm> alarms = alarms_at(board, step);
    const std::set<Subject> present = subjects_of(board, alarms);
    if (!upset_ && present == told_) return {};
    std::vector<Alarm> news = untold(board, alarms);
    const auto allowed = [&] {
        return static_cast<std::size_t>(std::ranges::upper_bound(earliest, now - upset_->began) - earliest.begin()) -
               upset_->notices;
    };
    // A gateway that fails later on is an upset of its own, so it never waits for a turn.
    const bool gateway_failed = std::ranges::any_of(news, [](const Alarm& alarm) { return alarm.spell != nullptr; });
    if (!upset_ || (gateway_failed && upset_->notices > 0 && allowed() == 0)) upset_ = Upset{now, now, 0, told_};
    for (const Subject& subject : present) {
        if (upset_->seen.insert(subject).second) upset_->last_news = now;
    }

    if (now >= upset_->last_news + calm || now >= upset_->began + longest_upset) {
        const std::size_t passed = std::ranges::count_if(
            upset_->seen, [&](const Subject& each) { return !told_.contains(each) && !present.contains(each); });
        upset_.reset();
        if (std::exchange(told_, present) == present && passed == 0) return {};
        return {{alarms.empty() ? Alarm{} : fewer(alarms, 1).front(), true, passed}};
    }
    // That a known fault has cost further flows is not worth a notice, unless it has cost a loop.
    std::erase_if(news, [&](const Alarm& alarm) {
        return alarm.blame && upset_->culprits.contains({alarm.cause, *alarm.blame}) &&
               std::ranges::all_of(alarm.flows,
                                   [&](std::size_t flow) { return board.directory().flows[flow].loop.empty(); });
    });
    if (news.empty() || allowed() == 0) return {};
    told_.merge(subjects_of(board, news));
    std::set<std::string> causes;
    for (const Alarm& alarm : news) {
        causes.insert(alarm.cause);
        if (alarm.blame) upset_->culprits.emplace(alarm.cause, *alarm.blame);
    }
    std::vector<Notice> notices;
    for (Alarm& alarm : fewer(std::move(news), std::min(causes.size(), allowed())))
        notices.push_back({std::move(alarm)});
    upset_->notices += notices.size();
    return notices;
}

}  // namespace punctual::page
