#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "punctual/core/random.hpp"
#include "punctual/gateway/wired_side.hpp"
#include "punctual/wire/replication.hpp"

// Gateways without radios, joined by fake wires and disks in virtual time, and a client that speaks the bare protocol.
namespace punctual::testing {

inline constexpr FlowId sensor{0};
inline constexpr FlowId other_sensor{1};
inline constexpr FlowId valve{2};

struct DiskImage {
    std::map<LogPosition, Buffer> entries;
    LogPosition end = 0;
    Notes notes;

    void apply(const StoreWrite& write);
};

class Cluster {
public:
    /// One gateway, and the world as it sees it.
    struct Node final : MeshSide, Wire, Store, WallClock, DropSink {
        Node(Cluster& owner, std::size_t place) : cluster(owner), index(place) {}

        void set_directory(const Directory& given) override { mesh_directory = given; }
        [[nodiscard]] std::uint64_t boot_count() const override { return boots; }
        void go_on_air(Instant /*now*/, std::uint64_t first_count) override { epoch = boots = first_count; }
        void set_serving(Instant /*now*/, bool value) override { serving = value; }
        [[nodiscard]] bool cell_is_stranded(Instant since) const override { return only_way && now() >= since; }
        void set_wired_time(const std::optional<WiredTime>& time) override { wired_time = time; }
        void set_grant(const Grant& grant) override { grants[grant.flow] = grant; }
        void learn_serial(FlowId flow, Serial serial) override { learnt[flow] = serial; }
        void send_command(Instant /*now*/, FlowId flow, Serial serial, const Payload& /*payload*/, Instant /*expires*/,
                          Handling /*handling*/) override {
            commands.push_back(serial);
            if (serial >= serial_block) side->on_serial_news(flow, serial);
        }
        void send(LinkId link, ByteView message) override { cluster.carry(index, link, message); }
        void close(LinkId /*link*/) override {}
        StoreContents contents() override { return {disk.end, disk.notes}; }
        std::vector<StoreEntry> read_now(const StoreRead& read) override;
        void write(StoreWrite write) override;
        void read(const StoreRead& read) override;
        [[nodiscard]] bool short_of_room() const override { return crowded; }
        [[nodiscard]] bool has_room_to_spare() const override { return !crowded && !half_of_reserve_gone; }
        [[nodiscard]] bool packs() const override { return real_store != nullptr; }
        std::vector<PackedSegment> take_packed() override {
            return real_store != nullptr ? real_store->take_packed() : std::vector<PackedSegment>{};
        }
        [[nodiscard]] UtcTime utc(Instant /*now*/) const override { return cluster.utc() + clock_step; }
        void on_drop(FlowId /*flow*/, DropReason reason) override { ++drops[reason]; }

        [[nodiscard]] Instant now() const { return cluster.now() + clock_offset; }
        [[nodiscard]] const GatewayCounters& counters() const { return side->counters(); }

        Cluster& cluster;
        std::size_t index;
        std::unique_ptr<WiredSide> side;
        std::uint64_t life = 0;
        wire::Folder folder = wire::Folder::own;
        bool plant_has_run = false;  ///< As its folder says.
        bool is_drill = false;
        Duration clock_offset{};
        Duration clock_step{};
        Instant wakeup_at = never;

        DiskImage disk;
        /// If there is one, it answers the reads, and gets every write that `disk` does. Its calls must block.
        Store* real_store = nullptr;
        std::optional<StoreWrite> writing;
        Duration sync_time = 1ms;
        Duration read_time = 1ms;
        bool disk_full = false;
        bool crowded = false;  ///< It takes writes, but has to drop all that it can.
        bool half_of_reserve_gone = false;
        std::size_t reads = 0;

        Directory mesh_directory;
        std::uint64_t boots = 0;
        std::optional<std::uint64_t> epoch;  ///< None while it is off the air.
        bool serving = false;
        bool only_way = false;  ///< Its devices reach no other gateway.
        std::optional<WiredTime> wired_time;
        std::map<FlowId, Serial> learnt;
        std::map<FlowId, Grant> grants;
        std::vector<Serial> commands;
        std::map<DropReason, std::size_t> drops;
    };

    struct Handover {
        Arrival arrival;
        Instant at;
        std::size_t disks = 0;  ///< How many had synced it by then.
    };

