#pragma once

#include "punctual/core/evidence.hpp"

namespace punctual::mesh {

/// Steadies a router's verdicts on one flow. A bound that is over D for a moment is a passing queue.
class Forecast {
public:
    static constexpr Duration time_to_give_up = 900ms;

    /// Takes the router's word as it is now, and returns the verdict to tell.
    Verdict follow(Instant now, Verdict word) {
        if (word == Verdict::fits) {
            unfit_from_ = never;
            if (now >= last_unfit_ + time_to_resume) verdict_ = word;
        } else {
            // A slow flow is assessed seldom, so one bad look counts only from when it was taken.
            unfit_from_ = std::min(unfit_from_, now);
            last_unfit_ = now;
            if (now - unfit_from_ >= time_to_give_up || word == Verdict::shed) verdict_ = word;
        }
        return verdict_;
    }

private:
    static constexpr Duration time_to_resume = 1s;

    Verdict verdict_ = Verdict::fits;
    Instant unfit_from_ = never;
    Instant last_unfit_ = Instant::min();
};

}  // namespace punctual::mesh
