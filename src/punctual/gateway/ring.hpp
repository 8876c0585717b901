#pragma once

#include <optional>
#include <vector>

#include "punctual/core/quorum.hpp"
#include "punctual/gateway/outlet.hpp"
#include "punctual/wire/replication.hpp"

namespace punctual {

/// A gateway's batches are at home on this many disks: its own and the next in the ring. Any two acknowledge.
inline constexpr std::size_t home_disks = 3;

/// The plant's gateways in order of address, and which of them work as far as this one can see. Nobody agrees on
/// that: two gateways with different views make some copies too many, never too few.
///
/// Only the few gateways that share batches with this one are watched, so traffic does not grow with the plant.
class Ring {
public:
    struct Member {
        Address address{};
        std::string name;
        std::optional<LinkId> link;
        /// When the last ping that it answered on this link was sent.
        std::optional<Instant> answered;
        /// Since when it has been watched without answering, or has had no link.
        std::optional<Instant> lost_at;
        wire::Pong pong;
        std::optional<Duration> round_trip;  ///< Of that pong, if one has ever come.
        Instant of_interest_until = Instant::min();
        std::uint64_t saved_lists = 0;  ///< The version that it last said it has on its disk.
        bool is_new = false;            ///< It is still catching up after being added, so no row depends on its disk.

        [[nodiscard]] bool answers(Instant now) const;
        [[nodiscard]] bool works(Instant now) const { return answers(now) && pong.disk != wire::DiskHealth::failed; }
        [[nodiscard]] bool works_well(Instant now) const { return answers(now) && pong.disk == wire::DiskHealth::good; }
    };

    Ring(Address self, Outlet<wire::ToPeer>& outlet) : self_(self), outlet_(outlet) {}

    void set_directory(const Directory& directory);
    /// See `Enrolment`.
    void set_unenrolled(std::vector<Address> gateways) { unenrolled_ = std::move(gateways); }
    void on_link_up(Instant now, LinkId link, Address address);
    void on_link_down(Instant now, LinkId link);
    void on_pong(Instant now, Address from, const wire::Pong& pong);
    void on_saved_lists(Address from, std::uint64_t version);
    /// Pings the gateways that this one copies to, and those that should hold what it holds.
    void watch(Instant now, const Holdings& held);
    /// Lets a retiring gateway's disk count for as long as fewer than two others work.
    void review_last_resort(Instant now, bool own_disk_works);
    /// Watches this one too, for a while.
    void take_interest(Address address, Instant until);

    template <class Message>
    void send(const Member& to, const Message& message) {
        if (to.link) outlet_.send(*to.link, message);
    }
    template <class Message>
    void send(Address to, const Message& message) {
        if (const Member* member = find(to)) send(*member, message);
    }
    template <class Message>
    void send_to_all(const Message& message) {
        for (const Member& member : others_) send(member, message);
    }

    /// The other gateways, starting with the next after this one.
    [[nodiscard]] const std::vector<Member>& others() const { return others_; }
    [[nodiscard]] Address self() const { return self_; }
    [[nodiscard]] const Quorum& quorum() const { return quorum_; }
    /// Whether that gateway is being added or removed. Homes are laid out without it.
    [[nodiscard]] bool is_changing(Address gateway) const { return gateway == changing_; }
    [[nodiscard]] bool is_unenrolled(Address gateway) const;
    /// Whether a copy on that gateway's disk is one of the two that a batch needs. The disk of a gateway that is off
    /// the lists or not enrolled never is, nor is a newcomer's. A leaver's is while it has a vote, and as a last resort
    /// while it retires.
    [[nodiscard]] bool counts(Address gateway) const;
    /// A leaver has been released, but this peer may not know that yet, and still count its disk.
    [[nodiscard]] bool may_count_released(const Member& peer) const {
        return stage_ == GatewayChange::Stage::released && peer.saved_lists < lists_version_;
    }
    [[nodiscard]] const Member* find(Address address) const;
    [[nodiscard]] std::string name_of(Address address) const;
    /// The other working gateways that should hold `origin`'s batches: its home, and past that enough to make two.
    /// While fewer than two of those have room to spare, the next that do are keepers too.
    [[nodiscard]] std::vector<Address> keepers(Instant now, Address origin, bool own_disk_works,
                                               bool own_disk_crowded) const;

private:
    /// Visits the ring from `origin` until `visit` returns false. It is given this gateway as a null pointer.
    void walk(Address origin, auto&& visit) const;
    void ping(Instant now, Member& member);

    Address self_;
    std::string self_name_;
    Outlet<wire::ToPeer>& outlet_;
    std::vector<Member> others_;
    std::vector<Address> unenrolled_;
    std::uint64_t lists_version_ = 0;
    Quorum quorum_;
    bool is_listed_ = false;
    std::optional<Address> changing_;
    std::optional<GatewayChange::Stage> stage_;
    bool needs_last_resort_ = false;
};

}  // namespace punctual
