#include "punctual/controller/promise/silence_watch.hpp"

#include <vector>

namespace punctual::control {
namespace {

// Short of a second, so that jitter can't put two messages of a 1 Hz flow in one slice.
constexpr Duration slice = 980ms;
// A slice is measured in true time, so a message at its very end may fall on either side.
constexpr Duration shortest_slice = slice - drift_over(slice);
constexpr Duration longest_slice = slice + drift_over(slice);
// The promise allows 250 ms.
constexpr Duration telling = 220ms;
// So many messages, all lost within 2 s, leave no doubt to allow for.
constexpr std::size_t total_loss = 5;
// Two readings running that are a period apart, to within this, came at their flow's pace.
constexpr Duration in_step = 30ms;

}  // namespace

void SilenceWatch::add_on_time(Between sent, const FlowSpec& spec) {
    if (messages_.empty()) return;
    const Message& before = messages_.back();
    const bool kept_pace =
        before.on_time() && std::chrono::abs(sent.earliest - before.sent.earliest - spec.period) < in_step;
    messages_.push_back({sent, Fate::on_time, kept_pace && !may_burst(spec) && spec.period > longest_slice});
}

void SilenceWatch::confirm(Instant sent) {
    const auto found = std::find_if(messages_.rbegin(), messages_.rend(), [&](const Message& message) {
        return message.sent.earliest == sent && !message.on_time();
    });
    if (found != messages_.rend()) found->fate = Fate::on_time;
}

void SilenceWatch::take_back(Between sent) {
    auto place = std::ranges::find_if(messages_, [&](const Message& message) {
        return message.sent.earliest > sent.earliest || (message.sent.earliest == sent.earliest && message.on_time());
    });
    // It was not kept, unless there was a miss before it.
    if (place != messages_.end() && place->sent.earliest == sent.earliest) place = messages_.erase(place);
    if (place != messages_.end()) place->begins_slice = false;
    messages_.insert(place, {sent});
}

bool SilenceWatch::must_mark(Lookout& lookout, Duration deadline) {
    const Duration allowed = deadline + telling;
    const Duration due = notice + deadline - drift_over(notice + deadline);
    bool cleared = true;
    Message before{.fate = Fate::on_time};
    for (std::size_t first = 0; first < messages_.size();) {
        if (messages_[first].on_time()) {
            cleared = true;
        } else if (!messages_[first].lost_with(before)) {
            // A loss that is plain already need not wait for the messages that are still on their way.
            const std::size_t end = end_of_run(first);
            const bool plain = end == messages_.size() && end - first >= total_loss;
            if (plain && lookout.passed(sent(first).earliest + notice - telling)) return true;
            if (!lookout.passed(sent(first).earliest + due)) return false;
            if (may_begin_total_loss(first)) return true;
            // Until this one's slices are due, a total loss that began after it may be.
            cleared = false;
            if (lookout.passed(sent(first).earliest + notice + allowed)) {
                const std::optional<Instant> third = third_bad_start(first);
                if (third && lookout.passed(*third + allowed)) return true;
                cleared = !third;
            }
        }
        before = messages_[first];
        if (cleared && first == 0) {
            messages_.pop_front();
        } else {
            ++first;
        }
    }
    // The first miss may be one that is not yet known.
    return lookout.passed(accounted_until_ + due);
}

bool SilenceWatch::foresees_mark(Instant next, const FlowSpec& spec) const {
    if (messages_.empty()) return false;
    next = std::max(next, accounted_until_);
    SilenceWatch then = *this;
    then.add_on_time({next, next}, spec);
    Lookout lookout(next + spec.deadline + telling);
    then.account_until(lookout.now());
    return then.must_mark(lookout, spec.deadline);
}

std::size_t SilenceWatch::end_of_run(std::size_t first) const {
    while (first < messages_.size() && !messages_[first].on_time()) ++first;
    return first;
}

bool SilenceWatch::may_begin_total_loss(std::size_t first) const {
    const std::size_t end = end_of_run(first);
    const Instant over = sent(first).earliest + notice - drift_over(notice);
    if (end < messages_.size()) return end - first >= total_loss && sent(end).latest > over;
    // A lost reading may have been sent late, and then its 2 s go on beyond the news.
    const bool may_go_on = end - first > 1 && accounted_until_ < sent(first).latest + notice - drift_over(notice);
    return end - first >= total_loss || accounted_until_ < over || may_go_on;
}

Between SilenceWatch::sent(std::size_t index) const {
    return index < messages_.size() ? messages_[index].sent
                                    : Between{std::max(accounted_until_, messages_.back().sent.earliest), never};
}

void SilenceWatch::each_bad_end(std::size_t first, Instant start, auto&& visit) const {
    if (first == messages_.size()) return visit(first);
    const Instant over = sent(first).latest + longest_slice;
    std::int64_t lead = 0;  // Messages on time, less misses.
    for (std::size_t end = first + 1; end <= messages_.size(); ++end) {
        lead += messages_[end - 1].on_time() ? 1 : -1;
        const Between next = sent(end);
        if (next.latest < start + shortest_slice) continue;
        const bool surely_over = next.earliest >= over || (end < messages_.size() && messages_[end].begins_slice);
        // A slice that may go on beyond the news may hold any number of misses.
        if (lead <= 0 || (end == messages_.size() && !surely_over)) visit(end);
        if (surely_over) break;
    }
}

// Slice by slice. Of all the ways to a slice that begins with one message, the earliest allows what the others do.
std::optional<Instant> SilenceWatch::third_bad_start(std::size_t first) const {
    std::vector<Instant> starts(messages_.size() + 1, never);
    starts[first] = sent(first).earliest;
    Instant earliest = never;
    for (int slices = 0; slices < 3; ++slices) {
        std::vector<Instant> next(starts.size(), never);
        earliest = never;
        for (std::size_t i = first; i < starts.size(); ++i) {
            if (starts[i] == never) continue;
            if (i > first && i < messages_.size() && starts[i - 1] <= starts[i] &&
                messages_[i].lost_with(messages_[i - 1])) {
                continue;
            }
            each_bad_end(i, starts[i], [&](std::size_t end) {
                next[end] = std::min(next[end], std::max(sent(end).earliest, starts[i] + shortest_slice));
                earliest = std::min(earliest, starts[i]);
            });
        }
        if (earliest == never) return std::nullopt;
        starts = std::move(next);
    }
    return earliest;
}

}  // namespace punctual::control
