#pragma once

#include <functional>
#include <map>

#include "punctual/mesh/manage/by_address.hpp"
#include "punctual/mesh/manage/parcel_contents.hpp"

namespace punctual::mesh {

/// What has happened to links and nodes since the survey, by the nodes' reports. It holds only evidence and its dates,
/// which are the same at every gateway. `next_step` compares them with the date of a plan.
class LinkHealth {
public:
    /// One end's word on a link that it has lost. The estimate ages: it lapses unless a report renews it.
    struct Link {
        Instant lost_at;
        Instant told_at;     ///< The last report that a plan relies on the link, and that it is still lost.
        Instant trusted_at;  ///< From then on, plans may use it again.
        bool is_mended = true;
        bool is_to_parent = false;
        int losses = 0;

        [[nodiscard]] bool is_out(Instant now) const { return now < trusted_at; }
    };
    struct Ends {
        Address lost{};
        Address reporter{};

        auto operator<=>(const Ends&) const = default;
    };
    /// Each date is that of the last such event.
    struct Node {
        Instant heard_at = Instant::min();    ///< By a report or a message.
        Instant message_at = Instant::min();  ///< Only messages show that its plan still carries them.
        Instant confirmed_at = Instant::min();
        Instant asked_at = Instant::min();      ///< For a part. The confirmation that ends its asking counts too.
        Instant restarted_at = Instant::min();  ///< It asked for a part that it had held.
        Instant noise_changed_at = Instant::min();
        Instant links_changed_at = Instant::min();  ///< It has joined by a patch, or its survey has been corrected.
        bool is_asking = false;
        bool complains = false;  ///< It has no plan, or has lost one of its plan's links.

        /// A repeater has none, and is heard only when it has news.
        [[nodiscard]] bool has_heartbeats() const { return message_at != Instant::min(); }
    };

    /// `is_explained` tells the lost neighbours that say nothing of their links, such as one that is restarting.
    void on_report(Instant now, Address node, std::optional<Address> parent, const DeviceReport& report,
                   const std::function<bool(Address)>& is_explained);
    void on_message(Instant now, Address device);
    void on_restart(Instant now, Address node) { nodes_[node].restarted_at = now; }
    void on_changed_noise(Instant now, Address node) { nodes_[node].noise_changed_at = now; }
    void on_changed_links(Instant now, Address node) { nodes_[node].links_changed_at = now; }
    /// Something else explains what this node's links have suffered, such as noise that the next plan avoids.
    void excuse(Instant now, Address node);

    [[nodiscard]] const std::map<Ends, Link>& links() const { return links_; }
    [[nodiscard]] const Node& of(Address node) const { return nodes_.of(node); }
    /// How many neighbours have lost the node, and not found it again.
    [[nodiscard]] std::size_t lost_by(Address node) const;
    /// Whether a heartbeat of the device is due and has not come. It may be dead, or only cut off.
    [[nodiscard]] bool is_overdue(Instant now, Address device) const;
    /// From when the lost end of this link counts as unheard. That is `never`, or still to come, while it shows life.
    [[nodiscard]] Instant unheard_since(const Ends& ends, const Link& link) const;
    /// Whether the device is likely to be dead: a neighbour has lost it, and it has been unheard for a restart's time.
    [[nodiscard]] bool is_silent(Instant now, Address device) const;
    /// Since when the relay has been taken for dead, or `never`: a child has lost it, and it is unheard. Without
    /// heartbeats that takes a second child, or a part that the relay has not confirmed.
    [[nodiscard]] Instant dead_since(Address relay, bool lacks_its_part) const;
    [[nodiscard]] std::size_t complaints() const { return complaints_; }

private:
    void forget_old_links(Instant now);

    std::map<Ends, Link> links_;
    ByAddress<std::vector<Address>> lost_neighbours_;  ///< The same links, by their reporters.
    Instant forgets_at_ = Instant::min();
    ByAddress<Node> nodes_;
    std::size_t complaints_ = 0;
};

}  // namespace punctual::mesh
