#include "punctual/page/alarms.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "punctual/page/routes.hpp"
#include "punctual/report/cause_titles.hpp"

namespace punctual::page {
namespace {

constexpr std::string_view silence = "device_silent";
constexpr Duration same_incident = 5s;
constexpr Duration silence_shows_after = 3s;  // A mark comes within 2 s, and paths are stated once a second.
constexpr std::size_t most_lone_alarms = 3;

using Key = std::pair<std::string, std::optional<Address>>;

struct Mark {
    std::size_t flow = 0;
    Address device{};
    const report::Change* change = nullptr;
    TrueTime since;  ///< The start of the unbroken run of marks, whose causes may differ.
    TrueTime cause_since;
    Key key;
    std::uint8_t priority = 0;
    bool first_known = false;
};

std::vector<Mark> marks_at(const Board& board, Board::Step step) {
    std::vector<Mark> marks;
    for (std::size_t i = 0; i < board.directory().flows.size(); ++i) {
        const report::Change& now = board.state(i, step);
        if (!now.is_mark()) continue;
        TrueTime since;
        TrueTime cause_since;
        const report::Change* before = nullptr;
        bool first_known = false;
        for (const report::Change& change : board.changes(i)) {
            if (before == nullptr || !before->is_mark()) {
                since = cause_since = change.at;
                first_known = before == nullptr || before->state == report::State::pending;
            }
            if (before != nullptr && before->cause != change.cause) cause_since = change.at;
            before = &change;
            if (&change == &now) break;
        }
        const FlowSpec& spec = board.listing(i, step).entry.spec;
        marks.push_back({i, spec.device, &now, since, cause_since, {now.cause, now.blame}, spec.priority, first_known});
    }
    std::ranges::stable_sort(marks, {}, [](const Mark& mark) { return mark.cause_since; });
    return marks;
}

void blame_silent_relays(const Board& board, std::vector<Mark>& marks) {
    std::map<Address, TrueTime> silent;
    for (const Mark& mark : marks) {
        if (mark.key.first == silence && mark.key.second) silent.try_emplace(*mark.key.second, mark.cause_since);
    }
    if (silent.empty()) return;
    std::map<Board::Step, Routes> earlier_routes;
    const auto follow_way_up = [&](Mark& mark, TrueTime marked) {
        const Board::Step before = std::max(board.first_step(), board.step_of(marked - silence_shows_after));
        const Routes& routes = earlier_routes.try_emplace(before, board, before).first->second;
        for (const Address relay : routes.way_up(mark.device)) {
            const auto fell = silent.find(relay);
            if (fell == silent.end() || std::chrono::abs(fell->second - marked) > same_incident) continue;
            mark.key = {std::string(silence), relay};
        }
    };
    for (Mark& mark : marks) {
        follow_way_up(mark, mark.since);
        // It may have been marked for something else already when the relay died.
        if (mark.cause_since != mark.since) follow_way_up(mark, mark.cause_since);
    }
}

void join_lone_alarms(std::vector<Mark>& marks) {
    std::map<Key, bool> lone;
    for (const Mark& mark : marks) lone.try_emplace(mark.key, true).first->second &= mark.key.second == mark.device;
    std::map<std::string, std::size_t> lone_by_cause;
    for (const auto& [key, is_lone] : lone) lone_by_cause[key.first] += is_lone ? 1 : 0;
    for (Mark& mark : marks) {
        if (lone[mark.key] && lone_by_cause[mark.key.first] > most_lone_alarms) mark.key.second.reset();
    }
}

/// A gateway that still works is also blamed for crowding, which is not its disk's doing. That no gateway has a second
/// disk is an alarm of its own.
bool accounts_for(const Spell& spell, const Mark& mark) {
    const auto& [cause, blame] = mark.key;
    if (blame != spell.gateway || cause == "no_replica" || spell.state == name(GatewayState::needs_renewal))
        return false;
    return spell.state != name(GatewayState::slow_disk) || cause == "slow_disk";
}

/// Takes the marks that they account for.
std::vector<Alarm> gateway_alarms(const Board& board, Board::Step step, std::vector<Mark>& marks) {
    std::vector<Alarm> alarms;
    for (const auto& [gateway, spells] : board.spells()) {
        const Spell* spell = board.spell(gateway, step);
        if (spell == nullptr || !spell->at_fault()) continue;
        Alarm alarm{.cause = "state_" + spell->state,
                    .blame = gateway,
                    .reason = spell->reason,
                    .since = spell->from,
                    .marked_since = spell->from,
                    .spell = spell,
                    .first_known = spell->first_known};
        const auto own = std::stable_partition(marks.begin(), marks.end(),
                                               [&](const Mark& mark) { return !accounts_for(*spell, mark); });
        for (const Mark& mark : std::span(own, marks.end())) {
            alarm.priority = alarm.flows.empty() ? mark.priority : std::min(alarm.priority, mark.priority);
            alarm.flows.push_back(mark.flow);
        }
        marks.erase(own, marks.end());
        alarms.push_back(std::move(alarm));
    }
    return alarms;
}

void absorb(Alarm& alarm, const Alarm& other) {
    alarm.merged_blames = alarm.all_blamed();
    alarm.blame.reset();
    for (const Address device : other.all_blamed()) {
        if (std::ranges::count(alarm.merged_blames, device) == 0) alarm.merged_blames.push_back(device);
    }
    if (other.marked_since < alarm.marked_since)
        std::tie(alarm.marked_since, alarm.first_known) = std::tie(other.marked_since, other.first_known);
    if (!other.flows.empty())
        alarm.priority = alarm.flows.empty() ? other.priority : std::min(alarm.priority, other.priority);
    alarm.flows.insert(alarm.flows.end(), other.flows.begin(), other.flows.end());
}

/// False if no two have one cause. Gateways keep their own alarms for longest.
bool merge_commonest_cause(std::vector<Alarm>& alarms) {
    std::map<std::string_view, std::size_t> counts;
    for (const Alarm& alarm : alarms) ++counts[alarm.cause];
    if (counts.size() == alarms.size()) return false;
    const auto commonest = std::ranges::max_element(alarms, {}, [&](const Alarm& alarm) {
        return std::tuple(counts[alarm.cause] > 1, alarm.spell == nullptr, counts[alarm.cause]);
    });
    const auto first = std::ranges::find(alarms, commonest->cause, &Alarm::cause);
    const auto alike =
        std::stable_partition(first + 1, alarms.end(), [&](const Alarm& alarm) { return alarm.cause != first->cause; });
    for (const Alarm& other : std::span(alike, alarms.end())) absorb(*first, other);
    alarms.erase(alike, alarms.end());
    return true;
}

}  // namespace

std::vector<Alarm> alarms_at(const Board& board, Board::Step step) {
    std::vector<Mark> marks = marks_at(board, step);
    std::vector<Alarm> alarms = gateway_alarms(board, step, marks);
    blame_silent_relays(board, marks);
    join_lone_alarms(marks);
    std::map<Key, std::size_t> places;
    std::set<Key> explained;
    for (const Mark& mark : marks) {
        const auto [place, added] = places.try_emplace(mark.key, alarms.size());
        if (added)
            alarms.push_back(
                {mark.key.first, mark.key.second, mark.change->reason, mark.cause_since, mark.since, mark.priority});
        Alarm& alarm = alarms[place->second];
        const bool own_cause = mark.change->cause == alarm.cause && (!alarm.blame || mark.change->blame == alarm.blame);
        if (own_cause && explained.insert(mark.key).second) {
            alarm.reason = mark.change->reason;
            alarm.since = mark.cause_since;
        }
        if (mark.since <= alarm.marked_since) alarm.first_known = mark.first_known;
        alarm.marked_since = std::min(alarm.marked_since, mark.since);
        alarm.priority = std::min(alarm.priority, mark.priority);
        alarm.flows.push_back(mark.flow);
    }
    std::ranges::stable_sort(alarms, {}, [](const Alarm& alarm) {
        // Gateways in the order in which they failed, which stays as their flows come and go.
        return std::tuple{alarm.spell != nullptr ? alarm.spell->from : end_of_time, alarm.priority,
                          -std::ssize(alarm.flows)};
    });
    return alarms;
}

std::vector<Alarm> fewer(std::vector<Alarm> alarms, std::size_t most) {
    while (alarms.size() > most && merge_commonest_cause(alarms)) continue;
    if (alarms.size() <= most) return alarms;
    Alarm& last = alarms.at(most - 1);
    std::vector<std::string> causes;
    for (const Alarm& alarm : std::span(alarms).subspan(most - 1))
        causes.push_back(fmt::format("{}: {}", report::cause_title(alarm.cause), alarm.flows.size()));
    for (const Alarm& other : std::span(alarms).subspan(most)) absorb(last, other);
    last.cause = "several";
    last.reason = fmt::to_string(fmt::join(causes, "; "));
    alarms.resize(most);
    return alarms;
}

}  // namespace punctual::page
