#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "punctual/core/fading_rate.hpp"
#include "punctual/core/grant.hpp"
#include "punctual/mesh/frame/message.hpp"

namespace punctual::mesh {

/// A source that has had no way to a gateway for this long goes back to the default grant.
inline constexpr Duration grant_life = 150s;
/// A source answers every grant with a report, which goes with its first message after this.
inline constexpr Duration grant_answer_wait = 3s;

/// Decides when a gateway sends a sensor its grant. That is always in answer to a message of the flow, which has just
/// marked the way back. A reading's kind shows whether its sensor takes it for spare, and each report says which grant
/// the sensor holds. A grant is repeated until a report has confirmed it.
class GrantIssuer {
public:
    /// A sensor is told that its flow is spare only once it has sent `tolerated_readings` more in earnest. Telling it,
    /// and later taking that back, costs air too, and most spells are over before a slow flow has used as much.
    /// A gateway is *busy* while it handles over `busy_rate` messages a second. It then sends few grants.
    explicit GrantIssuer(int tolerated_readings = 0, double busy_rate = std::numeric_limits<double>::infinity())
        : tolerated_readings_(tolerated_readings), busy_rate_(busy_rate) {}

    /// The gateway has received a message, or sent a command, which takes its radio as long as several.
    void on_traffic(Instant now, Direction direction);
    void set(const Grant& grant);
    [[nodiscard]] Grant grant(FlowId flow) const;
    /// A report says that its sensor holds this.
    void on_held(Instant now, const Grant& held);
    /// The grant to send, if one is due. `message` came from a sensor.
    std::optional<Grant> on_message(Instant now, const Message& message);
    /// Likewise for a flow that is not in the directory, which must not go on signing its device's heartbeats.
    std::optional<Grant> on_stray(Instant now, FlowId flow);
    /// Likewise for a sensor's or valve's message that fitted no serial. The report that answers has the whole of it.
    std::optional<Grant> on_refused(Instant now, FlowId flow);
    /// The answer to a valve whose fail-safe actions have been stored. Without one, the valve reports them again.
    std::optional<Grant> on_stored(Instant now, FlowId valve, const FailSafeAnswer& answer);

private:
    struct Entry {
        Grant grant;                ///< What the sensor is to hold.
        bool is_spare = false;      ///< As the controller has it.
        int readings_to_spare = 0;  ///< While only the controller has.
        Grant held = grant;         ///< As far as this gateway knows.
        /// Any gateway may have told it so, and nothing has shown otherwise.
        bool may_be_spare = false;
        std::uint8_t repeats = 0;
        Instant sent_at = Instant::min();
        Instant doubted_from = never;  ///< When to send it for want of a report.
        bool sent = false;             ///< Since it last changed.
        std::uint8_t asks = 0;         ///< For a report, since the last one came.
        Instant may_ask_at = Instant::min();
    };

    Entry& entry(FlowId flow);
    static void change(Entry& flow, const Grant& grant);
    static void stop_tolerating(Entry& flow);
    /// Whether there is air for one more grant that changes nothing on the air. If so, that is taken.
    bool take_turn(Instant now);
    /// Likewise for one that only tells a state.
    bool take_turn_for_state(Instant now);
    /// Likewise for one that makes a flow spare. One that takes that back never waits.
    bool take_turn_to_spare(Instant now);
    [[nodiscard]] bool is_busy(Instant now) const { return traffic_.at(now) * 1000 > busy_rate_; }

    int tolerated_readings_;
    double busy_rate_;
    FadingRate traffic_{1s};
    Instant sheds_until_ = Instant::min();  ///< Some way to this gateway has no room.
    Instant busy_paid_until_ = Instant::min();
    std::vector<Entry> entries_;  ///< By flow number.
    Instant paid_until_ = Instant::min();
    Instant stray_at_ = Instant::min();
    Instant stored_at_ = Instant::min();  ///< Of the last answer to a valve.
};

}  // namespace punctual::mesh
