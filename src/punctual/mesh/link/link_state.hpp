#pragma once

#include <vector>

#include "punctual/core/fading_rate.hpp"
#include "punctual/core/hot_memory.hpp"
#include "punctual/mesh/access/channel_search.hpp"
#include "punctual/mesh/forward/delay_meter.hpp"
#include "punctual/mesh/link/ack_news.hpp"
#include "punctual/mesh/plan/plan.hpp"
#include "punctual/mesh/plan/survey.hpp"

namespace punctual::mesh {

/// So many failed tries in a row mean that a good link is broken. One that usually loses more is given more.
inline constexpr int failures_to_break = 3;

/// What a sender has learnt of one planned link.
class LinkState {
public:
    struct WindowState {
        float success = 1;             ///< In the long run. It starts as planned.
        std::uint8_t clear_bytes = 0;  ///< The longest body that costs no appointment.
        std::uint8_t most_bytes = 0;
    };
    struct AppointmentState {
        Few<float, most_appointment_channels> success;
        ChannelSearch search;
    };

    /// `own` are the sender's appointments. `before` is the same link in the last plan, if that had it.
    LinkState(const Link& link, std::span<const Appointment> own, const Timing& timing, const LinkState* before);

    [[nodiscard]] bool goes_down() const { return plan.use == Link::Use::down; }
    /// That a try succeeds now, given how such tries go in the long run.
    [[nodiscard]] double chance(Instant now, Channel channel, float success) const;
    [[nodiscard]] double window_chance(Instant now, std::size_t window) const {
        return chance(now, plan.windows[window].channel.channel, windows[window].success);
    }
    /// Which of an appointment's channels to use next.
    [[nodiscard]] std::uint8_t best_channel(Instant now, std::size_t appointment, std::uint8_t present) const;

    /// `margin_db` is by how much the acknowledgement was stronger than the weakest that can be heard.
    void on_success(Instant now, Channel channel, float& success, double margin_db);
    void on_failure(Instant now, Channel channel, float& success);
    /// The share of its tries that are answered, over minutes. Only a try that follows a success counts, so fades and
    /// outages hardly do. What it lacks of 1 is loss that no pause or change of channel avoids.
    [[nodiscard]] float usual_success() const { return usual_success_; }
    [[nodiscard]] int failures() const { return failures_; }
    [[nodiscard]] bool is_broken() const { return failures_ >= breaks_at_; }
    /// From its last try before it would break. Its usual loss explains a shorter run of failures, and there a louder
    /// frame would only spoil others.
    [[nodiscard]] bool needs_full_power() const { return failures_ + 1 >= breaks_at_; }
    /// When to find out whether a broken link has mended. The wait grows with each failure.
    [[nodiscard]] Instant retry_at() const { return retry_at_; }
    [[nodiscard]] Instant failing_since() const { return failing_since_; }
    [[nodiscard]] Instant succeeded_at() const { return succeeded_at_; }
    /// Since when it has been broken, or has failed most of its tries. Otherwise `never`.
    [[nodiscard]] Instant bad_since() const { return std::min(is_broken() ? failing_since_ : never, poor_since_); }

    Link plan;
    std::vector<WindowState> windows;
    std::vector<AppointmentState> appointments;

    WayUpNews news;
    Instant news_at = Instant::min();
    Instant long_ack_at = Instant::min();
    int false_acks = 0;  ///< Long acknowledgements in a row whose tags were wrong.

    Instant distrusted_until = Instant::min();  ///< See `News::damaging`.

    Instant may_ask_at = Instant::min();  ///< For the neighbour's clock.
    int unanswered_asks = 0;
    /// It carries readings of the sender's own that have less than a cycle, and so little to lose to doubt of clocks.
    bool needs_close_clock = false;

    bool is_doubted = false;              ///< It is to be tried, although there is nothing to send.
    bool carries_commands = false;        ///< It is the first way of a route.
    bool needs_clock = true;              ///< One that carries only parcels does not.
    Instant busy_until = Instant::min();  ///< The neighbour is passing on the commands that it was last sent.
    FadingRate borrowers{2s};             ///< The commands that no bound fits and no clear window holds.
    FadingRate vital_borrowers{2s};       ///< Those of valves of priority 0 are counted here, and go first.
    DelayMeter meter;                     ///< Of commands, from when they came to the sender.
    /// The same from their first try, if each retry had taken the next window, as it does for one that can't wait.
    DelayMeter hurried;
    UnansweredTries unanswered;  ///< First tries of commands.
    /// Of the commands so far. Lesser ones wait for these, so they have a meter of their own.
    std::uint8_t best_priority = lowest_priority;

    [[nodiscard]] bool is_lesser(std::uint8_t priority) const { return priority > best_priority; }
    DelayMeter& meter_for(std::uint8_t priority);
    /// For the meters of every priority.
    void set_planned_hop(const PlannedHop& hop, Duration step);

    void list_hot_memory(HotMemory& hot) const {
        hot.add(*this);
        hot.add_items(plan.appointments, plan.windows, appointments, windows);
    }

private:
    /// The chance that a recent fade or interferer still spoils the channel.
    [[nodiscard]] float trouble(Instant now, Channel channel) const { return troubles_[channel] * trouble_left(now); }
    [[nodiscard]] float trouble_left(Instant now) const;
    void set_trouble(Instant now, Channel channel, float risk);
    void learn_usual_success(bool answered);

    /// One at most, made when it is first needed. Most links carry one priority, and a relay has 32 of them.
    std::vector<DelayMeter> lesser_meter_;
    ByChannel<float> troubles_{};  ///< As of `troubled_at_`.
    Instant troubled_at_ = never;
    Duration cycle_;
    float usual_success_ = 0.98F;
    std::uint8_t usual_tries_ = 8;  ///< The weight of `usual_success_`.
    std::uint8_t breaks_at_ = failures_to_break;
    std::int16_t failures_ = 0;
    Instant failing_since_ = never;
    Instant succeeded_at_ = Instant::min();
    float success_ = 1;  ///< Of its recent tries.
    Instant poor_since_ = never;
    Instant retry_at_ = never;
};

}  // namespace punctual::mesh
