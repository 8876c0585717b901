#include "punctual/bridge/sparkplug/sparkplug_bridge.hpp"

#include <fmt/format.h>

#include "punctual/bridge/mqtt_topics.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/net/credential_file.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::bridge::sparkplug {
namespace {

/// How long the first birth waits for each flow's last value, and an exit for the broker.
constexpr Duration short_wait = 1s;
constexpr Duration saving_gap = 1s;
/// Anyone on the broker may write, so the log and the gateways hear of only so many kinds of refusal a second.
/// The rest are counted.
constexpr std::size_t most_refusals = 20;

std::filesystem::path place_path(const client::Access& access, const BridgeOptions& options) {
    if (options.place_file) return *options.place_file;
    // An id has no plus sign.
    return access.credential.file->path().parent_path() / fmt::format("{}+{}.sparkplug", options.group, options.node);
}

}  // namespace

void check_id(std::string_view option, const std::string& id) {
    constexpr std::size_t longest = 100;
    if (id.empty() || id.size() > longest || topic_level(id) != id) {
        throw BadInput(fmt::format("{}: {} is no Sparkplug id: write 1 to {} bytes of text with none of / + # $ %",
                                   option, shown(id), longest));
    }
}

SparkplugBridge::SparkplugBridge(net::Loop& loop, const client::Access& access, const BrokerSettings& settings,
                                 BridgeOptions options)
    : loop_(loop),
      access_(access),
      options_(std::move(options)),
      broker_name_(to_string(settings.broker)),
      file_(place_path(access, options_)),
      plant_(loop, access,
             {.role = options_.node_options.allow_writes ? ControllerRole::primary : ControllerRole::observer,
              .prompt_receipts = true,
              .defers_sensors = true}) {
    const std::optional<Place> kept = file_.read();
    broker_.emplace(settings, handlers());
    plant_.connect();
    const Place place = kept.value_or(Place{{{plant_.history_date()}}});
    first_session_ = next_session_ = place.next_session;
    file_.keep(place);

    image_.emplace(plant_);
    last_values_.emplace(plant_, *image_, options_.node_options.allow_writes,
                         std::bind_front(&client::ControllerClient::ask_last_arrivals, &plant_),
                         std::bind_front(&client::ControllerClient::history_from, &plant_));
    node_.emplace(plant_, *image_, static_cast<NodeDriver&>(*this), options_.node_options, place.bookmark, place.host);
    writes_.emplace(image_->writes(), node_->metrics(), std::bind_front(&SparkplugBridge::refuse, this));
    upkeep_.emplace(loop, 250ms, [this] {
        image_->writes().release_idle_valves();
        last_values_->poll();
        tell_news();
    });
    loop.run_until([this] { return last_values_->done(); }, short_wait);
    broker_->start([](const std::string& why) { host::log_line("waiting for " + why); });
    batches_.emplace(loop, EdgeNode::batch_gap, [this] { plant_.at_once([this](Instant /*now*/) { node_->poll(); }); });
}

void SparkplugBridge::finish() {
    batches_.reset();
    loop_.see_through([this] { return !node_->unanswered_since(); }, short_wait);
    upkeep_.reset();
    hang_up();
    node_->on_disconnected();
    broker_.reset();
    file_.finish({node_->bookmark(), next_session_, node_->fed_host()});
    tell_refusals();
    plant_.finish();
}

std::string SparkplugBridge::topic(std::string_view type) const {
    return fmt::format("spBv1.0/{}/{}/{}", options_.group, type, options_.node);
}

BrokerConnection::Handlers SparkplugBridge::handlers() {
    // All of these run on the connection's thread, and the loop takes their events in order.
    BrokerConnection::Handlers handlers;
    handlers.will = [this](std::uint64_t connection) {
        const auto session = static_cast<std::uint8_t>(first_session_ + connection);
        return MqttMessage{
            .topic = topic("NDEATH"), .text = EdgeNode::death_certificate(net::utc_now(), session), .qos = 1};
    };
    handlers.on_up = [this](std::uint64_t connection) {
        const std::scoped_lock lock(connection_mutex_);
        present_connection_ = connection;
        loop_.post([this, connection] { on_up(connection); });
    };
    handlers.on_down = [this] {
        const std::scoped_lock lock(connection_mutex_);
        if (std::exchange(present_connection_, std::nullopt)) loop_.post([this] { node_->on_disconnected(); });
    };
    handlers.on_answer = [this](int /*probe*/) {
        loop_.post([this] {
            node_->on_answer();
            if (plant_.now() >= kept_at_ + saving_gap) keep_place();
        });
    };
    handlers.on_message = [this](MqttMessage message, net::MachineTime came_after) {
        const Reception reception{host::machine_clock().at(came_after), host::machine_clock().now(), 0, broker_name_};
        loop_.post([this, message = std::move(message), reception] { on_message(message, reception); });
    };
    handlers.on_denied = [](const std::string& why) {
        host::log_line("the broker refuses a subscription, so hosts can't reach this bridge: " + why);
    };
    return handlers;
}

