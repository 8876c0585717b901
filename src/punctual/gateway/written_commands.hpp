#pragma once

#include <deque>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/ring.hpp"

namespace punctual {

/// How far the last few controllers have said that their commands' rows are written, and the warnings that this gateway
/// has stored about later commands. It withdraws a warning once any gateway knows that those rows are written too.
///
/// The instants are on each controller's own clock, so they hold across gateways' restarts and steps of the time of
/// day. See journal/carried-commands.md.
class WrittenCommands {
public:
    struct Warning {
        std::uint64_t controller = 0;
        /// It stands until the commands from before this are written, or for good.
        std::optional<Instant> needs;
        NumberSet valves;
        wire::TimeSpan span;
        static auto fields(auto& self) { return std::tie(self.controller, self.needs, self.valves, self.span); }
    };

    WrittenCommands(const Notes& notes, BatchLog& log, const Ring& ring);

    /// A controller that is new here is taken only if it `has_valves`.
    void on_word(const wire::WrittenTo& word, bool has_valves);
    /// For `wire::Pong`.
    [[nodiscard]] const std::vector<wire::WrittenTo>& words() const { return words_; }
    /// The furthest that this gateway or a peer knows of.
    [[nodiscard]] std::optional<Instant> written_to(std::uint64_t controller) const;

    /// Gives the rows to store for it.
    std::vector<wire::HistoryRow> warn(Warning warning);
    /// Gives the rows to store for a warning that is no longer true, if there is one.
    std::vector<wire::HistoryRow> withdraw_one(Instant now);
    void save();

private:
    struct Standing {
        Warning warning;
        Instant withdraw_at = never;
    };

    BatchLog& log_;
    const Ring& ring_;
    std::vector<wire::WrittenTo> words_;  ///< The last heard is last.
    std::deque<Standing> warnings_;
};

}  // namespace punctual
