#pragma once

#include <set>

#include "punctual/page/alarms.hpp"

namespace punctual::page {

/// What an operator is told. Unless it `ends_upset`, its alarm has only flows that no earlier notice has had.
struct Notice {
    Alarm alarm;
    bool ends_upset = false;  ///< Its alarm is then all that is still wrong, and has no cause if nothing is.
    std::size_t passed = 0;   ///< At an end: the flows that were marked and admitted again between two notices.
};

/// Turns alarms into a stream with at most `most_alarms` notices for an upset.
///
/// An upset begins with a flow that is marked or a gateway at fault. It ends once nothing new has come for `calm`, or
/// after `longest_upset`. News that may not be told yet waits, and is then grouped with what has come since.
class Notices {
public:
    static constexpr Duration calm = 30s;
    static constexpr Duration longest_upset = 10min;

    /// Call it at every step. Only the flows that are not pending or closed on the board count.
    std::vector<Notice> review(const Board& board, Board::Step step);

private:
    /// A flow, or a gateway and its state.
    using Subject = std::pair<std::uint16_t, std::string>;
    struct Upset {
        Duration began{};
        Duration last_news{};
        std::size_t notices = 0;
        std::set<Subject> seen;
        std::set<std::pair<std::string, Address>> culprits;  ///< The causes that have been told, and their devices.
    };

    static std::set<Subject> subjects_of(const Board& board, const std::vector<Alarm>& alarms);
    [[nodiscard]] std::vector<Alarm> untold(const Board& board, std::vector<Alarm> alarms) const;

    std::set<Subject> told_;
    std::optional<Upset> upset_;
};

}  // namespace punctual::page
