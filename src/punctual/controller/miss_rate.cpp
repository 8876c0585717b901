#include "punctual/controller/miss_rate.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "punctual/controller/promise/terms.hpp"

namespace punctual::control {
namespace {

// The promise is 1e-9. The test is made with one more miss than is known, since a miss may be found too late for its
// mark to set it aside.
constexpr double least_chance = 2e-9;
// Page's CUSUM test (Biometrika, 1954), of rate 1 - q against six times that. It takes about 45 messages to find 30%
// loss at q = 0.95. It assumes independence, so only the start of a run counts: bursts are the window's business.
constexpr double worse_by = 6;
constexpr double change_threshold = 12;
// A mark is due within 2 s of a path getting worse, so half the evidence is enough if it has all come in that time.
// That is four misses close together, which at 20 a second and q = 0.95 is what 30% loss usually shows.
constexpr double sudden_threshold = 6;
// A fade or a busy moment is often no longer than this, and a flow that has come through some before needs more
// evidence: two more for each miss in its window that no mark followed.
constexpr Duration passing_trouble = 500ms;
constexpr double most_patience = 16;
// About two misses close together.
constexpr double suspect_threshold = 2.5;
// The start of a run is two misses, or what one lost frame of a fast flow can hold.
constexpr Duration frames_worth = 210ms;
// Shares of a class's allowance. Past the first, a miss marks a flow that is itself over 1 - q; past the second, any.
constexpr double class_warning = 0.8;
constexpr double class_limit = 0.95;
// A valve that is left to miss until then has no budget left for an outage.
constexpr double valves_warning = 0.5;
// Of a window's budget, what one flow may owe the rest of a class that may split. Otherwise a few bad flows would use
// up all that the worst part may miss, and any other would be marked for a single miss.
constexpr double most_owed = 0.075;
constexpr std::size_t max_recent_runs = 128;

/// The binomial chance of exactly these misses, which is below the chance of these or more.
double log_chance(Tally tally, double rate) {
    const auto all = static_cast<double>(tally.messages);
    const auto misses = static_cast<double>(tally.misses);
    int sign = 0;
    const auto log_factorial = [&sign](double n) { return lgamma_r(n + 1, &sign); };
    return log_factorial(all) - log_factorial(misses) - log_factorial(all - misses) + misses * std::log(rate) +
           (all - misses) * std::log1p(-rate);
}

bool over(Tally tally, double rate) {
    return static_cast<double>(tally.misses) > rate * static_cast<double>(tally.messages);
}

}  // namespace

MissRate::~MissRate() { leave(); }

void MissRate::leave() {
    if (alike_ == nullptr) return;
    count(-own_.messages, -own_.misses);
    std::exchange(alike_, nullptr)->members.erase(&own_);
}

void MissRate::join(FlowClass& alike) {
    const Tally own = own_;
    leave();
    alike_ = &alike;
    alike.members.insert(&own_);
    count(own.messages, own.misses);
}

void MissRate::reset(double q) {
    leave();
    forget_runs();
    allowed_ = 1 - q;
    const double worse = std::min(worse_by * allowed_, (1 + allowed_) / 2);
    miss_weight_ = std::log(worse / allowed_);
    on_time_weight_ = std::log((1 - worse) / q);
}

void MissRate::restore(Tally saved) {
    if (saved.misses > own_.misses) count(saved.messages - own_.messages, saved.misses - own_.misses);
}

void MissRate::on_time() {
    count(1, 0);
    run_ = 0;
    change_score_ = std::max(0.0, change_score_ + on_time_weight_);
}

void MissRate::missed(Instant sent, std::int64_t misses, const Circumstances& flow) {
    const std::int64_t come_through = std::min<std::int64_t>(flow.misses_in_window, own_.misses);
    count(misses, misses);
    if (recent_.size() == max_recent_runs) recent_.erase(recent_.begin());
    recent_.push_back({sent, misses});
    if (change_score_ == 0) {
        changing_since_ = sent;
        patience_ = flow.just_hurried ? most_patience : std::min(2 * static_cast<double>(come_through), most_patience);
    }
    const std::int64_t counted_of_run = std::clamp<std::int64_t>(frames_worth / std::max(flow.pace, 1us), 2, 4);
    change_score_ += miss_weight_ * static_cast<double>(std::clamp<std::int64_t>(counted_of_run - run_, 0, misses));
    run_ += misses;
    const Duration lasted = sent - changing_since_;
    const double threshold = (lasted < notice ? sudden_threshold : change_threshold) + patience_;
    too_high_ = too_high_ || (lasted >= passing_trouble && change_score_ > threshold) || class_at_risk() ||
                (over(own_, allowed_) && overpromised_by(1));
}

bool MissRate::overpromised_by(std::int64_t misses) const {
    const Tally worse{own_.messages + misses, own_.misses + misses};
    return over(worse, allowed_) && log_chance(worse, allowed_) < std::log(least_chance);
}

void MissRate::marked(Instant since) {
    for (const Run& run : recent_) {
        if (run.sent >= since) count(-run.count, -run.count);
    }
    forget_runs();
}

void MissRate::forget_runs() {
    recent_.clear();
    change_score_ = 0;
    run_ = 0;
    too_high_ = false;
}

bool MissRate::suspect() const { return change_score_ > suspect_threshold; }

void MissRate::count(std::int64_t messages, std::int64_t misses) {
    alike_->members_over -= over(own_, allowed_) ? 1 : 0;
    for (Tally* tally : {&own_, &alike_->all}) {
        tally->messages += messages;
        tally->misses += misses;
    }
    alike_->members_over += over(own_, allowed_) ? 1 : 0;
}

bool MissRate::class_at_risk() const {
    const double warning = alike_->of_valves ? valves_warning : class_warning;
    const Tally judged{std::max(alike_->all.messages, window_messages), alike_->all.misses};
    return over(judged, allowed_ * (over(own_, allowed_) ? warning : class_limit)) || worst_part_at_risk();
}

/// Whichever flows an alarm takes or leaves, they reach q together if the worst window's worth of them does.
bool MissRate::worst_part_at_risk() const {
    if (!alike_->may_split || alike_->members_over == 0) return false;
    if (static_cast<double>(own_.misses) >
        allowed_ * (static_cast<double>(own_.messages) + most_owed * window_messages))
        return true;
    const auto rate = [](const Tally* tally) {
        return static_cast<double>(tally->misses) / static_cast<double>(tally->messages);
    };
    std::vector<const Tally*> worst;
    std::ranges::copy_if(alike_->members, std::back_inserter(worst), [](const Tally* one) { return one->misses > 0; });
    std::ranges::sort(worst, std::greater{}, rate);
    std::int64_t room = window_messages;
    double misses = 0;
    for (const Tally* tally : worst) {
        const std::int64_t taken = std::min(room, tally->messages);
        misses += rate(tally) * static_cast<double>(taken);
        room -= taken;
        if (room == 0 && rate(tally) > rate(&own_)) return false;
        if (room == 0) break;
    }
    return misses > allowed_ * window_messages;
}

}  // namespace punctual::control
