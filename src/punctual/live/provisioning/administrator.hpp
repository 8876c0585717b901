#pragma once

#include "punctual/client/gateway_dialer.hpp"
#include "punctual/host/link_wire.hpp"
#include "punctual/live/provisioning/gateway_lists.hpp"
#include "punctual/live/provisioning/state_folder.hpp"

namespace punctual::live {

/// Which gateways have a change on their disks.
struct Confirmations {
    std::vector<std::string> confirmed;
    std::vector<std::string> silent;  ///< They take it from their peers when they are back.
    bool by_majority = false;
};

/// A credential with the rights of the state folder's authority. Its name is the `role`, the user and the host.
client::Access access_with_authority(const StateFolder& state, std::string_view role = "administrator");

/// Reads and writes the gateways' lists and revoked clients, with the authority of a state folder. Its calls run the
/// loop, and wait for as long as gateways keep answering.
class Administrator final : private WireHost {
public:
    /// What restored gateways do if they may once have had newer lists: see `doubt_about_lists`.
    enum class InDoubt : bool { wait, serve };

    /// Dials the gateways where the state folder has them, and at the `other` addresses too.
    Administrator(net::Loop& loop, const StateFolder& state, const client::Addresses& other = {},
                  InDoubt in_doubt = InDoubt::wait);

    /// `known` names the gateways until one has answered. A gateway that lacks some of the state folder's revoked names
    /// or keys is given them first, and a restored one the last lists that were seen in force: if all have been
    /// restored, nobody else has those.
    GatewayLists read(const Directory& known);
    /// What the operator has to do, if every gateway in reach has been left to wait. Otherwise it is empty.
    [[nodiscard]] std::string doubt() const;
    Confirmations revoke(const std::set<std::string>& names, const Voters& members);
    /// Tells the gateways that `read` has reached. Returns whether any has answered since.
    bool announce(const wire::Issued& issued);
    /// Throws std::runtime_error if a gateway has put other lists in force meanwhile.
    Confirmations put_in_force(const Directory& directory);
    /// Sends each of these gateways its own request. Returns the answers of those that have a link.
    std::map<std::string, wire::RenewalState> renew(const std::map<std::string, wire::Renewal>& requests);
    /// Of the lists that any gateway has said that it has saved.
    [[nodiscard]] std::uint64_t newest_version() const;
    /// The last word of each gateway to which it has a link, by name.
    [[nodiscard]] std::map<std::string, wire::ListsSaved> reports() const;
    /// Dials the gateways that these lists have added, too.
    void follow(const Directory& directory) { dialer_.follow(directory); }

private:
    struct Link {
        std::string gateway;
        bool was_greeted = false;
        bool has_read = false;
        bool was_reminded = false;
        std::string doubt;  ///< Why it has been left to wait.
        wire::ListsSaved report;
    };

    void on_link_up(Instant now, LinkId link, const Peer& peer) override;
    void on_link_message(Instant now, LinkId link, ByteView message) override;
    void on_link_down(Instant now, LinkId link) override;

    /// Answers a gateway's first report, ahead of any request.
    void greet(LinkId link, const wire::ListsSaved& report);
    void note_seen(const Directory& lists);
    void send_request(LinkId link);
    /// Sends what the state folder has and these lists lack, and asks for them again. Returns whether it had to.
    bool remind(LinkId link, const wire::Lists& lists);
    /// Sends the request on every link, and on each that comes up, until `awaits` holds for none. Stragglers get only
    /// a moment once there is `enough`.
    void exchange(const wire::FromAdministrator& request, const std::function<bool(const Link&)>& awaits,
                  const std::function<bool()>& enough);
    Confirmations write(const wire::FromAdministrator& request, const Voters& members,
                        const std::function<bool(const std::string&)>& has_it);

    StateFolder state_;
    InDoubt in_doubt_;
    Directory seen_in_force_;
    std::set<std::string> revoked_;
    PlantKeys keys_;
    host::Waker waker_;
    host::LinkWire wire_;
    client::GatewayDialer dialer_;
    std::map<LinkId, Link> links_;
    std::map<std::string, wire::ListsSaved> saved_;
    GatewayLists lists_;
    std::string later_gateway_;  ///< One whose lists this release could not rewrite without loss.
    std::string retired_;        ///< Why the state folder's authority must not speak to restored gateways.
    Buffer request_;
    std::map<std::string, Buffer> own_requests_;  ///< For the gateways that get another than `request_`.
    std::map<std::string, wire::RenewalState> renewals_;
    net::MachineTime news_at_;
};

}  // namespace punctual::live
