#pragma once

#include <deque>
#include <map>
#include <vector>

#include "punctual/bridge/mqtt_message.hpp"
#include "punctual/net/machine_clock.hpp"

namespace punctual::bridge {

/// The repeats that wait for room on the way to the broker: one for each topic, and the topics in turn.
///
/// One batch is on its way at a time. The next is larger if that one delayed the broker's answer little, and smaller if
/// it delayed it much, so a reading never waits long behind repeats however narrow the link is.
class RepeatQueue {
public:
    /// False if the message takes the place of an earlier one of its topic, which is then never sent.
    bool add(MqttMessage message, net::MachineTime now);
    /// For a topic that has changed, so that its old text does not follow the new.
    void cancel(const std::string& topic);
    /// The broker has answered a probe of the time `probed`, later by `lag` than it can. Returns the next batch.
    std::vector<MqttMessage> on_answer(net::MachineTime probed, Duration lag, net::MachineTime now);
    [[nodiscard]] bool empty() const { return waiting_.empty(); }

private:
    struct Waiting {
        MqttMessage message;
        net::MachineTime since;
    };

    std::map<std::string, Waiting> waiting_;  ///< By topic.
    std::deque<std::string> turns_;           ///< Topics. One that has been cancelled is passed over.
    std::size_t batch_size_ = 1;
    bool was_full_ = false;  ///< Whether the last batch had that size.
    net::MachineTime last_batch_ = net::MachineTime::min();
};

}  // namespace punctual::bridge
