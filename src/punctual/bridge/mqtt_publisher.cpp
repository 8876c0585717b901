#include "punctual/bridge/mqtt_publisher.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "punctual/bridge/mqtt_topics.hpp"
#include "punctual/values/json.hpp"
#include "punctual/values/quality.hpp"

namespace punctual::bridge {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t turns = MqttPublisher::status_life / 2 / MqttPublisher::renewal_gap;

std::int64_t unix_ms(UtcTime time) {
    return std::chrono::floor<std::chrono::milliseconds>(time).time_since_epoch().count();
}

std::string text_of(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

Json fail_safe_json(const PayloadFormat& format, const FailSafe& action) {
    Json json{{"quality", name(Quality::fail_safe)}, {"failed_safe_ms", unix_ms(action.at)}};
    add_values(json, format, action.payload.empty() ? Values{} : format.unpack(action.payload));
    return json;
}

std::string as_stale(const std::string& reading) {
    Json json = Json::parse(reading);
    json["quality"] = name(Quality::stale);
    return text_of(json);
}

/// The bridge is offline unless it is `online_until` some time. That is in the text too, because a link between brokers
/// may speak MQTT 3.1.1, which drops a message's expiry.
MqttMessage bridge_message(const std::string& prefix, std::optional<UtcTime> online_until) {
    Json json{{"online", online_until.has_value()}};
    if (online_until) json["valid_until_ms"] = unix_ms(*online_until);
    return {prefix + "/bridge", text_of(json), true};
}

}  // namespace

MqttPublisher::MqttPublisher(ControlPort& port, std::string prefix, Publish publish, TimeOfDay time_of_day,
                             TurnedAway turned_away)
    : port_(port),
      prefix_(std::move(prefix)),
      publish_(std::move(publish)),
      time_of_day_(std::move(time_of_day)),
      turned_away_(std::move(turned_away)) {
    port.subscribe(*this);
    MqttPublisher::on_directory(port.directory());
}

MqttMessage MqttPublisher::will(const std::string& prefix) { return bridge_message(prefix, std::nullopt); }

void MqttPublisher::on_directory(const Directory& directory) {
    std::vector<Tag> listed;
    const auto formats = formats_of(directory);
    for (const FlowEntry& entry : directory.flows) {
        const FlowId id = entry.spec.id;
        listed.resize(std::max<std::size_t>(listed.size(), number(id) + 1));
        const Tag* before = find(id);
        listed[number(id)] = {formats.at(id), entry.name, topic_level(entry.name),
                              before != nullptr ? before->status : std::nullopt};
    }
    tags_ = std::move(listed);
    for (const FlowEntry& entry : directory.flows) port_.open(entry.spec.id);
}

MqttPublisher::Tag* MqttPublisher::find(FlowId flow) {
    return number(flow) < tags_.size() && !tags_[number(flow)].name.empty() ? &tags_[number(flow)] : nullptr;
}

void MqttPublisher::on_reading(const Reading& reading) {
    const Tag* tag = find(reading.flow);
    if (tag == nullptr) return;
    const Duration age = reading.handed_over - reading.sent_after;
    const Duration life = stale_after(tag->format.flow());
    // The time of day may have been stepped since the controller last read it.
    // It is read first, so that a pause between the two readings makes no value younger.
    const UtcTime today = time_of_day_();
    const UtcTime sampled = today - (port_.now() - reading.sent_after);
    const Values values = tag->format.unpack(reading.payload);
    Json json{{"flow", tag->name},
              {"value", nullptr},
              {"quality", name(quality_of(values, age <= life, tag->status ? tag->status->state : FlowState::pending))},
              {"sampled_ms", unix_ms(sampled)},
              {"valid_until_ms", unix_ms(sampled + life)},
              {"serial", reading.serial},
              {"payload", fmt::format("{:02x}", fmt::join(reading.payload, ""))}};
    add_values(json, tag->format, values);
    // Brokers count whole seconds, and one might end the moment that the message comes.
    MqttMessage message{prefix_ + "/readings/" + tag->level, text_of(json), false,
                        std::chrono::ceil<std::chrono::seconds>(life) + 1s};
    message.lapse = {reading.sent_after + life - port_.now(), std::bind_front(as_stale, message.text)};
    publish_(message);
}

void MqttPublisher::on_status(const FlowStatus& status) { publish_status(status, true); }

void MqttPublisher::on_failed_safe(const FailSafe& action) {
    const Tag* tag = find(action.flow);
    if (tag == nullptr) return;
    Json json{{"flow", tag->name}};
    json.update(fail_safe_json(tag->format, action));
    publish_({.topic = prefix_ + "/fail_safe/" + tag->level, .text = text_of(json), .kind = MqttMessage::Kind::change});
    publish_status(port_.status(action.flow), true);
}

MqttMessage MqttPublisher::status_message(const Tag& tag, const FlowStatus& status, Duration validity) const {
    // The controller knows only that it hears no gateway, and would send an engineer to look at them.
    const std::string refusal = turned_away_();
    const std::string reason = refusal.empty() ? status.reason : "the gateways turn this bridge away: " + refusal;
    Json json{{"flow", tag.name}, {"state", name(status.state)},
              {"reason", reason}, {"deadline_ms", to_ms(status.deadline)},
              {"q", status.q},    {"valid_until_ms", unix_ms(time_of_day_() + validity)}};
    if (status.fail_safe) json.update(fail_safe_json(tag.format, *status.fail_safe));
    if (status.watchdog_ran_out && !status.fail_safe) json["quality"] = name(Quality::stale);
    json.update(columns_of(tag.format));
    return {prefix_ + "/status/" + tag.level, text_of(json), status.state != FlowState::admitted, status_life};
}

void MqttPublisher::publish_status(const FlowStatus& status, bool is_change) {
    Tag* tag = find(status.flow);
    if (tag == nullptr) return;
    const std::optional<FlowStatus> before = std::exchange(tag->status, status);
    if (status.state == FlowState::admitted && before && before->state != FlowState::admitted) {
        // Ends the retained status: it is valid no longer, and has the shortest life that a broker allows. An empty
        // message would end it at once, but subscribers could not parse that.
        MqttMessage ended = status_message(*tag, *before, 0s);
        ended.life = 1s;
        ended.kind = MqttMessage::Kind::change;
        publish_(ended);
    }
    MqttMessage message = status_message(*tag, status, status_life);
    message.kind = is_change ? MqttMessage::Kind::change : MqttMessage::Kind::repeat;
    publish_(message);
}

void MqttPublisher::renew() {
    if (turn_ == 0) {
        const UtcTime until = time_of_day_() + status_life;
        MqttMessage online = bridge_message(prefix_, turned_away_().empty() ? std::optional(until) : std::nullopt);
        // The broker itself may die, and come back with what it had retained.
        online.life = status_life;
        publish_(online);
    }
    for (std::size_t i = turn_; i < tags_.size(); i += turns) {
        if (!tags_[i].name.empty()) publish_status(port_.status(tags_[i].format.flow().id), false);
    }
    turn_ = (turn_ + 1) % turns;
}

void MqttPublisher::withdraw() {
    for (const Tag& tag : tags_) {
        if (tag.name.empty()) continue;
        publish_status({.flow = tag.format.flow().id,
                        .state = FlowState::closed,
                        .reason = "the bridge has stopped",
                        .deadline = tag.format.flow().deadline,
                        .q = tag.format.flow().q},
                       true);
    }
}

}  // namespace punctual::bridge
