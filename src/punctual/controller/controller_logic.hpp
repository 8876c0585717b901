#pragma once

#include <deque>

#include "punctual/controller/delivery/reading_flow.hpp"
#include "punctual/controller/flow_table.hpp"
#include "punctual/controller/history/disk_evidence.hpp"
#include "punctual/controller/history/gateway_rows.hpp"
#include "punctual/controller/history/history_feed.hpp"
#include "punctual/controller/history/history_reader.hpp"
#include "punctual/controller/history/last_words.hpp"
#include "punctual/controller/standby/checkpoint_reader.hpp"
#include "punctual/controller/standby/checkpoint_writer.hpp"
#include "punctual/controller/standby/claim_exchange.hpp"

namespace punctual {

/// Passes what gateways say to the flows, does the periodic work, and tells the listeners.
class Controller::Logic {
public:
    Logic(Instant now, const ControllerConfig& config, const Directory& first_directory, Wire& wire, DropSink& drops);

    /// Moves the clock on and does all that has come due, so that old news never revives a lapsed promise.
    void advance(Instant now);
    void catch_up_for_listener();
    void on_link_up(LinkId link, Address gateway);
    void on_link_down(Instant now, LinkId link);
    void on_message(LinkId link, ByteView bytes);
    /// Calls the listeners, unless one of them is being called already.
    void tell();
    [[nodiscard]] Instant next_wakeup() const;

    /// Throws for a flow that is not listed.
    [[nodiscard]] control::Flow& flow(FlowId id) const;
    [[nodiscard]] control::ValveFlow& valve(FlowId id) const;
    /// As the application sees it.
    [[nodiscard]] FlowStatus status(FlowId id) const;
    void propose(Directory wanted);
    [[nodiscard]] bool has_proposal() const { return proposed_.has_value(); }
    /// The application knows of this flow's charge, if it is a valve, and so may command it.
    void on_gain_known(FlowId id) const;

    control::Surroundings around;
    Directory directory;
    control::FlowTable flows;
    control::CheckpointWriter checkpoints{around, flows};
    control::HistoryReader history;
    std::optional<control::HistoryFeed> feed;
    std::uint64_t last_scan_id = 0;
    std::vector<ControlListener*> listeners;
    std::uint64_t commands = 0;
    std::uint64_t refusals = 0;
    wire::OnLinkPage on_link_page;
    wire::OnLastArrivals on_last_arrivals;

private:
    void handle(control::GatewayLink& from, const wire::Pulse& pulse);
    void handle(control::GatewayLink& from, const wire::Evidence& evidence);
    void handle(control::GatewayLink& from, const wire::Claims& claims);
    void handle(control::GatewayLink& from, const wire::Owners& news);
    void handle(control::GatewayLink& from, const wire::LastReceipts& known);
    void handle(control::GatewayLink& from, const wire::Fences& heard);
    void handle(control::GatewayLink& from, const wire::FailSafes& news);
    void handle(control::GatewayLink& from, const wire::Statuses& statuses);
    void handle(control::GatewayLink& from, const wire::Checkpoints& saved);
    void handle(control::GatewayLink& from, const wire::CheckpointsOffered& offer);
    void handle(control::GatewayLink& from, const wire::CheckpointsKept& kept);
    void handle(control::GatewayLink& from, const wire::Custody& custody);
    void handle(control::GatewayLink& from, const wire::NotesKept& kept);
    void handle(control::GatewayLink& from, const wire::HistoryReply& reply);
    void handle(control::GatewayLink& from, const wire::StillSearching& searching);
    void handle(control::GatewayLink& from, const wire::ScanReply& reply);
    void handle(control::GatewayLink& from, const wire::LinkPage& page);
    void handle(control::GatewayLink& from, wire::LastArrivals known);
    void handle(control::GatewayLink& from, const wire::DirectoryUpdate& update);
    void handle(control::GatewayLink& from, const wire::GatewayStates& stored);

    /// Adds where the flow's valve stands now, if it is one.
    void describe_valve(FlowStatus& status) const;
    void put_in_force(Directory next);
    void list_deferred_flows();
    /// Leaves out the pairs that other controllers could not keep. Returns false if it is too soon to tell of some.
    bool check_others_valves(Directory& wanted);
    void send_proposal();
    /// Call it before these lists come into force.
    void settle_proposal(const Directory& next);
    void review_gateways();
    void beat();
    void pardon(Direction direction);
    void watch_gateways();
    void review_mirror();
    void send_statuses();
    void ask_for_statuses();
    /// Returns true if a majority of the gateways has just begun to answer.
    bool watch_majority();
    /// A standby writes the status of each flow that no keeper has open. So does a keeper that `defers_sensors`.
    [[nodiscard]] bool speaks_for(FlowId flow) const;
    /// A standby with no valve to wait for can't tell whether it has taken its primary's place. So it becomes a keeper
    /// once it has a mark that no keeper has written.
    void look_for_unwritten_marks();
    void take_over_notes();
    void list_open_flows();
    void restate_statuses(const std::vector<wire::Claim>& valves);
    void finish_round();
    /// Returns false, having called nobody, for a reading that has expired.
    bool tell(ControlListener& listener, control::Notice& notice);
    /// Counts a reading that has expired as a miss, once, and then returns its flow.
    control::ReadingFlow* withhold(control::Notice& notice, Instant now);
    /// As `advance`, between two calls of listeners.
    /// `in_listener`, the notice that is being told is not withheld, and there is no beat, which might replace the
    /// directory that the listener is reading.
    void catch_up(Instant now, bool in_listener = false);
    /// The part of `advance` that brings flows' states up to date.
    void move_clock(Instant now);

    Instant ran_at_ = around.now;  ///< The last `advance`. A listener that is busy since then keeps it from its links.
    Instant next_beat_;
    Instant next_culprit_review_ = control::long_ago;
    std::optional<control::Mirror> mirror_;
    control::CheckpointReader reader_{around, flows};
    control::ClaimExchange claims_{around, flows};
    control::LastWords last_words_;
    control::GatewayRows gateway_rows_;
    Instant list_open_at_ = Instant::min();
    std::ptrdiff_t answering_ = 0;  ///< Gateways, at the last beat.
    std::ptrdiff_t answering_while_listening_ = 0;
    Instant fewer_since_ = Instant::min();  ///< When a gateway last stopped answering.
    Instant pardon_by_ = never;
    /// How many gateways carried devices when another came after a long absence. Nothing once one more does.
    std::optional<std::ptrdiff_t> carriers_before_;
    Instant majority_since_ = never;  ///< Since when one has answered at every beat.
    bool has_been_away_ = false;
    bool knew_all_others_ = false;    ///< At the last `take_over_notes`.
    Instant unwritten_mark_ = never;  ///< When the first of those began.
    Instant reviewed_takeover_ = control::long_ago;
    Instant next_gateway_review_ = never;
    std::optional<wire::DirectoryUpdate> proposed_;
    std::vector<Directory> amended_;  ///< Its earlier forms, of which one may come into force first.
    bool proposal_checked_ = false;   ///< Then it may have been sent, and must stay as it is.
    bool telling_ = false;
    std::vector<control::Notice> being_told_;
    std::size_t next_notice_ = 0;
    std::size_t next_listener_ = 0;
    control::DiskEvidence disk_evidence_{around, flows, history};
    std::deque<std::function<void()>> answers_;  ///< To queries of the history.
    Instant rest_until_ = control::long_ago;
};

}  // namespace punctual
