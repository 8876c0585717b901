#pragma once

#include <functional>
#include <map>
#include <set>

#include "punctual/controller/history/note_writer.hpp"
#include "punctual/controller/standby/others.hpp"
#include "punctual/controller/status.hpp"

namespace punctual::control {

/// The last status that another controller has written into each flow's history. Rows don't name their controller, so
/// a reader takes the last for the truth. Once its writer no longer speaks for the flow, whoever does must write again.
class LastWords {
public:
    void on_claims(Instant now, const wire::Claims& claims);
    /// Call it at each beat of a keeper. `status_of` gives nothing for a flow that this controller does not have open.
    void review(Instant now, const Others& others, const NoteWriter& notes, const std::vector<wire::Claim>& valves,
                const std::function<std::optional<FlowStatus>(FlowId)>& status_of,
                const std::function<void(FlowId, Serial after)>& restate);

private:
    struct Word {
        wire::WrittenStatus row;
        std::uint64_t writer = 0;
        Instant heard;
        bool in_charge = false;  ///< Its writer had the valve.
    };

    std::map<FlowId, Word> words_;
    std::set<std::uint64_t> keepers_;  ///< Of the writers, those that last said that they go on writing.
};

}  // namespace punctual::control
