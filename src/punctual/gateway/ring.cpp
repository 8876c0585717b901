#include "punctual/gateway/ring.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "punctual/core/membership.hpp"

namespace punctual {
namespace {

// Three pings. Nothing waits for this: until then the third copy stands in for the silent peer's.
constexpr Duration silence = 350ms;

/// How far round the ring `to` is from `from`.
std::uint16_t distance(Address from, Address to) { return static_cast<std::uint16_t>(number(to) - number(from)); }

}  // namespace

bool Ring::Member::answers(Instant now) const { return answered && now - *answered <= silence; }

void Ring::set_directory(const Directory& directory) {
    lists_version_ = directory.version;
    quorum_ = Quorum(directory);
    changing_ = changing_gateway(directory);
    stage_.reset();
    if (directory.membership.change) stage_ = directory.membership.change->stage;
    is_listed_ = needs_last_resort_ = false;
    std::vector<Member> members;
    for (const DeviceEntry& device : directory.devices) {
        if (device.role != Role::gateway) continue;
        if (device.address == self_) {
            self_name_ = device.name;
            is_listed_ = true;
            continue;
        }
        const Member* known = find(device.address);
        members.push_back(known != nullptr ? *known : Member{device.address});
        members.back().name = device.name;
        members.back().is_new = is_changing(device.address) && stage_ == GatewayChange::Stage::catching_up;
    }
    std::sort(members.begin(), members.end(), [&](const Member& a, const Member& b) {
        return distance(self_, a.address) < distance(self_, b.address);
    });
    others_ = std::move(members);
}

void Ring::on_link_up(Instant now, LinkId link, Address address) {
    for (Member& member : others_) {
        if (member.address != address || member.link == link) continue;
        member.link = link;
        member.answered.reset();
        ping(now, member);
    }
}

void Ring::on_link_down(Instant now, LinkId link) {
    for (Member& member : others_) {
        if (member.link != link) continue;
        member.link.reset();
        member.answered.reset();
        member.lost_at = member.lost_at.value_or(now);
    }
}

void Ring::on_pong(Instant now, Address from, const wire::Pong& pong) {
    for (Member& member : others_) {
        if (member.address != from || pong.ping_sent_at > now) continue;
        member.answered = pong.ping_sent_at;
        member.lost_at.reset();
        member.pong = pong;
        member.round_trip = now - pong.ping_sent_at;
    }
}

void Ring::on_saved_lists(Address from, std::uint64_t version) {
    for (Member& member : others_) {
        if (member.address == from) member.saved_lists = version;
    }
}

void Ring::ping(Instant now, Member& member) {
    if (!member.answers(now)) member.lost_at = member.lost_at.value_or(now);
    send(member, wire::Ping{now});
}

void Ring::walk(Address origin, auto&& visit) const {
    // Place 0 is this gateway. An origin that has left the plant is followed by the next that is still in it.
    const std::size_t size = others_.size() + 1;
    const auto before = [&](const Member& member) { return distance(self_, member.address) < distance(self_, origin); };
    const std::size_t start = origin == self_ ? 0 : 1 + std::count_if(others_.begin(), others_.end(), before);
    for (std::size_t step = 0; step < size; ++step) {
        const std::size_t place = (start + step) % size;
        if (!visit(place == 0 ? nullptr : &others_[place - 1])) return;
    }
}

void Ring::watch(Instant now, const Holdings& held) {
    std::set<Address> watched;
    const auto watch_from = [&](Address origin, std::size_t enough) {
        walk(origin, [&](const Member* member) {
            if (member != nullptr) watched.insert(member->address);
            return (member != nullptr && (!member->works_well(now) || member->pong.crowded)) || --enough > 0;
        });
    };
    // One more than the home, to have a spare at hand. A peer that is not known to work is not counted, so when many
    // go at once, all the rest are tried at once.
    watch_from(self_, home_disks + 1);
    std::optional<Address> last;
    for (const Holdings::Stream& stream : held.streams()) {
        if (std::exchange(last, stream.id.origin) != stream.id.origin) watch_from(stream.id.origin, home_disks);
    }
    for (Member& member : others_) {
        if (watched.contains(member.address) || now < member.of_interest_until) {
            ping(now, member);
        } else if (member.link) {
            member.lost_at.reset();
        }
    }
}

void Ring::review_last_resort(Instant now, bool own_disk_works) {
    if (stage_ != GatewayChange::Stage::retiring) return;
    const auto peers = std::ranges::count_if(
        others_, [&](const Member& member) { return member.works(now) && !is_changing(member.address); });
    needs_last_resort_ = peers + (own_disk_works && !is_changing(self_) ? 1 : 0) < 2;
}

bool Ring::is_unenrolled(Address gateway) const {
    if (std::ranges::count(unenrolled_, gateway) == 0) return false;
    // A blank disk knows of nobody until the first offer, so it goes by each peer's word.
    const Member* peer = find(gateway);
    return peer == nullptr || peer->pong.unenrolled || std::ranges::count(unenrolled_, self_) == 0;
}

bool Ring::counts(Address gateway) const {
    if (is_unenrolled(gateway)) return false;
    if (is_changing(gateway)) return stage_ == GatewayChange::Stage::leaving || needs_last_resort_;
    return gateway == self_ ? is_listed_ : find(gateway) != nullptr;
}

void Ring::take_interest(Address address, Instant until) {
    for (Member& member : others_) {
        if (member.address == address) member.of_interest_until = std::max(member.of_interest_until, until);
    }
}

const Ring::Member* Ring::find(Address address) const {
    const auto place = std::partition_point(others_.begin(), others_.end(), [&](const Member& member) {
        return distance(self_, member.address) < distance(self_, address);
    });
    return place != others_.end() && place->address == address ? &*place : nullptr;
}

std::string Ring::name_of(Address address) const {
    if (address == self_) return self_name_;
    const Member* member = find(address);
    return member != nullptr ? member->name : fmt::format("gateway {}", number(address));
}

std::vector<Address> Ring::keepers(Instant now, Address origin, bool own_disk_works, bool own_disk_crowded) const {
    std::vector<Address> found;
    std::size_t passed = 0;
    std::size_t working = 0;
    std::size_t with_room = 0;
    const auto lacks_disks = [&] { return passed < home_disks || working < 2; };
    walk(origin, [&](const Member* member) {
        const std::size_t weight = counts(member != nullptr ? member->address : self_) ? 1 : 0;
        const bool crowded = member != nullptr ? member->pong.crowded : own_disk_crowded;
        if (member != nullptr ? member->works(now) : own_disk_works) {
            if (member != nullptr && (lacks_disks() || !crowded)) found.push_back(member->address);
            working += weight;
            with_room += crowded ? 0 : weight;
        }
        passed += weight;
        return lacks_disks() || with_room < 2;
    });
    return found;
}

}  // namespace punctual
