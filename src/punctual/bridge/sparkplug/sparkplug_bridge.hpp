#pragma once

#include <map>
#include <mutex>

#include "punctual/bridge/broker_connection.hpp"
#include "punctual/bridge/last_values.hpp"
#include "punctual/bridge/sparkplug/history_follower.hpp"
#include "punctual/bridge/sparkplug/host_writes.hpp"
#include "punctual/bridge/sparkplug/place_file.hpp"
#include "punctual/client/controller_client.hpp"

namespace punctual::bridge::sparkplug {

struct BridgeOptions {
    std::string group;
    std::string node;
    NodeOptions node_options;
    std::optional<std::filesystem::path> place_file;  ///< By default it lies beside the credential.
};

/// Throws BadInput unless `id` may stand in a topic. `option` is where it was given.
void check_id(std::string_view option, const std::string& id);

/// Joins an edge node to a live plant and a broker, and works while `loop` runs.
class SparkplugBridge final : private NodeDriver {
public:
    /// Returns once the gateways and the broker have answered. Throws as `ControllerClient::connect`, `PlaceFile::read`
    /// and `BrokerConnection::start` do.
    SparkplugBridge(net::Loop& loop, const client::Access& access, const BrokerSettings& settings,
                    BridgeOptions options);
    /// For a planned exit.
    void finish();

    [[nodiscard]] const client::ControllerClient& plant() const { return plant_; }
    [[nodiscard]] EdgeNode::Counts counts() const { return node_->counts(); }

private:
    [[nodiscard]] UtcTime time_of_day() const override { return net::utc_now(); }
    void publish(std::string_view type, std::string payload) override;
    void probe() override;
    void hang_up() override;
    void follow(std::optional<HistoryCursor> after) override;
    std::optional<FollowedPage> next_page() override;

    [[nodiscard]] std::string topic(std::string_view type) const;
    BrokerConnection::Handlers handlers();
    /// Does `work` unless the connection that the node knows of has ended, and keeps the next from beginning meanwhile.
    void on_known_connection(const std::function<void()>& work);
    void on_up(std::uint64_t connection);
    void on_message(const MqttMessage& message, const Reception& reception);
    void refuse(std::string why);
    void send_writes();
    void keep_place();
    void tell_refusals();
    void tell_news();

    net::Loop& loop_;
    client::Access access_;
    BridgeOptions options_;
    std::string broker_name_;
    PlaceFile file_;
    client::ControllerClient plant_;
    std::optional<ProcessImage> image_;
    std::optional<LastValues> last_values_;
    std::optional<EdgeNode> node_;
    std::optional<HostWrites> writes_;
    std::optional<HistoryFollower> follower_;
    std::optional<net::Ticker> batches_;
    std::optional<net::Ticker> upkeep_;
    net::Timer write_retry_{loop_, [this] { send_writes(); }};

    std::uint8_t first_session_ = 0;
    std::uint8_t next_session_ = 0;
    Instant kept_at_ = Instant::min();
    std::map<std::string, int> refusals_;  ///< How often each has been given since the last news.
    int unnamed_refusals_ = 0;
    Instant refusals_told_ = Instant::min();
    std::string news_;
    std::string doubt_;
    bool is_too_large_ = false;

    std::mutex connection_mutex_;
    std::optional<std::uint64_t> present_connection_;  ///< By the connection's thread. It needs the mutex.
    std::optional<std::uint64_t> known_connection_;    ///< As far as the loop has heard.
    std::optional<BrokerConnection> broker_;
};

}  // namespace punctual::bridge::sparkplug
