#include "punctual/mesh/manage/plan_keeper.hpp"

#include <algorithm>

#include "punctual/mesh/manage/plan_codec.hpp"

namespace punctual::mesh {
namespace {

constexpr std::size_t edition_bytes = bytes_for(plan_version_bits);
/// The low end of the start. The tag covers all of it.
using ShortCycle = std::int16_t;
constexpr std::size_t notice_bytes = edition_bytes + sizeof(ShortCycle) + 1 + tag_bytes;
constexpr std::uint64_t ends_flag = 1;
constexpr std::uint64_t annexes_flag = 2;
static_assert(notice_bytes == SealedNotice::static_capacity);

/// A node that hears a notice late keeps its old links for this long, since they lead to those that are later still.
constexpr std::int64_t cycles_to_pass_on = 5;
/// After its switch a node must contend to tell a child, which spoils slots of the new plan.
constexpr std::int64_t cycles_for_stragglers = 10;
/// A cell whose gateway is dead is reached by contention, often over weak links. The top of a tree keeps trying
/// as long, since no other neighbour may tell its children, and each leads a whole branch.
constexpr std::int64_t cycles_for_orphans = 45;
/// Four beacons of each node repeat a notice.
constexpr std::int64_t cycles_in_beacons = 512;

/// For each purpose: the last that was delivered to all, and one that is being delivered.
constexpr int most_parts_for_a_purpose = 2;
/// A recorded piece is good for about a minute, in which the hop key hardly changes more often.
constexpr std::size_t most_retired_keys = 16;
/// Of all the parts of a device. Usual ones have under 200 bytes.
constexpr std::size_t most_held_bytes = std::size_t{3} << PlanPiece::size_bits;

void add_once(std::vector<Address>& list, Address address) {
    if (std::ranges::count(list, address) == 0) list.push_back(address);
}

}  // namespace

PlanKeeper::PlanKeeper(Address self, std::size_t radios, Hardware hardware, Epoch epoch)
    : self_(self), radios_(radios), hardware_(std::move(hardware)), epoch_(epoch) {}

const PlanKeeper::Held* PlanKeeper::find(Edition edition) const {
    const auto found = held_.find(edition);
    return found != held_.end() ? &found->second : nullptr;
}

std::optional<Key> PlanKeeper::find_key(KeyName name) const {
    const auto found =
        std::ranges::find_if(held_, [&](const auto& entry) { return name_of(entry.second.hop_key) == name; });
    return found != held_.end() ? std::optional(found->second.hop_key) : std::nullopt;
}

bool PlanKeeper::holds(PlanVersion version) const {
    return std::ranges::any_of(held_, [&](const auto& entry) { return entry.second.version == version; });
}

std::optional<PlanVersion> PlanKeeper::running() const {
    const Held* held = find(running_);
    return held != nullptr ? std::optional(held->version) : std::nullopt;
}

std::optional<PlanVersion> PlanKeeper::latest() const {
    return held_.empty() ? std::nullopt : std::optional(held_.rbegin()->second.version);
}

std::vector<Address> PlanKeeper::expected_neighbours() const {
    std::vector<Address> neighbours;
    for (const auto& [edition, held] : held_) {
        for (const Address neighbour : held.next_hops) add_once(neighbours, neighbour);
    }
    return neighbours;
}

bool PlanKeeper::store(PlanVersion version, const SealedAssignment& sealed, const ParcelKey& key) {
    const Edition edition = sealed.patches.value_or(version);
    const Held* before = find(edition);
    if (before != nullptr && before->version >= version) return false;
    const std::optional<NodePlan> plan = decode_plan(sealed.plan, self_, radios_, hardware_);
    const std::optional<Key> hop_key =
        sealed.wrapped_key ? key.wrap(*sealed.wrapped_key, version) : find_key(sealed.key_name);
    if (!plan || !hop_key) return false;
    Held held{version, sealed, *hop_key};
    if (std::ranges::count(retired_keys_, held.hop_key) > 0) return false;
    if (before != nullptr) {
        held.came_after = before->came_after;
        held.sealed.absent = before->sealed.absent;
    }
    for (const Link& link : plan->links) {
        if (link.use == Link::Use::rescue) continue;
        if (link.use != Link::Use::down) add_once(held.next_hops, link.neighbour);
        if (!link.gateway) add_once(link.use == Link::Use::down ? held.below : held.above, link.neighbour);
    }
    for (const CommandRoute& route : plan->routes) add_once(held.next_hops, route.way.next);
    held_[edition] = std::move(held);
    must_adopt_ |= edition == running_;
    make_room(edition);
    return true;
}

void PlanKeeper::forget_parts() {
    stop();
    held_.clear();
    must_adopt_ = lacks_a_part_ = false;
}

bool PlanKeeper::is_in_use(Edition edition) const {
    Edition used = running_;
    for (std::size_t step = 0; step < held_.size() && used != edition && held_.contains(used); ++step)
        used = held_.at(used).came_after;
    return used == edition;
}

void PlanKeeper::make_room(Edition added) {
    std::map<std::optional<Address>, int> counts;
    std::size_t bytes = 0;
    std::vector<Edition> surplus;
    for (auto entry = held_.rbegin(); entry != held_.rend(); ++entry) {
        const auto& [edition, held] = *entry;
        bytes += held.sealed.plan.size();
        const bool is_surplus = ++counts[held.sealed.absent] > most_parts_for_a_purpose;
        if ((is_surplus || bytes > most_held_bytes) && edition != added && !is_in_use(edition))
            surplus.push_back(edition);
    }
    for (const Edition edition : surplus) held_.erase(edition);
}

void PlanKeeper::change_key(Edition edition) {
    if (retired_keys_.size() == most_retired_keys) retired_keys_.erase(retired_keys_.begin());
    if (hop_key_) retired_keys_.push_back(*hop_key_);
    const std::optional<Key> last = std::exchange(hop_key_, held_.at(edition).hop_key);
    key_edition_ = edition;
    latest_word_ = passed_on_ = -1;
    std::erase_if(held_, [&](const auto& other) {
        const Key& key = other.second.hop_key;
        return other.first != running_ && (key == last || (other.first < edition && key != hop_key_));
    });
}

Edition PlanKeeper::ran_when_made(Edition edition) const {
    const std::int64_t made_in = static_cast<std::int64_t>(edition) * 1ms / Timing(hardware_).cycle();
    Edition ran = running_;
    // A gateway may die before the first plan has started.
    for (const auto& [first, held] : held_) {
        if (running_ == 0 && !held.sealed.absent && first < edition) ran = first;
    }
    for (std::size_t step = 0; step < held_.size() && held_.contains(ran); ++step) {
        const Held& held = held_.at(ran);
        if (!held.sealed.absent || (ran != edition && held.start_cycle <= made_in)) break;
        ran = held.came_after;
    }
    return ran;
}

void PlanKeeper::follow(const Notice& notice) {
    if (notice.start_cycle < latest_word_) return;
    latest_word_ = notice.start_cycle;
    lacks_a_part_ = false;
    const Edition replaced = ran_when_made(notice.edition);
    const Edition wanted = notice.ends ? replaced : notice.edition;
    if (wanted == running_) return;
    const auto next = held_.find(wanted);
    if (next == held_.end()) return void(lacks_a_part_ = true);

    Held& held = next->second;
    if (held.sealed.absent && !notice.ends) {
        held.came_after = replaced;
        held.start_cycle = notice.start_cycle;
    }
    running_ = next->first;
    start_cycle_ = notice.start_cycle;
    must_adopt_ = true;
    std::erase_if(held_, [&](const auto& other) {
        const bool is_replaced = !held.sealed.absent && !other.second.sealed.absent;
        return (other.first < running_ && is_replaced) || std::ranges::count(retired_keys_, other.second.hop_key) > 0;
    });
}

void PlanKeeper::start(PlanVersion version, std::int64_t cycle) {
    const auto held = std::ranges::find_if(held_, [&](const auto& entry) { return entry.second.version == version; });
    if (held == held_.end()) return;
    const Edition edition = held->first;
    if (held->second.hop_key != hop_key_ && (edition > key_edition_ || cycle >= latest_word_)) change_key(edition);
    follow({edition, cycle});
}

decltype(Parcel::sealed) PlanKeeper::seal(const Notice& notice, const Key& hop_key) const {
    decltype(Parcel::sealed) bytes;
    put_uint(bytes, notice.edition, edition_bytes);
    put_uint(bytes, static_cast<std::uint64_t>(notice.start_cycle), sizeof(ShortCycle));
    put_uint(bytes, (notice.ends ? ends_flag : 0) | (notice.annexes ? annexes_flag : 0), 1);
    Buffer covered = encoded(notice);
    covered.insert(covered.begin(), 'n');
    put_uint(covered, number(epoch_), sizeof(Epoch));
    put_uint(bytes, CmacKey(hop_key).tag(covered), tag_bytes);
    return bytes;
}

bool PlanKeeper::take_notice(std::int64_t cycle, const Parcel& parcel) {
    if (parcel.sealed.size() != notice_bytes) return false;
    ByteReader in(view(parcel.sealed));
    Notice notice{in.take_uint(edition_bytes),
                  cycle + static_cast<ShortCycle>(in.take_uint(sizeof(ShortCycle)) - cycle)};
    const std::uint64_t flags = in.take_uint(1);
    notice.ends = (flags & ends_flag) != 0;
    notice.annexes = (flags & annexes_flag) != 0;
    if (notice.annexes && !held_.contains(notice.edition)) return false;
    const Held* keyed = held_.contains(notice.edition) || parcel.is_overheard ? find(notice.edition) : find(running_);
    if (keyed == nullptr || seal(notice, keyed->hop_key) != parcel.sealed) return false;
    if (keyed->hop_key != hop_key_) {
        if (notice.edition < key_edition_ || notice.ends) return false;
        change_key(notice.edition);
    }
    if (notice.start_cycle <= passed_on_) return true;
    pass_on(notice, keyed->hop_key, cycle + cycles_to_pass_on, parcel.is_overheard);
    const bool had_links = running_ != 0;
    follow(notice);
    if (must_adopt_ && had_links) start_cycle_ = std::max(start_cycle_, cycle + cycles_to_pass_on);
    return true;
}

void PlanKeeper::pass_on(const Notice& notice, const Key& hop_key, std::int64_t switch_cycle, bool is_overheard) {
    const bool is_late = is_overheard || switch_cycle >= notice.start_cycle + cycles_to_pass_on;
    switch_cycle = std::max(switch_cycle, notice.start_cycle);
    passed_on_ = notice.start_cycle;
    told_ = seal(notice, hop_key);
    untold_ = {{broadcast, switch_cycle + cycles_in_beacons}};
    const Held* held = find(running_);
    const Held* next = notice.ends ? nullptr : find(notice.edition);
    const auto tell = [&](const std::vector<Address>& neighbours, std::int64_t grace) {
        for (const Address neighbour : neighbours) {
            if (std::ranges::count(untold_, neighbour, &std::pair<Address, std::int64_t>::first) == 0)
                untold_.emplace_back(neighbour, switch_cycle + grace);
        }
    };
    orphans_ = next != nullptr ? next->sealed.orphans : std::vector<Opening>();
    for (const Opening& orphan : orphans_) tell({orphan.node}, cycles_for_orphans);
    // A dead gateway's cell is entered at its edge, and its own links carry the notice on from there.
    const bool is_orphan = is_late || (next != nullptr && next->sealed.is_orphan);
    if (held != nullptr && is_orphan) tell(held->above, cycles_for_stragglers);
    if (held != nullptr) tell(held->below, held->above.empty() ? cycles_for_orphans : cycles_for_stragglers);
    if (held == nullptr && next != nullptr && next->sealed.absent) tell(next->below, cycles_for_orphans);
}

Parcel PlanKeeper::take_parcel() {
    Parcel parcel{.direction = Direction::down,
                  .device = untold_.back().first,
                  .sealed = told_,
                  .useless_at = NetworkTime{untold_.back().second * Timing(hardware_).cycle()}};
    for (const Opening& opening : orphans_) {
        if (opening.node == parcel.device && opening.channel != 0 && parcel.openings.size() < most_openings)
            parcel.openings.push_back(opening);
    }
    untold_.pop_back();
    return parcel;
}

std::optional<Assignment> PlanKeeper::take_assignment() {
    if (!std::exchange(must_adopt_, false)) return std::nullopt;
    const Held& held = held_.at(running_);
    return Assignment{decode_plan(held.sealed.plan, self_, radios_, hardware_).value(),
                      NetworkTime{start_cycle_ * Timing(hardware_).cycle()}, held.hop_key};
}

}  // namespace punctual::mesh
