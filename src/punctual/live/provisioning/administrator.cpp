#include "punctual/live/provisioning/administrator.hpp"

#include <fmt/format.h>
#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "punctual/core/names.hpp"
#include "punctual/core/overloaded.hpp"
#include "punctual/gateway/directory_keeper.hpp"
#include "punctual/live/provisioning/key_files.hpp"
#include "punctual/live/provisioning/lists_in_force.hpp"
#include "punctual/live/provisioning/renewal_record.hpp"
#include "punctual/live/provisioning/revoked_list.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::live {
namespace {

/// How long it waits after the last news for gateways that it can do without, or if none has taken its call.
constexpr Duration short_patience = 2s;
/// The same for gateways that it needs and has links to. Sixty starved ones have taken tens of seconds over a change.
constexpr Duration long_patience = 30s;

/// For the audit trail, such as "administrator alice@eng-1". Whoever has the authority could give any name.
std::string name_with_user(std::string_view role) {
    constexpr std::size_t most_bytes = 64;
    std::array<char, most_bytes> host{};
    gethostname(host.data(), host.size() - 1);
    const passwd* user = getpwuid(getuid());  // NOLINT(concurrency-mt-unsafe): no other thread asks for users.
    const std::string name =
        fmt::format("{} {}@{}", role, user != nullptr ? user->pw_name : std::to_string(getuid()), host.data())
            .substr(0, most_bytes);
    return flaw_in_text(name).empty() ? name : std::string(role);
}

}  // namespace

client::Access access_with_authority(const StateFolder& state, std::string_view role) {
    const Path file = state.root / client::addresses_file;
    // Any client that the folder has may have been revoked since it was backed up. This one is never written down.
    net::Credential credential =
        net::issue({net::read_file(state.authority())}, {name_with_user(role), net::Rights::authority});
    credential.is_drill = is_drill(state);
    return {exists(file) ? client::read_addresses(file) : client::Addresses{}, std::move(credential)};
}

Administrator::Administrator(net::Loop& loop, const StateFolder& state, const client::Addresses& other,
                             InDoubt in_doubt)
    : state_(state),
      in_doubt_(in_doubt),
      seen_in_force_(lists_seen_in_force(state)),
      revoked_(revoked_clients(state)),
      keys_(readable_keys(state.root, read_founding_key(state)).value_or(PlantKeys{})),
      waker_(loop, host::machine_clock(), {[] { return never; }, [](Instant /*now*/) {}}),
      wire_(waker_),
      dialer_(loop, access_with_authority(state), wire_) {
    wire_.serve(*this);
    dialer_.start();
    client::Access access = dialer_.access();
    for (const auto& [name, endpoint] : other.gateways) {
        if (std::exchange(access.addresses.gateways[name], endpoint) != endpoint)
            wire_.dial(gateway_connector(loop, access, name));
    }
}

std::uint64_t Administrator::newest_version() const {
    std::uint64_t newest = 0;
    for (const auto& [gateway, saved] : saved_) newest = std::max(newest, saved.directory.version);
    return newest;
}

std::map<std::string, wire::ListsSaved> Administrator::reports() const {
    std::map<std::string, wire::ListsSaved> all;
    for (const auto& [id, link] : links_) all[link.gateway] = link.report;
    return all;
}

GatewayLists Administrator::read(const Directory& known) {
    for (auto& [id, link] : links_) link.has_read = false;
    exchange(
        wire::ListsRequest{}, [](const Link& link) { return !link.has_read; },
        [&] { return lists_.is_complete(lists_.members(known)); });
    return std::exchange(lists_, {});
}

std::string Administrator::doubt() const {
    const auto waits = [](const auto& link) { return link.second.report.unsure && !link.second.doubt.empty(); };
    return !links_.empty() && std::ranges::all_of(links_, waits) ? links_.begin()->second.doubt : "";
}

Confirmations Administrator::revoke(const std::set<std::string>& names, const Voters& members) {
    // The names would set the gateways serving.
    if (const std::string why = doubt(); !why.empty()) throw BadInput(why);
    return write(wire::Revoked{{names.begin(), names.end()}}, members,
                 [&](const std::string& gateway) { return std::ranges::includes(saved_[gateway].revoked, names); });
}

bool Administrator::announce(const wire::Issued& issued) {
    if (links_.empty()) return false;
    Buffer message;
    for (auto& [id, link] : links_) {
        link.has_read = false;
        wire_.send(id, encode_message<wire::FromAdministrator>(message, issued));
    }
    exchange(
        wire::ListsRequest{}, [](const Link& link) { return !link.has_read; }, [] { return true; });
    return !std::exchange(lists_, {}).empty();
}

Confirmations Administrator::put_in_force(const Directory& directory) {
    const wire::DirectoryStamp stamp = stamp_of(directory);
    Confirmations result = write(wire::DirectoryUpdate{directory}, Voters(directory), [&](const std::string& gateway) {
        return saved_[gateway].directory.version >= stamp.version;
    });
    for (const std::string& gateway : result.confirmed) {
        if (saved_[gateway].directory.checksum == stamp.checksum) continue;
        throw std::runtime_error(fmt::format("{} has taken another change at the same time. Run this again", gateway));
    }
    if (!result.confirmed.empty()) note_seen(directory);
    return result;
}

