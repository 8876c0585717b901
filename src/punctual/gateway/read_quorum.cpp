#include "punctual/gateway/read_quorum.hpp"

#include <algorithm>
#include <utility>

namespace punctual {

void ReadQuorum::poll(Instant now) {
    if (std::exchange(polled_at_, now) != now) ring_.send_to_all(wire::Poll{now});
}

void ReadQuorum::renew(Instant now) {
    if (polled_at_ <= now - lease / 4) poll(now);
}

void ReadQuorum::on_answer(Instant now, Address peer, const wire::PollAnswer& answer) {
    if (answer.poll_sent_at > now) return;
    answers_[peer] = answer;
    unsure_ = unsure_ && answer.unsure;
    has_answered_ = has_answered_ || answer.whole || current_to(now) != Instant::min();
}

wire::PollAnswer ReadQuorum::answer_of(Instant now, Address gateway) const {
    if (gateway == ring_.self()) return {now, whole()};
    const auto found = answers_.find(gateway);
    return found != answers_.end() ? found->second : wire::PollAnswer{Instant::min()};
}

bool ReadQuorum::majority_answered(Instant since) const {
    return ring_.quorum().is_majority([&](Address gateway) { return answer_of(since, gateway).poll_sent_at >= since; });
}

Instant ReadQuorum::current_to(Instant now) const {
    const std::optional<Instant> by_whole_disks = ring_.quorum().reached_by_read_quorum([&](Address gateway) {
        const wire::PollAnswer answer = answer_of(now, gateway);
        return answer.whole ? answer.poll_sent_at : Instant::min();
    });
    if (by_whole_disks && *by_whole_disks != Instant::min()) return *by_whole_disks;
    Instant all_heard = now;
    for (const Address gateway : ring_.quorum().voters())
        all_heard = std::min(all_heard, answer_of(now, gateway).poll_sent_at);
    return all_heard;
}

}  // namespace punctual
