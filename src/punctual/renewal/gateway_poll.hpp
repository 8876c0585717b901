#pragma once

#include "punctual/live/provisioning/administrator.hpp"

namespace punctual::renewal {

/// A renewal has stopped at a step at which the plant can stay. The same command takes it up there.
struct Unfinished : std::runtime_error {
    using std::runtime_error::runtime_error;
};

/// Asks a plant's gateways how their keys and certificates stand, until they are as a step of a renewal needs them.
class GatewayPoll {
public:
    /// Of the listed gateways that answer.
    using Answers = std::map<std::string, wire::RenewalState>;

    /// The state folder learns the gateways' keys, retired authorities and revoked clients. `patience` is for each
    /// step.
    GatewayPoll(const live::StateFolder& state, Duration patience);

    /// The newest lists.
    [[nodiscard]] const Directory& directory() const { return directory_; }
    /// Whether the newest lists are an edit that the gateways which answer do not have.
    [[nodiscard]] bool has_undeployed_edit() const { return has_undeployed_edit_; }
    /// What each listed gateway is sent by `ask`.
    std::map<std::string, wire::Renewal>& requests() { return requests_; }

    /// Whether the gateways are a majority without those.
    [[nodiscard]] bool is_majority_without(const std::set<std::string>& gateways) const;
    /// Whether enough gateways answer to change the plant, and to know all that a majority has ever stored.
    bool hears_enough();
    /// The listed gateways that are not among the answers.
    [[nodiscard]] std::set<std::string> silent(const Answers& answers) const;

    /// With the authority that the state folder now has.
    void dial_again(const live::StateFolder& state) { administrator_.emplace(loop_, state); }
    Answers ask();
    /// Asks until `obstacle` gives no words, or patience runs out. Returns its last words.
    std::string await(const std::function<std::string(const Answers&)>& obstacle);
    void pause(Duration span);

private:
    net::Loop loop_;
    std::optional<live::Administrator> administrator_;
    Duration patience_;
    Directory directory_;
    bool has_undeployed_edit_ = false;
    std::map<std::string, wire::Renewal> requests_;
};

/// The generation of the newest authority from which one of those gateways has its certificate.
std::uint32_t newest_authority(const GatewayPoll::Answers& answers);

/// The first few, and a count of the rest.
std::string some_of(const std::set<std::string>& names);

}  // namespace punctual::renewal
