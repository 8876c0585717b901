#include "punctual/gateway/administrators.hpp"

namespace punctual {

bool Administrators::on_bytes(Instant now, LinkId link, ByteView bytes) {
    const auto message = decode_message<wire::FromAdministrator>(bytes);
    if (!message) return false;
    std::visit(Overloaded{
                   [&](const wire::ListsRequest& /*request*/) {
                       gateway_.outlet.send(
                           link, wire::Lists{gateway_.directory.directory(), gateway_.revocations.names(),
                                             gateway_.flows_used(), gateway_.quorum.whole(), gateway_.renewals.keys(),
                                             gateway_.first_channels, gateway_.renewals.certificate_ends(),
                                             now - gateway_.plant_started});
                   },
                   [&](const wire::Renewal& renewal) {
                       gateway_.outlet.send(link, gateway_.renewals.on_administrator(renewal));
                   },
                   [&](const wire::Revoked& revoked) {
                       gateway_.revocations.revoke(now, revoked.names);
                       gateway_.revocations.set_unsure(false);
                   },
                   [&](const wire::DirectoryUpdate& update) {
                       if (update.directory.version > gateway_.directory.stamp().version)
                           gateway_.adopt(now, update.directory);
                   },
               },
               *message);
    return true;
}

void Administrators::report(Instant now) {
    for (auto& [link, told] : told_) {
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
