#include "punctual/mesh/ends/roll_call.hpp"

#include <algorithm>
#include <tuple>

namespace punctual::mesh {
namespace {

/// A gateway finds the key by the flow that signs, so one that a controller has spoken of goes first. Grants come back
/// only in answer to a flow's own messages, so the rest is by need of one, and then by turns.
/// But an extra heartbeat has the rank of the flow that signs, which must be the best.
auto place_in_line(const RollCall::Answer& answer, bool extra) {
    const bool vouched_for = answer.grant.state != FlowState::pending && answer.grant.state != FlowState::closed;
    return std::tuple(!vouched_for, extra ? answer.reporter->extra_rank() : 0, !answer.grant.spare,
                      answer.reporter->sent_at());
}

}  // namespace

void RollCall::send(Instant now) {
    const bool extra = std::ranges::all_of(
        answers_, [&](const Answer& answer) { return answer.reporter->has_lease_in_hand(now, answer.verdict); });
    std::ranges::stable_sort(answers_, {}, [&](const Answer& answer) { return place_in_line(answer, extra); });
    const std::size_t heartbeats = (answers_.size() + ProofBody::most_siblings) / (ProofBody::most_siblings + 1);
    for (std::size_t first = 0; first < heartbeats; ++first) {
        ProofBody body{.verdict = answers_[first].verdict};
        Haste haste{.extra = extra};
        for (std::size_t place = first + heartbeats; place < answers_.size(); place += heartbeats) {
            const auto& [reporter, next_serial, verdict, grant] = answers_[place];
            body.siblings.push_back({reporter->flow(), next_serial, verdict});
            reporter->on_proof_sent(now, verdict, extra);
            haste = haste | reporter->haste(verdict);
        }
        answers_[first].reporter->send_heartbeat(now, answers_[first].next_serial, body, haste);
    }
}

}  // namespace punctual::mesh
