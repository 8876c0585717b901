#pragma once

#include <map>
#include <optional>
#include <variant>

#include "punctual/mesh/manage/changed_nodes.hpp"
#include "punctual/mesh/manage/courier.hpp"
#include "punctual/mesh/manage/deafness.hpp"
#include "punctual/mesh/manage/dispatcher.hpp"
#include "punctual/mesh/manage/false_start.hpp"
#include "punctual/mesh/manage/flap_damping.hpp"
#include "punctual/mesh/manage/link_page.hpp"
#include "punctual/mesh/manage/peer_ways.hpp"
#include "punctual/mesh/manage/stored_plan.hpp"
#include "punctual/mesh/manage/stored_survey.hpp"
#include "punctual/mesh/manage/survey_check.hpp"
#include "punctual/mesh/manage/surveyor.hpp"

namespace punctual::mesh {

/// What the gateways' coordinators tell each other.
namespace between_gateways {

/// Sent after each change, and twenty times a second, since a link does not show that its far end has stopped.
struct Status {
    std::optional<Epoch> epoch;
    std::optional<PlannedGateway> ready;     ///< Only if it serves, and its own links are known.
    std::vector<PeerWays::Unheard> unheard;  ///< A change of these waits for the next status.
    bool hears_devices = false;              ///< Likewise.
    bool parting = false;                    ///< It is about to stop in order.
    std::vector<FlapDamping::Record> flaps;
    GatewayLoad load;
    NetworkTime at;
    /// After a planned restart of either: the sender has all that the receiver knew at this time.
    std::optional<NetworkTime> knows_until;

    static auto fields(auto& self) {
        return std::tie(self.epoch, self.ready, self.unheard, self.hears_devices, self.parting, self.flaps, self.load,
                        self.at, self.knows_until);
    }
    bool operator==(const Status& other) const {
        return epoch == other.epoch && ready == other.ready && parting == other.parting;
    }
};

/// Any part of what the sender knows.
struct Knowledge {
    std::vector<RadioReport> survey;
    std::vector<Holding> holdings;
    PlanUpdate plans;
    bool is_news = true;   ///< If not, its survey only fills gaps.
    bool is_last = false;  ///< The sender has now told all that it knows.
    std::vector<NodeLog> logs;
    std::vector<RadioReport> corrections;  ///< From a `SurveyCheck`.
    std::vector<Address> heard;            ///< Devices whose messages the sender has just taken.

    static auto fields(auto& self) {
        return std::tie(self.survey, self.holdings, self.plans, self.is_news, self.is_last, self.logs, self.corrections,
                        self.heard);
    }
};

/// A device's parcel, opened, or the same from a gateway.
struct Report {
    Address device{};
    NetworkTime sent_at;
    Buffer contents;

    static auto fields(auto& self) { return std::tie(self.device, self.sent_at, self.contents); }
};

struct Order {
    Dispatcher::Ticket ticket;
    PlanOrder order;

    static auto fields(auto& self) { return std::tie(self.ticket, self.order); }
};

struct Plans {
    Dispatcher::Ticket ticket;
    std::vector<EncodedPlan> plans;

    static auto fields(auto& self) { return std::tie(self.ticket, self.plans); }
};

/// It is ignored in any other epoch.
struct InEpoch {
    Epoch epoch{};
    std::variant<Knowledge, Report, Order, Plans> body;

    static auto fields(auto& self) { return std::tie(self.epoch, self.body); }
};

/// One of the messages above, on its way round a cut wire.
struct Relayed {
    Address from{};
    Address to{};
    std::uint8_t wires_left = 0;
    Buffer message;

    static auto fields(auto& self) { return std::tie(self.from, self.to, self.wires_left, self.message); }
};

using Message = std::variant<Status, InEpoch, Relayed>;

}  // namespace between_gateways

/// A gateway's part in managing the mesh. It opens the devices' reports and shares all that it learns with its peers,
/// so that each holds the whole survey and every plan. The `Dispatcher` and the `Courier` act on that.
class Coordinator {
public:
    using SendToPeer = std::function<void(Address gateway, ByteView bytes)>;

    Coordinator(Instant now, const RootCarrierPorts& ports, Joining& joining, PlanRunner& runner,
                SendToPeer send_to_peer);

    void set_directory(const Directory& directory);
    [[nodiscard]] const HopKey& hop_key() const { return view_.deployment.layout().hop_key; }
    [[nodiscard]] const Lists& lists() const { return view_.lists; }
    [[nodiscard]] wire::LinkPage links(Instant now, const wire::LinksWanted& wanted) const;
    void on_stored_page(ByteView bytes);
    /// As `StoredPlan::assemble`.
    std::optional<PastEpoch> past_epoch() { return stored_plan_.assemble(); }
    [[nodiscard]] Coverage coverage(Instant now) const;
    void go_on_air(RadioGroup group) { group_ = group; }
    void set_serving(bool serving) { serving_ = serving; }
    /// These two are as in `Root`.
    void hand_over(Instant now) {
        handing_over_ = true;
        review_at_ = now;
    }
    [[nodiscard]] bool has_handed_over(Instant now) const;
    void begin_parting(Instant now) {
        parting_ = true;
        review_at_ = now;
    }
    void on_parcel(Instant now, const Parcel& parcel);
    /// Call it for every frame and acknowledgement of a device.
    void on_device_heard(Instant now) { deafness_.on_heard(now); }
    /// As in `RootCarrier`.
    void on_sign_of_life(Address device) { heard_.push_back(device); }
    /// As `Deafness::is_suspected`.
    [[nodiscard]] bool may_be_deaf(Instant now) const { return deafness_.is_suspected(now); }
    /// As in `Courier`.
    void on_traffic(Instant now, std::size_t body_bytes);
    /// The gateway is about to send a command with so many bytes.
    void on_command(Instant now, std::size_t payload_bytes);
    void send_grant(Instant now, const Grant& grant);
    void on_peer_link(Instant now, Address gateway, bool up);
    void on_peer(Instant now, Address gateway, ByteView bytes);
    void run(Instant now);
    [[nodiscard]] Instant next_wakeup() const;

