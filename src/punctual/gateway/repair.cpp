#include "punctual/gateway/repair.hpp"

#include <algorithm>

#include "punctual/gateway/short_holdings.hpp"

namespace punctual {
namespace {

constexpr Duration offer_period = 2s;
constexpr Duration repair_offer_life = 3 * offer_period;
constexpr Duration settling_time = 50ms;
constexpr Duration answer_time = 1s;
// Pages are fetched while the last are being synced, but no more than share the next two syncs.
constexpr std::size_t max_unsynced_bytes = 2 * BatchLog::shared_page_bytes;
constexpr Duration disk_wait = 1ms;

}  // namespace

void Repair::tick(Instant now) {
    pages_.tick();
    std::vector<LinkId> working;
    for (const Ring::Member& member : ring_.others()) {
        if (member.works(now)) working.push_back(member.link.value());
    }
    if (!std::exchange(had_room_, log_.has_room()) && log_.has_room()) declined_ = {};
    const bool news = stores_.take_news();
    if (std::exchange(owes_answer_, false) || news || working != working_links_ || !offered_at_ ||
        now - *offered_at_ >= offer_period) {
        working_links_ = std::move(working);
        offered_at_ = now;
        make_offers(now);
        // A write may have failed. At worst, one page is fetched twice.
        unsynced_ = {};
    }

    std::erase_if(donors_, [&](const auto& donor) { return now - donor.second.offered_at > repair_offer_life; });
    Holdings missing;
    for (auto& [address, donor] : donors_) {
        settle(address, donor);
        missing.add(donor.missing);
    }
    unsynced_.remove(log_.holdings());
    counters_.batches_to_repair = missing.size();
    log_.give_up_damage(std::bind_front(&Repair::have_peers_trimmed, this, now));
    if (!missing.empty() || !log_.damaged().empty()) fetch_at_ = now;
}

bool Repair::have_peers_trimmed(Instant now, const wire::Damage& find) const {
    const auto may_have_it = [&](const Ring::Member& member) {
        const auto donor = donors_.find(member.address);
        if (donor == donors_.end()) return member.lost_at || member.answers(now);
        Holdings unasked = find.batches;
        unasked.remove(donor->second.lacks);
        return !unasked.empty() || donor->second.damaged.overlaps(find.batches) ||
               !log_.expiry().is_past(donor->second.trimmed, find.times.from);
    };
    return !donors_.empty() && std::ranges::none_of(ring_.others(), may_have_it);
}

void Repair::on_directory() {
    for (auto& [address, donor] : donors_) donor.is_current = donor.was_level = false;
}

void Repair::make_offers(Instant now) {
    const bool own_disk_works = log_.health_as_keeper(now) != wire::DiskHealth::failed;
    std::map<Address, Holdings> offers;
    for (const Holdings::Stream& stream : log_.holdings().streams()) {
        for (const Address keeper : ring_.keepers(now, stream.id.origin, own_disk_works, log_.is_crowded()))
            offers[keeper].add(stream);
    }
    // An empty offer is sent too, since a peer may be waiting for one, to catch up.
    for (const Ring::Member& member : ring_.others()) {
        if (!member.works(now)) continue;
        wire::Offer offer{coarsened(offers[member.address])};
        offer.coarse = offer.batches != offers[member.address];
        stores_.describe(member.address, offer);
        offer.damage.batches = coarsened(offer.damage.batches);
        offer.stored_bytes = counters_.stored_bytes;
        offer.keeps_for = config_.retention.age;
        if (const auto donor = donors_.find(member.address); donor != donors_.end() && donor->second.awaits_taken) {
            offer.taken = donor->second.offered;
            offer.taken.remove(donor->second.missing);
            offer.taken = newest_runs(offer.taken);
        }
        ring_.send(member, offer);
    }
}

void Repair::on_offer(Instant now, Address from, const wire::Offer& offer) {
    stores_.on_offer(now, from, offer);
    Donor& donor = donors_[from];
    if (donor.missing.empty()) donor.not_before = now + settling_time;
    donor.missing = offer.batches;
    donor.damaged = offer.damage.batches;
    donor.trimmed = offer.trimmed;
    donor.is_coarse = offer.coarse;
    donor.offered = offer.awaits_taken ? offer.batches : Holdings{};
    const bool begins_to_wait = !std::exchange(donor.awaits_taken, offer.awaits_taken) && offer.awaits_taken;
    owes_answer_ = owes_answer_ || begins_to_wait;
    // Logs that their disks limit differ a little, and so do the rows that they have trimmed.
    const std::uint64_t room = std::min(config_.retention.bytes, counters_.stored_bytes + counters_.stored_bytes / 4);
    const bool is_larger = offer.stored_bytes > room + PageServer::most_page_bytes;
    donor.keeps_more = is_larger || offer.keeps_for > config_.retention.age;
    donor.declined_some = false;
    donor.offered_at = now;
    donor.is_current = true;
    donor.reached.reset();
    settle(from, donor);
    // It may be far off in the ring, and neither a fetch nor an offer goes to a peer that is not watched.
    if (offer.awaits_taken || !donor.missing.empty()) ring_.take_interest(from, now + repair_offer_life);
    if (offer.awaits_offer) ring_.take_interest(from, now + 2 * beat_period);
}

void Repair::settle(Address address, Donor& donor) {
    const bool lacked_some = !donor.missing.empty();
    donor.missing.remove(log_.holdings());
    donor.declined_some = donor.declined_some || donor.missing.overlaps(declined_);
    donor.missing.remove(declined_);
    if (!donor.missing.empty()) return;
    donor.was_level = donor.is_current;
    stores_.on_level_with(address);
    owes_answer_ = owes_answer_ || (lacked_some && donor.awaits_taken);
}

void Repair::on_wakeup(Instant now) {
    if (now < fetch_at_) return;
    fetch_at_ = never;
    if (log_.error()) return;
    if (log_.waiting_bytes() > max_unsynced_bytes || log_.awaits_packing()) {
        fetch_at_ = now + disk_wait;
        return;
    }

    // Donors are asked side by side, each for what no earlier one has, so that no batch is sent twice.
    Holdings spoken_for = unsynced_;
    for (auto& [address, donor] : donors_) {
        if (donor.answer_by && now >= *donor.answer_by) {
            donor.answer_by.reset();
            donor.not_before = now + answer_time;
        }
        const Ring::Member* member = ring_.find(address);
        if (member == nullptr || !member->answers(now) || now < donor.not_before) continue;
        settle(address, donor);
        Holdings wanted = donor.missing;
        // A copy that this disk held as a stand-in is not offered to it again.
        wanted.add(log_.damaged());
        wanted.remove(declined_);
        wanted.remove(spoken_for);
        spoken_for.add(wanted);
        if (!donor.answer_by && !wanted.empty()) {
            if (is_old(now, donor.reached) && now < next_old_page_) {
                fetch_at_ = std::min(fetch_at_, next_old_page_);
                continue;
            }
            donor.answer_by = now + answer_time;
            ring_.send(address, wire::Want{newest_runs(wanted), donor.reached});
        }
        fetch_at_ = std::min(fetch_at_, donor.answer_by.value_or(never));
    }
}

bool Repair::is_old(Instant now, std::optional<UtcTime> reached) const {
    return reached && *reached < clock_.utc(now) - BatchLog::recent;
}

void Repair::on_page(Instant now, Address from, const wire::Page& page) {
    const auto found = donors_.find(from);
    if (found == donors_.end() || !page.lacks.well_formed()) return;
    Donor& donor = found->second;
    donor.reached = page.reached;
    donor.lacks = page.lacks;
    if (donor.is_coarse && donor.missing.overlaps(page.lacks)) {
        donor.missing.remove(page.lacks);
    } else if (page.batches.empty()) {
        // What it offered has been trimmed or damaged since. Its next offer will say so.
        donor.not_before = now + offer_period;
    }

    std::size_t bytes = 0;
    wire::Page lacked{{}, page.reached, page.birth, page.age_clock, {}, page.gain};
    for (const wire::Batch& batch : page.batches) {
        bytes += batch.rows.size();
        if (log_.holdings().contains(batch.id) || unsynced_.contains(batch.id)) continue;
        unsynced_.add(batch.id);
        lacked.batches.push_back(batch);
    }
    had_room_ = had_room_ && log_.has_room();
    declined_.add(log_.take_page(lacked));
    if (is_old(now, page.reached)) {
        bytes = std::min(bytes, page.stored_bytes.value_or(bytes));
        const double seconds = static_cast<double>(bytes) / static_cast<double>(config_.old_repair_bytes_per_s);
        next_old_page_ = std::max(next_old_page_, now) + scaled(1s, seconds);
    }
    donor.answer_by.reset();
    fetch_at_ = now;
}

}  // namespace punctual