void SparkplugBridge::on_known_connection(const std::function<void()>& work) {
    const std::scoped_lock lock(connection_mutex_);
    if (known_connection_ && known_connection_ == present_connection_ && broker_) work();
}

void SparkplugBridge::on_up(std::uint64_t connection) {
    known_connection_ = connection;
    const auto session = static_cast<std::uint8_t>(first_session_ + connection);
    next_session_ = session + 1;
    on_known_connection([this] {
        broker_->subscribe(topic("NCMD"));
        if (const auto& host = options_.node_options.primary_host) broker_->subscribe("spBv1.0/STATE/" + *host);
    });
    node_->on_connected(session);
    keep_place();
}

void SparkplugBridge::publish(std::string_view type, std::string payload) {
    auto fate = BrokerConnection::Fate::queued;
    on_known_connection([&] { fate = broker_->publish({topic(type), std::move(payload)}); });
    is_too_large_ |= fate == BrokerConnection::Fate::too_large;
    if (fate != BrokerConnection::Fate::queued) hang_up();
}

void SparkplugBridge::probe() {
    bool is_sent = true;
    on_known_connection([&] { is_sent = broker_->probe().has_value(); });
    if (!is_sent) hang_up();
}

void SparkplugBridge::hang_up() {
    on_known_connection([this] { broker_->hang_up(); });
    known_connection_.reset();
}

void SparkplugBridge::follow(std::optional<HistoryCursor> after) {
    follower_.reset();
    if (after) follower_.emplace(access_, *after);
}

std::optional<FollowedPage> SparkplugBridge::next_page() {
    std::optional<FollowedPage> page = follower_->take();
    if (page && std::exchange(doubt_, page->page.incomplete) != page->page.incomplete)
        host::log_line(doubt_.empty() ? "history is whole from here on" : "history may lack rows: " + doubt_);
    return page;
}

void SparkplugBridge::on_message(const MqttMessage& message, const Reception& reception) {
    if (message.topic != topic("NCMD")) {
        if (!node_->on_host_state(message.text))
            host::log_line(
                fmt::format("{} has {}, which is no state of Sparkplug 3.0", message.topic, shown(message.text)));
        return;
    }
    std::optional<HostCommand> command = decode_command(message.text);
    if (!command) return refuse("a command is no Sparkplug payload");
    if (message.retained) return refuse("a command must not be retained");
    std::erase_if(command->writes, [this](const Write& write) {
        if (write.name != EdgeNode::rebirth_name) return false;
        if (write.number(DataType::boolean) == 1) node_->on_rebirth_request();
        return true;
    });
    if (command->writes.empty()) return;
    if (!options_.node_options.allow_writes) return refuse("hosts may not write without --allow-writes");
    if (!node_->is_born()) return refuse("hosts may not write before the node's birth");
    writes_->take(*command, net::utc_now(), reception);
    send_writes();
}

void SparkplugBridge::send_writes() {
    plant_.at_once([this](Instant /*now*/) {
        if (writes_->send()) write_retry_.set_after(1ms);
    });
}

void SparkplugBridge::keep_place() {
    if (node_->unanswered_since()) return;
    kept_at_ = plant_.now();
    file_.keep({node_->bookmark(), next_session_, node_->fed_host()});
}

void SparkplugBridge::refuse(std::string why) {
    ++(refusals_.size() < most_refusals || refusals_.contains(why) ? refusals_[std::move(why)] : unnamed_refusals_);
}

void SparkplugBridge::tell_refusals() {
    if (refusals_.empty()) return;
    refusals_told_ = plant_.now();
    for (const auto& [why, times] : std::exchange(refusals_, {})) {
        host::log_line(times == 1 ? "refused: " + why : fmt::format("refused: {} ({} times)", why, times));
        plant_.report_refusal(fmt::format("through the broker at {}: {}", broker_name_, why));
    }
    if (const int others = std::exchange(unnamed_refusals_, 0))
        host::log_line(fmt::format("refused: {} more writes", others));
}

void SparkplugBridge::tell_news() {
    if (!batches_) return;
    if (plant_.now() >= refusals_told_ + 1s) tell_refusals();
    const bool is_stalled = node_->unanswered_since().value_or(never) < plant_.now() - 2s;
    const bool is_well = node_->is_born() && !is_stalled && known_connection_;
    std::string news = fmt::format("online as {}/{}", options_.group, options_.node);
    if (node_->awaits_host()) {
        news = fmt::format("waiting for the primary host {}, {}", shown(*options_.node_options.primary_host),
                           node_->has_heard_host() ? "which is offline" : "of which the broker has no state");
    } else if (is_well) {
        is_too_large_ = false;
    } else if (is_stalled || !broker_->is_up() || is_too_large_) {
        news =
            fmt::format("the broker {}; history will fill the gap", broker_->trouble("group and node", is_too_large_));
    } else {
        return;
    }
    if (std::exchange(news_, news) != news) host::log_line(news);
}

}  // namespace punctual::bridge::sparkplug
