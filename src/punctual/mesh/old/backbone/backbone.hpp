#pragma once

#include "punctual/core/fading_rate.hpp"
#include "punctual/mesh/access/host_lateness.hpp"
#include "punctual/mesh/link/objections.hpp"
#include "punctual/mesh/old/access/backlogs.hpp"
#include "punctual/mesh/old/admission/unheard_grants.hpp"
#include "punctual/mesh/old/backbone/cell_plan.hpp"
#include "punctual/mesh/old/backbone/child_links.hpp"
#include "punctual/mesh/old/backbone/costs.hpp"
#include "punctual/mesh/old/backbone/parent_choice.hpp"
#include "punctual/mesh/old/backbone/parent_link.hpp"
#include "punctual/mesh/old/backbone/place.hpp"
#include "punctual/mesh/old/backbone/shares.hpp"

namespace punctual::mesh::old {

/// A node's part in the backbone: a tree that is balanced by prices, with an appointment on each loaded link.
/// All of it is soft state. Whatever is missing or fails, messages contend as they would without it.
class Backbone {
public:
    /// An appointment that the node is about to keep.
    struct Departure {
        Radios::Appointed appointed;
        std::size_t body_bytes = 0;
    };

    Backbone(Instant now, const StationConfig& config, Topology& topology, Radios& radios, FrameGuard& guard,
             Random& random);

    void on_frame(Instant now, std::size_t radio, const Reception& reception, const Packet& packet);
    void on_try(Instant now, const Try& ended);
    void on_own_flow(Instant now, const FlowSpec& flow, std::optional<Duration> pace);
    /// A flow of this node's is shed. It sends nothing, so the parent must be asked whether its level has fallen.
    void on_shed(Instant now);
    /// In messages a millisecond, with those of flows that this node sheds for want of appointments. 0 if it sheds
    /// none.
    void set_needed_capacity(double messages) { needed_capacity_ = messages; }
    /// A message that goes up has been queued here. If it is `mergeable`, it needs no tag of its own.
    void on_message(Instant now, const Message& message, bool mergeable);
    /// A frame that goes up has been packed, and none of its tags parted yet.
    void on_packed(const Packet& packet);
    /// So many messages have gone up by contention.
    void on_spilt(Instant now, std::size_t messages) { spilt_.add(now, static_cast<double>(messages)); }
    void on_command(Instant now) { commands_.add(now, 1); }
    /// A message has taken this long to reach the next node.
    void on_hop(Duration time);
    void set_wired_time(Moments time) { hop_ = time; }
    /// At a gateway, these take the place of what acknowledgements would say.
    void use(Objections& objections) { objections_ = &objections; }
    /// So do these, at any node.
    void use(UnheardGrants& grants) { grants_ = &grants; }
    HostLateness& lateness() { return lateness_; }

    /// Reviews the parent and the appointments if that is due.
    void plan(Instant now);
    /// Whom a frame must be ordered for now, if an appointment is that near.
    Neighbour* due_departure(Instant now, bool has_messages);
    /// Of that appointment. With `can_wait`, no message would be the worse for a failure.
    Departure take_departure(Instant now, bool can_wait);
    /// Adds the upkeep to a frame that goes up, if it is for the parent. Call it before packing.
    void fill(Instant now, const Neighbour& to, bool appointed, bool backlog, Packet& packet);
    [[nodiscard]] Instant errand_due() const;
    /// Whom `packet` is for, if it still has an errand.
    Neighbour* take_errand(Instant now, Packet& packet);
    /// What acknowledgements say when no child has asked for anything. With `urgent`, all of them say it.
    void set_advert(const Advert& advert, bool bare, bool urgent, bool with_pulse);
    /// Gives the radios their windows and acknowledgements. Returns when the node must run again.
    Instant give_orders(Instant now, bool has_messages);

    [[nodiscard]] BackbonePlace place(Instant now);
    Neighbour* parent() { return link_ ? link_->find(topology_.neighbours()) : nullptr; }

private:
    /// What a radio's acknowledgement holds.
    struct Loaded {
        ChildLinks::Wanted::Form form = ChildLinks::Wanted::Form::any;
        std::uint16_t ticket = 0;
        std::uint32_t advert = 0;
        std::optional<Objection> objection;
        std::optional<ChildGrant> grant;

        bool operator==(const Loaded&) const = default;
    };
    struct Next {
        ParentLink* link = nullptr;
        Appointments::Turn turn;
    };

    void plan_gateway(Instant now);
    void plan_device(Instant now);
    void plan_appointments(Instant now, Neighbour& parent, Demand demand, double measured);
    [[nodiscard]] Shares shares(std::size_t radio, Address asker = broadcast) const;
    [[nodiscard]] bool is_last_hop() const { return link_ && link_->is_last_hop(); }
    void move_to(Instant now, Neighbour* parent);
    void write_sends(Instant now);
    [[nodiscard]] Next next_turn(Instant now, bool has_messages);
    [[nodiscard]] double utilisation(Instant now, std::size_t radio) const;
    [[nodiscard]] Duration lead() const;
    [[nodiscard]] int lead_in_ticks() const { return static_cast<int>(lead() / calendar_.clock().tick()); }
    Instant load_ack(Instant now, std::size_t radio);

    Topology& topology_;
    Radios& radios_;
    Calendar& calendar_;
    FrameGuard& guard_;
    Random& random_;
    ChannelSet band_;
    Demands demands_;
    ParentChoice choice_;
    std::vector<ChildLinks> children_;  ///< For each radio that listens.
    std::vector<Backlogs> backlogs_;    ///< The same, at a gateway that has no radio to spare for commands.
    std::vector<Loaded> loaded_;
    Objections* objections_ = nullptr;
    UnheardGrants* grants_ = nullptr;
    std::vector<float> utilisations_;
    std::optional<ParentLink> link_;
    std::optional<ParentLink> leaving_;  ///< The last parent, until the new one's appointments can take the load.
    Instant leave_at_ = never;
    ParentLink* under_way_ = nullptr;
    Next departing_;
    /// A frame to a neighbour that is not the parent.
    struct Errand {
        Address to{};
        Channel channel = 0;
        Upkeep upkeep;
        int tries = 0;
    };
    Few<Errand, 2> errands_;
    bool on_errand_ = false;
    Instant shed_since_ = Instant::min();
    double needed_capacity_ = 0;
    Instant shed_at_ = Instant::min();
    Instant asked_level_at_ = Instant::min();

    ParentChoice::Prices prices_;
    double load_ = 0;  ///< As planned, or as measured if that is more.
    double reserve_;
    CellPlan cell_;
    Instant short_since_ = never;  ///< Since when it has had fewer appointments than it wants.
    bool scarce_ = false;          ///< The parent is a gateway that is short of time.
    FadingRate bits_;
    double hop_size_ = 1;  ///< The share of those bits that go on the air.
    FadingRate spilt_{500ms};
    double message_bits_ = reading_bits;  ///< The mean on this hop.
    FadingRate commands_;
    std::size_t largest_bits_ = 0;
    Instant largest_until_ = Instant::min();
    Moments hop_;
    Duration unsampled_{};  ///< Since `hop_` last had a sample.
    HostLateness lateness_;
    Instant turned_at_ = Instant::min();  ///< When the last turnover began.
    Instant plan_at_;
    Instant planned_at_;

    Advert advert_;
    std::uint32_t advert_number_ = 1;
    bool bare_ = false;
    bool urgent_ = false;
    bool with_pulse_ = true;
};

}  // namespace punctual::mesh::old
