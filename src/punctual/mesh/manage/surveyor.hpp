#pragma once

#include <functional>

#include "punctual/core/random.hpp"
#include "punctual/mesh/manage/parcel_contents.hpp"

namespace punctual::mesh {

/// Tells the gateways what a node knows of its links: its survey once, and from then on only what has changed.
class Surveyor {
public:
    /// As `Joining` tells them.
    struct Findings {
        Instant surveyed_at = never;
        Duration report_spread{};
        Instant noise_changed_at = Instant::min();
        Instant losses_changed_at = Instant::min();
        LinkLosses losses;
        bool hears_a_plan = false;
        double caution = 1;
        Instant hearing_mended_at = Instant::min();
        SignalStep signal_step;
    };
    using Measure = std::function<RadioSurvey()>;

    Surveyor(const Hardware& hardware, Random random) : hardware_(hardware), random_(random) {}

    /// The survey is to be sent, once the node has taken it.
    /// `in_small_parts`, it fits planned slots, and so gets through where contention fails.
    void owe_survey(bool in_small_parts = false) {
        owes_survey_ = survey_parts_.empty();
        in_small_parts_ = in_small_parts;
    }
    [[nodiscard]] bool is_sending_survey() const { return owes_survey_ || !survey_parts_.empty(); }
    [[nodiscard]] Instant next_due(const Findings& findings) const;
    std::optional<DeviceReport> poll(Instant now, const Findings& findings, const Measure& measure);

    /// Adds links from `next` on for as long as the report fits. Returns the first that it left out.
    std::size_t fill(DeviceReport& report, const RadioSurvey& survey, std::size_t next, std::size_t parcel_bytes) const;
    /// Call it before each report. They tell of the channels that are in use then.
    void follow(Instant now, const SharedTime& time);

private:
    void split_survey(Instant now, const Findings& findings, const RadioSurvey& survey);
    [[nodiscard]] Instant news_due(const Findings& findings) const;

    Hardware hardware_;
    std::optional<ChannelSet> channels_;  ///< As in `DeviceReport`.
    Random random_;
    bool owes_survey_ = false;
    bool in_small_parts_ = false;
    std::vector<std::pair<Instant, DeviceReport>> survey_parts_;  ///< With the next last.
    Instant told_change_ = Instant::min();                        ///< The latest that news has covered.
    int times_told_ = 0;
    Instant repeat_at_ = never;
};

Surveyor::Findings findings_of(const Joining& joining);

}  // namespace punctual::mesh
