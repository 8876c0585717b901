#include "punctual/gateway/administrators.hpp"

#include <fmt/core.h>

#include <array>

#include "punctual/gateway/stored_format.hpp"

namespace punctual {
namespace {

constexpr const char* certificate_note = "certificate";

}  // namespace

Administrators::Administrators(const Notes& notes, Neighbours neighbours)
    : gateway_(std::move(neighbours)), last_certificate_(find_note<std::uint64_t>(notes, certificate_note)) {}

bool Administrators::on_bytes(Instant now, LinkId link, ByteView bytes) {
    const auto message = decode_message<wire::FromAdministrator>(bytes);
    if (!message) return false;
    Link& from = links_.at(link);
    std::visit(Overloaded{
                   [&](const wire::ListsRequest& /*request*/) {
                       gateway_.outlet.send(
                           link, wire::Lists{gateway_.directory.directory(), gateway_.revocations.names(),
                                             gateway_.flows_used(), gateway_.quorum.whole(), gateway_.renewals.keys(),
                                             gateway_.first_channels, gateway_.renewals.certificate_ends(),
                                             now - gateway_.plant_started});
                   },
                   [&](const wire::Renewal& renewal) {
                       from.renews = true;
                       gateway_.outlet.send(link, gateway_.renewals.on_administrator(renewal));
                   },
                   [&](const wire::Issued& issued) {
                       gateway_.audit.record(now, wire::AuditEvent::issue, from.name,
                                             {issued.client + ": " + issued.rights}, issued.client);
                   },
                   [&](const wire::Revoked& revoked) {
                       gateway_.revocations.revoke(now, revoked.names, from.name);
                       gateway_.revocations.set_unsure(false);
                   },
                   [&](const wire::DirectoryUpdate& update) {
                       if (update.directory.version > gateway_.directory.stamp().version)
                           gateway_.adopt(now, update.directory, from.name);
                   },
               },
               *message);
    return true;
}

void Administrators::record_renewals(Instant now) {
    const wire::Certificate* own = gateway_.renewals.certificate();
    const PlantKeys& keys = gateway_.renewals.keys();
    if (own != nullptr && last_certificate_ != own->serial)
        gateway_.log.set_note(certificate_note, to_note(own->serial));
    const bool is_new_certificate =
        own != nullptr && std::exchange(last_certificate_, own->serial).value_or(own->serial) != own->serial;
    if (!is_new_certificate && keys == last_keys_) return;
    const auto renewer = std::ranges::find_if(links_, [](const auto& link) { return link.second.renews; });
    const auto record = [&](const std::string& detail, std::uint64_t key) {
        gateway_.audit.record(now, wire::AuditEvent::renewal,
                              renewer != links_.end() ? renewer->second.name : folders_author, {detail},
                              std::to_string(key));
    };
    if (is_new_certificate) {
        record(fmt::format("certificate of {}: from authority {}, until {}", own->holder, own->authority,
                           to_the_second(own->expires)),
               own->serial);
    }
    const PlantKeys before = std::exchange(last_keys_, keys);
    // Otherwise it has only started, or caught up.
    if (keys == before || renewer == links_.end()) return;
    constexpr std::array stages{"in force", "announced", "issued to the devices", "switched to"};
    const bool is_plant_key = keys.stage != before.stage || keys.key != before.key;
    // `renew` begins by giving the keys in force a new version.
    if (!is_plant_key && keys.hop_renewals == before.hop_renewals) return;
    record(is_plant_key ? fmt::format("plant key: the new one is {}", stages.at(number(keys.stage)))
                        : fmt::format("hop key: number {}", keys.hop_renewals),
           keys.version);
}

void Administrators::report(Instant now) {
    record_renewals(now);
    for (auto& [link, administrator] : links_) {
        std::optional<wire::ListsSaved>& told = administrator.told;
        wire::ListsSaved saved = told.value_or(wire::ListsSaved{});
        saved.directory = gateway_.directory.saved_stamp();
        if (gateway_.revocations.saved()) saved.revoked = gateway_.revocations.names();
        saved.disk_fails = gateway_.log.health_as_keeper(now) == wire::DiskHealth::failed;
        saved.progress = progress_;
        saved.unsure = gateway_.quorum.is_unsure();
        if (saved == told) continue;
        gateway_.outlet.send(link, saved);
        told = std::move(saved);
    }
}

}  // namespace punctual
