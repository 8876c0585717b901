#pragma once

#include "punctual/renewal/gateway_poll.hpp"
#include "punctual/renewal/open_renewal.hpp"

namespace punctual::renewal {

/// Renews the credentials in a state folder, and gives each gateway its own. The calls throw `Unfinished`.
class Certificates {
public:
    /// When the former authority ceases to be trusted. By default, that is once every gateway, and all that is
    /// connected to one, has a certificate of the new.
    struct Retirement {
        bool force = false;  ///< When patience runs out, a majority of the gateways will do.
        /// At once. The thief could pass for a gateway, so no credential is sent over a link either.
        bool stolen = false;
    };

    Certificates(live::StateFolder state, GatewayPoll& gateways, Duration life)
        : state_(std::move(state)), gateways_(gateways), life_(life) {}

    /// Throws BadInput if the authority would end first.
    void renew();
    /// Takes up a renewal that is unfinished, or else begins one. Returns the parts that `force` has shut out.
    std::set<std::string> renew_authority(Retirement retirement);
    /// The renewal of the authority that this state folder has begun and not finished.
    [[nodiscard]] OpenRenewal open_renewal() const;

    /// Of the listed gateways, the clients that are not revoked, the air and the devices' hosts.
    [[nodiscard]] std::map<live::Path, net::CertificateFacts> by_folder() const;

private:
    /// What a step waits for, besides the gateways' use of the credentials in the state folder.
    struct Step {
        bool may_send = true;
        bool with_their_links = false;  ///< All that is connected to one has a certificate of the new authority.
        std::set<std::string> excused;  ///< Gateways that it does not wait for.
    };
    struct Laggards {
        std::set<std::string> gateways;
        std::set<std::string> all;
    };

    [[nodiscard]] net::Credential authority() const { return {net::read_file(state_.authority())}; }
    /// Throws BadInput if the gateways take what is issued now for expired.
    void require_right_date() const;
    void note_end() const;
    void reissue(const live::Path& folder, const net::Identity& holder) const;
    /// Whether the folder's credential is one that the authority would issue now. It may have been copied already.
    [[nodiscard]] bool is_current(const live::Path& folder) const;
    void begin_or_resume(bool stolen);
    /// Gives every part a certificate of the new authority, while both are trusted.
    Laggards hand_out(bool force);
    Laggards retire_former(Retirement retirement, const std::set<std::string>& excused);
    Laggards await(const Step& step);
    /// Throws `Unfinished`, which ends with `then`, unless the renewal may go on without them.
    void require_done(const Laggards& laggards, bool force, std::string_view then) const;

    live::StateFolder state_;
    GatewayPoll& gateways_;
    Duration life_;
};

}  // namespace punctual::renewal