    /// As `RootCarrier::save`.
    [[nodiscard]] Buffer save(Instant since) const;
    /// Call it once `Joining` has resumed.
    void resume(Instant now, ByteView saved);

private:
    struct Peer {
        std::optional<between_gateways::Status> told;
        Instant told_at;
        Instant heard_at = Instant::min();
        between_gateways::Status status;
        bool has_our_knowledge = false;
        bool gave_its_knowledge = false;
        bool is_linked = false;
    };
    /// All that is begun anew with each epoch.
    struct Acting {
        Dispatcher dispatcher;
        Courier courier;
        PlanKeeper keeper;
        Surveyor surveyor;
        SurveyCheck survey_check;
        Instant since;
        ChangedNodes changed{since};
        /// For `Status::knows_until`, until that peer has given the rest.
        std::map<Address, NetworkTime> known_until;
        std::optional<Notice> followed;
        bool surveyed = false;
        std::map<Address, NetworkTime> news_sent_at;
        FalseStart false_start;
        FlapDamping flaps;
        std::optional<Notice> ceded_to;  ///< The last by which another gateway has annexed a cell.
    };

    void follow_epoch(Instant now);
    void recall_plans(Instant now);
    [[nodiscard]] bool is_with_us(Instant now, const Peer& peer) const;
    [[nodiscard]] bool is_planned_for() const;
    void follow_tuning(Instant now);
    void tell_status(Instant now);
    /// False if the survey is to be taken again.
    bool keeps_survey(Instant now);
    void request_survey(Instant now, Address device, const DeviceReport& report);
    void report_own_news(Instant now);
    void share_signs_of_life(Instant now);
    void check_survey(Instant now);
    void follow_wires(Instant now);
    void forget_silent_gateways(Instant now);
    /// Those that say that they are ready, without any that flap while the others can do without them.
    [[nodiscard]] std::vector<PlannedGateway> trusted_gateways(Instant now) const;
    void on_message(Instant now, Address gateway, between_gateways::Message message);
    void send_bytes(Address gateway, ByteView bytes);
    void pass_on(between_gateways::Relayed relayed);
    void send(Address gateway, decltype(between_gateways::InEpoch::body) body);
    void send_to_all(decltype(between_gateways::InEpoch::body) body);
    [[nodiscard]] std::vector<between_gateways::Knowledge> all_knowledge() const;
    /// At least all that it has learnt since then.
    [[nodiscard]] std::vector<between_gateways::Knowledge> knowledge_since(Instant time) const;
    /// Until when it has all that this peer knew. A way round may have lost some.
    [[nodiscard]] std::optional<NetworkTime> in_step_until(Address gateway) const;
    void learn(Instant now, const between_gateways::Knowledge& knowledge);
    void learn_holding(Instant now, const between_gateways::Report& report, const DeviceReport& contents);
    void merge(Instant now, const Holding& told);
    /// Merges it, but keeps the cells that are running here and that its issuer has given up for lost.
    void merge(Instant now, const PlanUpdate& update);
    void follow_layout(Instant now);
    void adopt_own_part(Instant now, const Region& own);
    void learn(Instant now, const between_gateways::Report& report, bool is_from_a_peer = false);
    void fulfil_order(Address asker, Dispatcher::Ticket ticket, PlanOrder order);
    template <class Result>
    void compute(std::function<Computed<Result>(const JobProgress&)> work,
                 std::function<void(Instant, const Result&)> done);

    PlantView view_;
    StoredSurvey stored_survey_{view_};
    StoredPlan stored_plan_{view_};
    ReportLog log_{view_};
    Hardware setup_;  ///< Reports that name no channels have its.
    std::size_t radios_;
    std::uint64_t random_seed_;
    Joining& joining_;
    PlanRunner& runner_;
    SendToPeer send_to_peer_;
    std::optional<RadioGroup> group_;
    bool serving_ = false;
    bool parting_ = false;
    bool handing_over_ = false;
    FadingRate load_{1s};  ///< In radios.
    Deafness deafness_;
    std::map<Address, Peer> peers_;  ///< Those with a link, or a way round.
    PeerWays ways_{view_.self};
    /// When each gateway last said that it is ready. That outlasts a link, so a quick restart changes no plan.
    std::map<Address, std::pair<PlannedGateway, Instant>> ready_at_;
    std::set<Address> parted_;  ///< Those that an orderly stop has cut it off from, which is no flap.
    std::optional<Acting> acting_;
    std::vector<Address> heard_;  ///< Since `heard_shared_at_`.
    Instant heard_shared_at_;
    int false_starts_ = 0;
    Instant review_at_;
};

}  // namespace punctual::mesh
