#include "punctual/bridge/repeat_queue.hpp"

#include "punctual/bridge/broker_lag.hpp"

namespace punctual::bridge {

bool RepeatQueue::add(MqttMessage message, net::MachineTime now) {
    const std::string topic = message.topic;
    const bool is_new = waiting_.insert_or_assign(topic, Waiting{std::move(message), now}).second;
    if (is_new) turns_.push_back(topic);
    return is_new;
}

void RepeatQueue::cancel(const std::string& topic) { waiting_.erase(topic); }

std::vector<MqttMessage> RepeatQueue::on_answer(net::MachineTime probed, Duration lag, net::MachineTime now) {
    std::vector<MqttMessage> batch;
    if (probed < last_batch_) return batch;
    if (lag > BrokerLag::most_lag / 2) {
        batch_size_ = std::max<std::size_t>(1, batch_size_ / 2);
    } else {
        if (was_full_ && lag < BrokerLag::most_lag / 5) batch_size_ *= 2;
        for (; !turns_.empty() && batch.size() < batch_size_; turns_.pop_front()) {
            const auto next = waiting_.find(turns_.front());
            if (next == waiting_.end()) continue;
            // As with any message, the broker must have answered since it was made.
            if (next->second.since > probed) break;
            batch.push_back(std::move(next->second.message));
            waiting_.erase(next);
        }
    }
    was_full_ = batch.size() == batch_size_;
    last_batch_ = now;
    return batch;
}

}  // namespace punctual::bridge
