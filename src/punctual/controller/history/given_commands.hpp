#pragma once

#include <map>

#include "punctual/controller/history.hpp"

namespace punctual::control {

/// The commands that one scan has given out. A controller and a gateway date their rows of a command by their own
/// clocks, so those rows can be any time apart, with nothing in either that points to the other.
class GivenCommands {
public:
    enum class Source : std::uint8_t {
        own_row,      ///< The issuer's row, at its own time.
        distant_row,  ///< The issuer's row, at the time of a row that is far from it.
        stand_in,     ///< A gateway's row or a receipt.
    };

    /// Notes that the command is given out. Returns false if it has been before.
    bool add(const HistoryRow& command, Source source);

private:
    /// A command that was given out before its issuer's row had its turn.
    struct Early {
        HistoryRow command;
        bool is_stand_in = false;
    };
    struct Valve {
        NumberSet serials;
        std::map<Serial, Early> early;
    };

    std::map<FlowId, Valve> valves_;
};

}  // namespace punctual::control
