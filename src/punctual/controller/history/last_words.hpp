#pragma once

#include <functional>
#include <map>
#include <set>

#include "punctual/controller/history/note_writer.hpp"
#include "punctual/controller/standby/others.hpp"
#include "punctual/controller/status.hpp"

namespace punctual::control {

/// Takes a row's `state`.
bool is_mark(std::uint8_t state);

/// The last status that another controller has written into each flow's history. Rows don't name their controller, so
/// a reader takes the last for the truth. Once its writer no longer speaks for the flow, whoever does must write again.
/// Nor does the mark of a keeper without valves stand against the admission of one that runs a loop.
class LastWords {
public:
    void on_claims(Instant now, const wire::Claims& claims);
    /// Forgets the keepers that are gone, and doubts what they may have written unheard. Returns the last time by which
    /// each, even those, had been heard.
    Instant review_keepers(Instant now, UtcTime date, const Others& others);
    /// How many keepers have gone so far.
    [[nodiscard]] std::uint64_t departures() const { return departures_; }
    /// Whether another controller writes this flow's history.
    [[nodiscard]] bool has_keeper(FlowId flow) const;
    /// Whether a keeper has this flow, and has had the time to write such a mark, but has not.
    [[nodiscard]] bool lacks_mark(Instant now, const FlowStatus& own) const;
    /// `status_of` gives nothing for a flow that this controller does not have open, or leaves to another.
    void review(Instant now, bool is_keeper, const NoteWriter& notes, const std::vector<wire::Claim>& valves,
                const std::function<std::optional<FlowStatus>(FlowId)>& status_of,
                const std::function<void(FlowId, Serial after)>& restate);

private:
    struct Word {
        wire::WrittenStatus row;
        std::uint64_t writer = 0;
        Instant heard;
        bool in_charge = false;  ///< Its writer had the valve.
        bool by_keeper = false;
    };

    struct Keeper {
        Instant heard;
        std::optional<NumberSet> open;
        bool has_valves = false;
        std::uint64_t last_claims = 0;
        NumberSet followed;  ///< The flows of which its last row is known, since no claims have been missed after one.
    };

    void doubt_words_of(std::uint64_t instance, const Keeper& keeper, UtcTime heard);

    std::map<FlowId, Word> words_;
    std::uint64_t departures_ = 0;
    std::map<std::uint64_t, Keeper> keepers_;  ///< Of the writers, those that last said that they go on writing.
};

}  // namespace punctual::control