std::map<std::string, wire::RenewalState> Administrator::renew(const std::map<std::string, wire::Renewal>& requests) {
    for (const auto& [gateway, request] : requests)
        encode_message<wire::FromAdministrator>(own_requests_[gateway], request);
    renewals_.clear();
    exchange(
        wire::Renewal{}, [this](const Link& link) { return !renewals_.contains(link.gateway); }, [] { return true; });
    own_requests_.clear();
    std::erase_if(renewals_, [&](const auto& answer) { return !requests.contains(answer.first); });
    return renewals_;
}

Confirmations Administrator::write(const wire::FromAdministrator& request, const Voters& members,
                                   const std::function<bool(const std::string&)>& has_it) {
    const auto count = [&] {
        Confirmations result;
        for (const auto& [address, gateway] : members.names)
            (has_it(gateway) ? result.confirmed : result.silent).push_back(gateway);
        result.by_majority = members.quorum.is_majority([&](Address each) { return has_it(members.names.at(each)); });
        return result;
    };
    exchange(
        request, [&](const Link& link) { return !has_it(link.gateway) && !saved_[link.gateway].disk_fails; },
        [&] { return count().by_majority; });
    return count();
}

void Administrator::exchange(const wire::FromAdministrator& request, const std::function<bool(const Link&)>& awaits,
                             const std::function<bool()>& enough) {
    encode_message<wire::FromAdministrator>(request_, request);
    for (const auto& [id, link] : links_) send_request(id);
    news_at_ = net::machine_now();
    for (;;) {
        if (!retired_.empty()) throw BadInput(retired_);
        if (!later_gateway_.empty()) {
            throw std::runtime_error(fmt::format(
                "the lists of {} have what only a later release knows: install that release here", later_gateway_));
        }
        const bool awaited = std::ranges::any_of(links_, [&](const auto& link) { return awaits(link.second); });
        const Duration patience = awaited && !enough() ? long_patience : short_patience;
        // If some gateways answer but too few, the rest may be starting too.
        const bool may_come = wire_.dialling() || (!links_.empty() && !enough());
        if ((!awaited && !may_come) || net::machine_now() - news_at_ > patience) break;
        waker_.loop().run_until([] { return false; }, 2ms);
    }
    request_.clear();
    if (const std::string others = wire_.other_versions(); !others.empty() && !enough())
        throw std::runtime_error(others);
}

void Administrator::on_link_up(Instant /*now*/, LinkId link, const Peer& peer) { links_[link] = {peer.name}; }

void Administrator::greet(LinkId link, const wire::ListsSaved& report) {
    Buffer message;
    if (report.unsure) {
        // It is no witness of later renewals, and the state folder may have gone back with it.
        try {
            recall_renewals(state_);
        } catch (const BadInput& error) {
            retired_ = error.what();
            return;
        }
        keys_ = StateKeys(state_).renewed;
        // Keys and lists revoke devices, so it must have them before it serves.
        wire_.send(link, encode_message<wire::FromAdministrator>(message, wire::Renewal{keys_}));
        if (seen_in_force_.version > report.directory.version)
            wire_.send(link, encode_message<wire::FromAdministrator>(message, wire::DirectoryUpdate{seen_in_force_}));
        if (in_doubt_ == InDoubt::wait)
            links_.at(link).doubt = doubt_about_lists(state_, seen_in_force_, report.directory.version);
    }
    // Even if there are none: gateways that have all been restored wait to hear it.
    const wire::Revoked names{{revoked_.begin(), revoked_.end()}};
    if (links_.at(link).doubt.empty()) wire_.send(link, encode_message<wire::FromAdministrator>(message, names));
    if (!request_.empty()) send_request(link);
}

void Administrator::note_seen(const Directory& lists) {
    if (lists.version > seen_in_force_.version) note_in_force(state_, seen_in_force_ = lists);
}

void Administrator::send_request(LinkId link) {
    if (!links_.at(link).was_greeted || !retired_.empty()) return;
    const auto own = own_requests_.find(links_.at(link).gateway);
    wire_.send(link, own != own_requests_.end() ? own->second : request_);
}

bool Administrator::remind(LinkId link, const wire::Lists& lists) {
    if (lists.keys >= keys_) return false;
    Buffer message;
    wire_.send(link, encode_message<wire::FromAdministrator>(message, wire::Renewal{keys_}));
    wire_.send(link, encode_message<wire::FromAdministrator>(message, wire::ListsRequest{}));
    return true;
}

void Administrator::on_link_message(Instant /*now*/, LinkId link, ByteView message) {
    auto decoded = decode_message<wire::ToAdministrator>(message);
    Link& from = links_.at(link);
    if (!decoded) {
        const Undecoded why = why_undecoded<wire::ToAdministrator>(message);
        if (why == Undecoded::later_contents) later_gateway_ = from.gateway;
        if (why == Undecoded::malformed) wire_.close(link);
        return;
    }
    std::visit(Overloaded{
                   [&](wire::Lists& lists) {
                       if (!std::exchange(from.was_reminded, true) && remind(link, lists)) return;
                       from.has_read = true;
                       // The state folder may be from before some gateways were added.
                       if (lists.directory.version > lists_.version()) follow(lists.directory);
                       note_seen(lists.directory);
                       lists_.add(from.gateway, std::move(lists));
                   },
                   [&](wire::RenewalState& state) { renewals_[from.gateway] = std::move(state); },
                   [&](wire::ListsSaved& saved) {
                       if (!std::exchange(from.was_greeted, true)) greet(link, saved);
                       from.report = saved;
                       saved_[from.gateway] = std::move(saved);
                   },
               },
               *decoded);
    news_at_ = net::machine_now();
}

void Administrator::on_link_down(Instant /*now*/, LinkId link) { links_.erase(link); }

}  // namespace punctual::live
