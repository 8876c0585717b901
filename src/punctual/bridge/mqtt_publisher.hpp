#pragma once

#include <functional>

#include "punctual/bridge/mqtt_link.hpp"
#include "punctual/controller/control_port.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::bridge {

/// Turns a plant's readings and status into MQTT messages. It does no I/O.
///
/// A will covers one topic only, so each flow's retained status is a lease: the broker discards it unless it is
/// renewed. `admitted` is repeated, and never retained, as it would outlive the bridge.
class MqttPublisher final : private ControlListener {
public:
    static constexpr std::chrono::seconds status_life = 4s;
    /// Call `renew` this often. Each call renews a share of the flows, and all of them within half a life.
    static constexpr Duration renewal_gap = 100ms;

    using Publish = std::function<void(const MqttMessage&)>;
    using TimeOfDay = std::function<UtcTime()>;
    /// Why the gateways turn the bridge away. Empty unless they do.
    using TurnedAway = std::function<std::string()>;

    /// Opens every flow on `port`, now and as they are added. The port must stop before this does.
    MqttPublisher(ControlPort& port, std::string prefix, Publish publish, TimeOfDay time_of_day,
                  TurnedAway turned_away);

    void renew();
    /// Ends every lease, for a planned exit.
    void withdraw();
    /// What the broker is to say when the bridge is gone.
    static MqttMessage will(const std::string& prefix);

private:
    struct Tag {
        PayloadFormat format;
        std::string name;  ///< Empty if there is no such flow.
        std::string level;
        std::optional<FlowStatus> status;  ///< The last that was published.
    };

    void on_reading(const Reading& reading) override;
    void on_status(const FlowStatus& status) override;
    void on_failed_safe(const FailSafe& action) override;
    void on_directory(const Directory& directory) override;
    void publish_status(const FlowStatus& status, bool is_change);
    [[nodiscard]] MqttMessage status_message(const Tag& tag, const FlowStatus& status, Duration validity) const;
    [[nodiscard]] Tag* find(FlowId flow);

    ControlPort& port_;
    std::string prefix_;
    Publish publish_;
    TimeOfDay time_of_day_;
    TurnedAway turned_away_;
    std::vector<Tag> tags_;  ///< By flow number.
    std::size_t turn_ = 0;
};

}  // namespace punctual::bridge
