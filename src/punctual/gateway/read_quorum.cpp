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
    has_answered_ = has_answered_ || answer.whole || current_to(now) != Instant::min();
}

bool ReadQuorum::majority_answered(Instant since) const {
    const auto answered = [&](const Ring::Member& member) {
        const auto found = answers_.find(member.address);
        return found != answers_.end() && found->second.poll_sent_at >= since;
    };
    const std::size_t majority = wire::majority_of(ring_.others().size() + 1);
    return std::cmp_greater_equal(1 + std::ranges::count_if(ring_.others(), answered), majority);
}

Instant ReadQuorum::current_to(Instant now) const {
    Instant all_heard = now;
    std::vector<Instant> whole_heard(whole() ? 1 : 0, now);
    for (const Ring::Member& member : ring_.others()) {
        const auto found = answers_.find(member.address);
        const wire::PollAnswer answer = found != answers_.end() ? found->second : wire::PollAnswer{Instant::min()};
        all_heard = std::min(all_heard, answer.poll_sent_at);
        if (answer.whole) whole_heard.push_back(answer.poll_sent_at);
    }
    const std::size_t needed = wire::meets_every_majority(ring_.others().size() + 1);
    if (whole_heard.size() < needed) return all_heard;
    std::ranges::sort(whole_heard, std::greater{});
    return whole_heard[needed - 1];
}

}  // namespace punctual
