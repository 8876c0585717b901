#include "punctual/renewal/certificates.hpp"

#include <fmt/format.h>

#include "punctual/gateway/revocations.hpp"
#include "punctual/live/gateway/restart.hpp"
#include "punctual/live/provisioning/certificates_end.hpp"
#include "punctual/live/provisioning/renewal_record.hpp"
#include "punctual/live/provisioning/revoked_list.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/renewal/listening_calls.hpp"

namespace punctual::renewal {
namespace {

namespace fs = std::filesystem;

net::Credential credential_in(const live::Path& folder) { return {net::read_file(folder / client::credential_file)}; }

/// Whether the gateway uses that credential, and has stored that it will trust no older authority than that does.
bool has_taken(const wire::FolderSecrets& folder, const net::Credential& credential) {
    const std::uint32_t oldest = net::oldest_authority(credential);
    return !folder.certificates.empty() && folder.certificates.front().serial == net::facts_of(credential).serial &&
           folder.oldest_authority >= oldest;
}

}  // namespace

std::map<live::Path, net::CertificateFacts> Certificates::by_folder() const {
    std::vector<live::Path> folders{fs::directory_iterator(state_.clients()), {}};
    folders.insert(folders.end(), {state_.air(), state_.devices()});
    for (const auto& [gateway, request] : gateways_.requests()) folders.push_back(state_.gateway(gateway));
    const std::set<std::string> revoked = live::revoked_clients(state_);
    // What the authority issues leads back to each earlier authority, which its own certificate does not.
    const net::Credential own = live::access_with_authority(state_).credential;
    std::map<live::Path, net::CertificateFacts> found;
    for (const live::Path& folder : folders) {
        if (!fs::exists(folder / client::credential_file)) continue;
        try {
            const net::Credential credential = credential_in(folder);
            net::CertificateFacts facts = net::facts_of(credential);
            const bool is_revoked =
                folder.parent_path() == state_.clients() && revoked.contains(revoked_name(facts.holder.name));
            if (!is_revoked && net::of_one_plant(credential, own)) found[folder] = std::move(facts);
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

void Certificates::note_end() const {
    const live::Path gateway = state_.gateway(gateways_.requests().begin()->first);
    live::note_certificates_end(state_, net::facts_of(credential_in(gateway)).expires);
}

bool Certificates::is_current(const live::Path& folder) const {
    const net::Credential credential = credential_in(folder);
    const net::CertificateFacts facts = net::facts_of(credential);
    return facts.authority == net::facts_of(authority()).authority && facts.expires > net::utc_now() &&
           net::oldest_authority(credential) == net::oldest_authority(authority());
}

void Certificates::require_right_date() const {
    if (net::facts_of(authority()).expires <= net::utc_now() || !gateways_.ask().empty()) return;
    for (const std::string& refusal : refusals_by(state_, gateways_.silent({}))) {
        if (refusal.find("this end's certificate has expired") == std::string::npos) continue;
        throw BadInput(
            fmt::format("the gateways take a certificate that is issued today, {}, for expired: set the date of this "
                        "machine, or theirs",
                        net::date_of(net::utc_now())));
    }
}

Certificates::Laggards Certificates::await(const Step& step) {
    const std::uint32_t generation = net::facts_of(authority()).authority;
    std::map<std::string, net::Credential> wanted;
    for (auto& [gateway, request] : gateways_.requests()) {
        wanted[gateway] = credential_in(state_.gateway(gateway));
        // One that runs from the state folder finds it there.
        request.credential = step.may_send && !live::gateway_runs(state_.gateway(gateway)) ? wanted[gateway].pem : "";
    }
    Laggards behind;
    gateways_.await([&](const GatewayPoll::Answers& answers) {
        behind = {gateways_.silent(answers)};
        for (const auto& [gateway, answer] : answers) {
            if (!has_taken(answer.folder, wanted.at(gateway))) behind.gateways.insert(gateway);
            for (const wire::Certificate& certificate : answer.folder.certificates) {
                if (step.with_their_links && certificate.authority < generation) behind.all.insert(certificate.holder);
            }
        }
        const bool done = behind.all.empty() && std::ranges::includes(step.excused, behind.gateways);
        behind.all.insert(behind.gateways.begin(), behind.gateways.end());
        return done ? "" : some_of(behind.all);
    });
    return behind;
}

void Certificates::require_done(const Laggards& laggards, bool force, std::string_view then) const {
    if (laggards.all.empty() || (force && gateways_.is_majority_without(laggards.gateways))) return;
    std::set<std::string> unknown = laggards.all;
    for (const auto& [folder, facts] : by_folder()) unknown.erase(facts.holder.name);
    throw Unfinished(fmt::format(
        "the new certificate is not yet in use at {}. {}Copy each one's {} from the state folder to its machine{}",
        some_of(laggards.all),
        unknown.empty() ? ""
                        : fmt::format("This state folder lacks {}: issue each again with `punctual credential`. ",
                                      some_of(unknown)),
        client::credential_file, force ? ", and run this again. Even --force needs a majority of the gateways" : then));
}

void Certificates::renew() {
    require_right_date();
    if (const UtcTime end = net::facts_of(authority()).expires; end < net::utc_now() + life_) {
        throw BadInput(fmt::format("the authority ends on {}, before these would: run `punctual renew authority`",
                                   net::date_of(end)));
    }
    if (newest_authority(gateways_.ask()) > net::facts_of(authority()).authority)
        throw BadInput("this state folder is from before an unfinished `punctual renew authority`: run that again");
    for (const auto& [folder, facts] : by_folder()) reissue(folder, facts.holder);
    note_end();
    require_done(await({}), false, "");
}

OpenRenewal Certificates::open_renewal() const {
    if (net::trusts_former_authority(authority())) return OpenRenewal::planned;
    return read_open_renewal(state_, net::facts_of(authority()).authority);
}

void Certificates::begin_or_resume(bool stolen) {
    // A credential may just have been copied to a gateway. Its generation must be known, or it would be given out
    // twice.
    constexpr Duration time_to_notice_a_file = 2s;
    gateways_.pause(time_to_notice_a_file);
    const GatewayPoll::Answers answers = gateways_.ask();
    const net::CertificateFacts present = net::facts_of(authority());
    const OpenRenewal kind = stolen ? OpenRenewal::after_theft : OpenRenewal::planned;
    // The gateways are ahead of a backup from before an unfinished renewal. That renewal's key is lost, so its
    // certificates must count as old ones.
    const std::uint32_t in_use = newest_authority(answers);
    if (open_renewal() == kind && in_use <= present.authority && present.expires > net::utc_now() + life_) return;

    // The authority's only key is about to be replaced.
    if (const auto silent = gateways_.silent(answers); !stolen && !gateways_.is_majority_without(silent)) {
        const std::set<std::string> refusals = refusals_by(state_, silent);
        throw Unfinished(
            fmt::format("the authority is renewed while a majority of the gateways runs. Nothing has changed: run this "
                        "again when {} can answer{}",
                        some_of(silent), refusals.empty() ? "" : fmt::format(" ({})", *refusals.begin())));
    }
    live::keep_plant_id(state_);
    const net::Credential next = net::renew_authority(authority(), in_use);
    write_open_renewal(state_, net::facts_of(next).authority, kind);
    net::write_private_file(state_.authority(), (stolen ? net::without_former_authority(next) : next).pem);
    gateways_.dial_again(state_);
}

Certificates::Laggards Certificates::hand_out(bool force) {
    for (const auto& [folder, facts] : by_folder()) {
        if (!is_current(folder)) reissue(folder, facts.holder);
    }
    Laggards laggards = await({.with_their_links = true});
    require_done(laggards, force,
                 ", and run this again. Until then both authorities are trusted. --force shuts those parts out");
    net::write_private_file(state_.authority(), net::without_former_authority(authority()).pem);
    return laggards;
}

Certificates::Laggards Certificates::retire_former(Retirement retirement, const std::set<std::string>& excused) {
    const std::uint32_t generation = net::facts_of(authority()).authority;
    for (const auto& [folder, facts] : by_folder()) {
        // No gateway sees the devices' hosts, so nothing shows that the air could do without the former authority.
        const bool keeps_both = !retirement.stolen && (folder == state_.air() || folder == state_.devices());
        if (!keeps_both && !is_current(folder)) reissue(folder, facts.holder);
    }
    constexpr std::string_view then = ", and run this again. Until then, those gateways trust the old authority";
    const Laggards laggards = await({.may_send = !retirement.stolen, .excused = excused});
    require_done(laggards, retirement.force, then);
    // The holder of the former authority can put any generation in a certificate, so time must pass too.
    gateways_.pause(net::retired_link_life);
    Laggards left = await({.may_send = !retirement.stolen, .with_their_links = true, .excused = laggards.gateways});
    require_done(left, retirement.force, then);
    live::record_oldest_authority(state_, generation);
    return left;
}

std::set<std::string> Certificates::renew_authority(Retirement retirement) {
    std::ignore = by_folder();  // A credential that is missing or damaged must stop it before it changes anything.
    require_right_date();
    retirement.stolen |= open_renewal() == OpenRenewal::after_theft;
    begin_or_resume(retirement.stolen);
    Laggards shut_out = net::trusts_former_authority(authority()) ? hand_out(retirement.force) : Laggards{};
    shut_out.all.merge(retire_former(retirement, shut_out.gateways).all);
    note_end();
    close_renewal(state_);
    return shut_out.all;
}

}  // namespace punctual::renewal
