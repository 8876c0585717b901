#pragma once

#include "punctual/renewal/gateway_poll.hpp"

namespace punctual::renewal {

/// Renews the credentials in a state folder, and gives each gateway its own. The calls throw `Unfinished`.
class Certificates {
public:
    /// When the former authority ceases to be trusted.
    enum class Retirement : std::uint8_t {
        when_unused,    ///< Once every gateway, and all that is connected to one, has a certificate of the new.
        after_waiting,  ///< Then, or when patience runs out.
        /// It is in a thief's hands, who could pass for a gateway. So no credential is sent over a link either.
        at_once,
    };

    Certificates(live::StateFolder state, GatewayPoll& gateways, Duration life)
        : state_(std::move(state)), gateways_(gateways), life_(life) {}

    /// Throws BadInput if the authority would end first.
    void renew();
    /// Takes up a renewal that is unfinished, or else begins one.
    void renew_authority(Retirement retirement);

    /// Of the listed gateways, the clients that are not revoked, the air and the devices' hosts.
    [[nodiscard]] std::map<live::Path, net::CertificateFacts> by_folder() const;

private:
    [[nodiscard]] net::Credential authority() const { return {net::read_file(state_.authority())}; }
    void reissue(const live::Path& folder, const net::Identity& holder) const;
    /// Waits until the gateways use the credentials in the state folder, and returns what is still missing, in words.
    std::string await_gateways(bool may_send, bool with_their_links);

    live::StateFolder state_;
    GatewayPoll& gateways_;
    Duration life_;
};

}  // namespace punctual::renewal