    /// Starts them all, and runs until they have found each other.
    explicit Cluster(std::size_t gateways, GatewayConfig config = {},
                     Peer client = {
                         .name = "controller", .may_read = true, .permit = Permit::full(), .needs_no_quorum = true});

    void run_for(Duration span);
    /// Runs while each running gateway hears a reading of `flow` every `period`.
    void run_with_readings(Duration span, Duration period, FlowId flow = sensor);
    Serial hear(std::size_t gateway, FlowId flow = sensor);
    /// Does something to a gateway's logic now, as its mesh would.
    void act(std::size_t gateway, const std::function<void(WiredSide&, Instant)>& action);

    void start(std::size_t gateway);
    /// Closes its disk first, if it runs.
    void stop(std::size_t gateway);
    /// A write under way is torn.
    void power_off(std::size_t gateway);
    /// Takes it out of the lists, as provisioning does.
    void remove(std::size_t gateway);
    [[nodiscard]] bool is_listed(std::size_t gateway) const;
    /// Data between this side and the rest is held back until the next call. `client()` names the client.
    void partition(std::set<std::size_t> side);

    /// The client forgets all that it knows of the stores, but for what its folder keeps.
    void restart_client();
    void send(std::size_t gateway, const wire::ToGateway& message);
    /// Sends a change that the client has made from the lists that this gateway has in force.
    void propose(std::size_t gateway, const Directory& lists);
    /// Bytes for a gateway, as if the client or another gateway had sent them.
    void send_bytes(std::size_t from, std::size_t to, ByteView bytes);
    /// Runs until the gateway answers.
    wire::HistoryReply ask(std::size_t gateway, const wire::HistoryRequest& request);
    /// All that one gateway has of a flow, fetched in pages of that size.
    wire::HistoryReply history(std::size_t gateway, FlowId flow = sensor, std::uint32_t page = 20'000);

    /// How many of the readings handed over are on fewer than two disks, not counting gateways that are off.
    [[nodiscard]] std::size_t under_replicated() const;
    [[nodiscard]] std::set<Serial> on_disk(std::size_t gateway) const;
    [[nodiscard]] Duration longest_delay() const;

    /// For later starts.
    GatewayConfig& config() { return config_; }
    Node& operator[](std::size_t gateway) { return *nodes_[gateway]; }
    [[nodiscard]] std::size_t client() const { return nodes_.size(); }
    [[nodiscard]] Instant now() const { return now_; }
    [[nodiscard]] UtcTime utc() const { return UtcTime{std::chrono::days{20'000} + now_.time_since_epoch()}; }

    Directory directory;
    Duration wire_delay = 300us;
    bool client_stopped = false;
    std::function<void(std::size_t gateway)> after_client_beat;
    std::map<Serial, Instant> heard;
    std::vector<Handover> handovers;
    std::vector<Proof> proofs;
    std::vector<wire::RouteDown> routes;
    std::map<std::size_t, wire::Pulse> pulses;
    std::map<std::size_t, std::optional<wire::StoreMark>> known_lives;
    wire::StoresSeen seen_earlier;  ///< What the client's folder has from its last run.
    /// Whatever else the client got, and from which gateway.
    std::vector<std::pair<std::size_t, wire::ToController>> received;

private:
    struct Link {
        std::size_t first = 0;
        std::size_t second = 0;
        std::deque<std::pair<std::size_t, Buffer>> waiting;
    };

    void after(Duration delay, std::function<void()> action);
    /// Does nothing if the gateway has lost power by then.
    void after(Duration delay, Node& node, std::function<void(WiredSide&, Instant)> action);
    void connect(std::size_t gateway, std::size_t other);
    [[nodiscard]] std::optional<LinkId> link_between(std::size_t gateway, std::size_t other) const;
    void carry(std::size_t from, LinkId link, ByteView message);
    void deliver_next(LinkId link);
    void on_client_message(std::size_t gateway, ByteView bytes);
    void beat();

    GatewayConfig config_;
    Peer client_;
    Random random_{1};
    Instant now_;
    std::multimap<Instant, std::function<void()>> events_;
    std::vector<std::unique_ptr<Node>> nodes_;
    std::map<LinkId, Link> links_;
    std::uint32_t last_link_ = 0;
    std::set<std::size_t> cut_off_;
    std::map<std::size_t, PeerClock> clocks_;
    std::map<Serial, std::set<std::size_t>> synced_on_;
};

}  // namespace punctual::testing
