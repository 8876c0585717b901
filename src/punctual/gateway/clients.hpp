#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "punctual/gateway/history_search.hpp"
#include "punctual/gateway/outlet.hpp"
#include "punctual/gateway/scope.hpp"
#include "punctual/wire/replication.hpp"

namespace punctual {

/// The controllers and observers on a gateway's links, and the evidence on its way to them.
class Clients {
public:
    /// For those that only read, and as many again for those that command.
    static constexpr std::size_t places = 64;

    struct Client {
        LinkId link{};
        Peer peer;
        Scope scope;
        PeerClock clock;
        std::optional<wire::Hello> hello;  ///< While it has a place.
        std::shared_ptr<HistorySearch> history;
        Instant heard_at;
        Instant claimed_at = Instant::min();
        Instant wanted_statuses_at = Instant::min();
        Instant released_at = Instant::min();  ///< When evidence that was held for it last left.
        Instant release_at = never;
        Instant close_at;     ///< Never, while it has a place.
        std::string refusal;  ///< Why it is turned away.
        bool saving = false;  ///< By its last word, it sends this gateway each of its checkpoints.
        bool behind = false;  ///< It has yet to get what came while its link was down.
        bool has_routes = false;
        bool lacks_valves = false;            ///< It may not know where its valves stand.
        std::set<std::uint64_t> notes_taken;  ///< Its last batches that went to this gateway's disk.
        /// On its own clock. The rows of its earlier commands are on two disks, or on this gateway's.
        Instant written_before = Instant::min();

        /// A client that has stopped is sent nothing but pulses: all else would be stale when it went on.
        [[nodiscard]] bool listens(Instant now) const { return hello && now - heard_at <= 1s && clock.fresh(now); }
        /// It has lately answered a pulse, so it is not deaf.
        [[nodiscard]] bool hears_back(Instant now) const { return clock.answered() > now - 1s; }
        /// Without a round trip there is no saying how late a reading may have been sent.
        [[nodiscard]] bool takes_evidence(Instant now) const { return listens(now) && clock.answered(); }
    };

    using OnRefusal = std::function<void(Instant now, const Peer& client, const std::string& why)>;

    Clients(Outlet<wire::ToController>& outlet, OnRefusal on_refusal)
        : outlet_(outlet), on_refusal_(std::move(on_refusal)) {}

    /// It has a few seconds to ask for a place.
    Client& add(Instant now, LinkId link, const Peer& peer, double clock_ppm);
    /// Gives it a place of its kind, if need be that of a client that has stopped. Otherwise turns it away.
    bool place(Instant now, Client& client, const wire::Hello& hello);
    /// It gets nothing more but pulses that say why, and its link is closed in a moment.
    void turn_away(Instant now, Client& client, std::string why);
    void turn_away_if(Instant now, const std::function<bool(const Peer&)>& unwanted, const std::string& why);
    /// Removes those whose time is up, and gives their links.
    std::vector<LinkId> take_expired(Instant now);
    void remove(Instant now, LinkId link);
    [[nodiscard]] Client* find(LinkId link);
    [[nodiscard]] const std::vector<Client>& all() const { return clients_; }
    /// Those that are not mere observers, and are being heard.
    [[nodiscard]] std::vector<wire::HeardController> controllers(Instant now) const;

    /// The last few controllers whose links closed while they were talking and saving, and that have not come back.
    [[nodiscard]] std::vector<std::uint64_t> stopped() const;

    /// Gives the client its part of these lists, by which its scope goes from now on.
    void tell(Client& client, const wire::DirectoryUpdate& lists);
    void tell_all(const wire::DirectoryUpdate& lists);
    /// Gives the controllers the gateways' last states in history, if those have changed.
    void tell_all(const wire::GatewayStates& states);

    /// For a moment, keeps what it delivers for clients that have yet to dial again.
    void expect_back(Instant now);
    /// As in `wire::Pulse`.
    void begin_parting() { is_parting_ = true; }
    [[nodiscard]] bool is_parting() const { return is_parting_; }
    /// Call it when a client has been heard.
    void catch_up(Instant now, Client& client);

    /// Proofs and routes go with the next arrivals, or by themselves a moment later.
    void add(Instant now, const Proof& proof);
    void add(Instant now, const wire::RouteDown& route);
    /// Each write to a client costs the loop tens of microseconds. So the more clients there are, the further apart
    /// their evidence leaves, unless that would make it late: `first_expiry` is that of the arrivals which are still on
    /// time.
    void deliver(Instant now, const std::vector<Arrival>& arrivals, Instant first_expiry = never);
    /// What it has delivered of the valves, for a client that was not there.
    [[nodiscard]] wire::Fences fences(Instant now, const Directory& lists, bool for_observer) const;

    /// To every client that listens, but the one that it came from.
    void pass_on(Instant now, const wire::Claims& claims, LinkId from) {
        wire::Claims dated = claims;
        for (const Client& client : clients_) {
            if (client.link != from && client.listens(now)) send_dated(now, client, dated, claims.sent_after);
        }
    }

    /// To every client that takes evidence. The others are owed a recall.
    void pass_on(Instant now, const wire::FailSafes& known);
    /// Gives the client the rows within its scope.
    void tell(const Client& client, const wire::FailSafes& known) const;

    [[nodiscard]] bool want_statuses(Instant now) const {
        return std::ranges::any_of(clients_,
                                   [now](const Client& client) { return client.wanted_statuses_at > now - 1s; });
    }
    /// To every observer that listens.
    void show(Instant now, const wire::Statuses& statuses) {
        wire::Statuses dated = statuses;
        for (const Client& client : clients_) {
            if (client.listens(now) && client.hello->observer) send_dated(now, client, dated, statuses.sent_after);
        }
    }

    void on_wakeup(Instant now);
    [[nodiscard]] Instant next_wakeup() const { return std::min(deliver_at_, release_at_); }

private:
    /// `sent_after` is on this gateway's clock, but a client chose it.
    template <class Message>
    void send_dated(Instant now, const Client& client, Message& message, Instant sent_after) {
        message.sent_after = client.clock.earliest_there(std::clamp<Instant>(sent_after, now - 60s, now));
        outlet_.send(client.link, message);
    }

    /// `whole` is empty, or has the lists encoded for an earlier client.
    void tell(Client& client, const wire::DirectoryUpdate& lists, Buffer& whole);
    void hold(Instant now);
    /// So that a new client need not wait for their next repeat.
    void tell_routes(Instant now, const Client& client);
    void note_serial(FlowId flow, Serial next_serial);
    /// The client's part of it, on the client's clock. It is good until the next call.
    const wire::Evidence& convert(const Client& client, const wire::Evidence& evidence);
    void release_due(Instant now);

    Outlet<wire::ToController>& outlet_;
    OnRefusal on_refusal_;
    std::vector<Client> clients_;
    std::vector<std::uint64_t> stopped_;
    wire::Evidence held_;
    wire::Evidence converted_;
    std::vector<wire::Evidence> missed_;
    std::vector<Serial> next_serials_;  ///< By flow number.
    struct ReportedWatchdog {
        Instant at = Instant::min();
        Duration time{};
    };
    std::map<FlowId, ReportedWatchdog> watchdogs_;
    std::map<FlowId, std::pair<Instant, wire::RouteDown>> last_routes_;
    Buffer told_states_;
    bool is_parting_ = false;
    Instant expected_until_ = Instant::min();
    Instant deliver_at_ = never;
    Instant release_at_ = never;  ///< The next turn of releases.
    Instant rests_until_ = Instant::min();
};

}  // namespace punctual
