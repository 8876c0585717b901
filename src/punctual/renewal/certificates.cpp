#include "punctual/renewal/certificates.hpp"

#include <fmt/format.h>

#include "punctual/gateway/revocations.hpp"
#include "punctual/live/gateway/restart.hpp"
#include "punctual/live/provisioning/consult.hpp"
#include "punctual/live/provisioning/revoked_list.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::renewal {
namespace {

namespace fs = std::filesystem;

net::Credential credential_in(const live::Path& folder) { return {net::read_file(folder / client::credential_file)}; }

void require_done(const std::string& missing, std::string_view then) {
    if (missing.empty()) return;
    throw Unfinished(fmt::format("{}. Copy each one's {} from the state folder to its machine{}", missing,
                                 client::credential_file, then));
}

}  // namespace

std::map<live::Path, net::CertificateFacts> Certificates::by_folder() const {
    std::vector<live::Path> folders{fs::directory_iterator(state_.clients()), {}};
    folders.insert(folders.end(), {state_.air(), state_.devices()});
    for (const auto& [gateway, request] : gateways_.requests()) folders.push_back(state_.gateway(gateway));
    const std::set<std::string> revoked = live::revoked_clients(state_);
    std::map<live::Path, net::CertificateFacts> found;
    for (const live::Path& folder : folders) {
        if (!fs::exists(folder / client::credential_file)) continue;
        try {
            const net::Credential credential = credential_in(folder);
            net::CertificateFacts facts = net::facts_of(credential);
            const bool is_revoked =
                folder.parent_path() == state_.clients() && revoked.contains(revoked_name(facts.holder.name));
            if (!is_revoked && net::of_one_plant(credential, authority())) found[folder] = std::move(facts);
        } catch (const std::runtime_error& error) {
            throw BadInput(fmt::format("{}: {}", (folder / client::credential_file).string(), error.what()));
        }
    }
    for (const auto& [gateway, request] : gateways_.requests()) {
        if (found.contains(state_.gateway(gateway))) continue;
        throw BadInput(
            fmt::format("{} has no credential: run `punctual provision` first", state_.gateway(gateway).string()));
    }
    return found;
}

void Certificates::reissue(const live::Path& folder, const net::Identity& holder) const {
    net::write_private_file(folder / client::credential_file, net::issue(authority(), holder, life_).pem);
}

std::string Certificates::await_gateways(bool may_send, bool with_their_links) {
    const std::set<std::string> local = live::local_gateways(state_);
    std::map<std::string, net::CertificateFacts> wanted;
    for (auto& [gateway, request] : gateways_.requests()) {
        const net::Credential credential = credential_in(state_.gateway(gateway));
        wanted[gateway] = net::facts_of(credential);
        if (may_send && !local.contains(gateway)) request.credential = credential.pem;
    }
    return gateways_.await([&](const GatewayPoll::Answers& answers) {
        std::set<std::string> behind;
        for (const auto& [gateway, own] : wanted) {
            const auto answer = answers.find(gateway);
            // One that starts from the state folder finds it there.
            if (answer == answers.end() && local.contains(gateway) && !live::gateway_runs(state_.gateway(gateway)))
                continue;
            const auto in_use =
                answer != answers.end() ? answer->second.folder.certificates : std::vector<wire::Certificate>{};
            if (in_use.empty() || in_use.front().serial != own.serial) behind.insert(gateway);
            for (const wire::Certificate& certificate : in_use) {
                if (with_their_links && certificate.authority < own.authority) behind.insert(certificate.holder);
            }
        }
        return behind.empty() ? "" : "the new certificate is not yet in use at " + some_of(behind);
    });
}

void Certificates::renew() {
    if (const UtcTime end = net::facts_of(authority()).expires; end < net::utc_now() + life_) {
        throw BadInput(fmt::format("the authority ends on {}, before these would: run `punctual renew authority`",
                                   net::date_of(end)));
    }
    for (const auto& [folder, facts] : by_folder()) reissue(folder, facts.holder);
    require_done(await_gateways(true, false), "");
}

void Certificates::renew_authority(Retirement retirement) {
    const auto certificates = by_folder();
    const bool at_once = retirement == Retirement::at_once;
    if (at_once || !net::trusts_former_authority(authority())) {
        live::keep_plant_id(state_);
        const net::Credential next = net::renew_authority(authority());
        net::write_private_file(state_.authority(), (at_once ? net::without_former_authority(next) : next).pem);
        gateways_.dial_again(state_);
    }
    if (!at_once) {
        for (const auto& [folder, facts] : certificates) {
            if (facts.authority < net::facts_of(authority()).authority) reissue(folder, facts.holder);
        }
        const std::string missing = await_gateways(true, true);
        if (retirement == Retirement::when_unused)
            require_done(
                missing,
                ", and run this again. Until then both authorities are trusted. --force shuts those parts out");
        net::write_private_file(state_.authority(), net::without_former_authority(authority()).pem);
    }
    for (const auto& [folder, facts] : certificates) {
        // No gateway sees the devices' hosts, so nothing shows that the air could do without the former authority.
        if (at_once || (folder != state_.air() && folder != state_.devices())) reissue(folder, facts.holder);
    }
    require_done(await_gateways(!at_once, false), "");
}

}  // namespace punctual::renewal
