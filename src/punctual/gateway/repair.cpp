#include "punctual/gateway/repair.hpp"

#include <algorithm>

namespace punctual {
namespace {

constexpr Duration offer_period = 2s;
constexpr Duration offer_life = 3 * offer_period;
constexpr Duration settling_time = 50ms;
constexpr Duration first_want_time = 500ms;
constexpr Duration answer_time = 1s;
constexpr Duration recent = 10min;
// A page is fetched while the last is being synced, but no more pile up in front of live batches.
constexpr std::size_t max_waiting_bytes = std::size_t{256} << 10;
constexpr std::size_t max_page_bytes = std::size_t{1} << 20;
constexpr Duration disk_wait = 1ms;

}  // namespace

void Repair::tick(Instant now) {
    std::vector<LinkId> working;
    for (const Ring::Member& member : ring_.others()) {
        if (member.works(now)) working.push_back(member.link.value());
    }
    if (!std::exchange(had_room_, log_.has_room()) && log_.has_room()) declined_ = {};
    const bool taken = std::erase_if(takers_, [&](const auto& taker) { return now >= taker.second.until; }) > 0;
    const bool news = std::exchange(offered_trust_, stores_.trust()) != stores_.trust() ||
                      (taken && ring_.others().size() >= home_disks);
    if (news || working != working_links_ || !offered_at_ || now - *offered_at_ >= offer_period) {
        working_links_ = std::move(working);
        offered_at_ = now;
        make_offers(now);
        // A write may have failed. At worst, one page is fetched twice.
        unsynced_ = {};
    }

    std::erase_if(donors_, [&](const auto& donor) { return now - donor.second.offered_at > offer_life; });
    Holdings missing;
    for (auto& [address, donor] : donors_) {
        settle(address, donor);
        missing.add(donor.missing);
    }
    unsynced_.remove(log_.holdings());
    counters_.batches_to_repair = missing.size();
    if (!missing.empty() || !log_.damaged().empty()) fetch_at_ = now;
}

void Repair::make_offers(Instant now) {
    const bool own_disk_works = log_.health_as_keeper(now) != wire::DiskHealth::failed;
    std::map<Address, Holdings> offers;
    for (const Holdings::Stream& stream : log_.holdings().streams()) {
        for (const Address keeper : ring_.keepers(now, stream.id.origin, own_disk_works)) offers[keeper].add(stream);
    }
    const std::set<Address> earlier = std::exchange(keepers_, {});
    for (const auto& [keeper, batches] : offers) {
        keepers_.insert(keeper);
        if (!earlier.contains(keeper)) takers_[keeper] = {UtcTime{}, now + first_want_time};
    }
    // An empty offer is sent too, since a peer may be waiting for one to end its doubt.
    for (const Ring::Member& member : ring_.others()) {
        if (!member.works(now)) continue;
        wire::Offer offer{std::move(offers[member.address])};
        stores_.describe(member.address, offer);
        if (offer.batches != log_.holdings()) offer.handing_out = handing_out(member.address);
        ring_.send(member, offer);
    }
}

// A stand-in that has lost its disk is not offered its copies again. So it stays in doubt until their home has them.
std::optional<UtcTime> Repair::handing_out(Address but) const {
    std::optional<UtcTime> earliest;
    for (const auto& [address, taker] : takers_) {
        if (address != but) earliest = std::min(earliest.value_or(taker.earliest), taker.earliest);
    }
    return earliest;
}

void Repair::on_offer(Instant now, Address from, const wire::Offer& offer) {
    stores_.on_offer(from, offer);
    Donor& donor = donors_[from];
    if (donor.missing.empty()) donor.not_before = now + settling_time;
    donor.missing = offer.batches;
    donor.offered_at = now;
    donor.reached.reset();
    settle(from, donor);
    // It may be far off in the ring, and neither a fetch nor an offer goes to a peer that is not watched.
    if (!offer.doubt && offer.departed.open.empty() && donor.missing.empty()) return;
    const bool wants_one_offer = offer.trust == wire::Offer::Trust::unconfirmed && donor.missing.empty();
    ring_.take_interest(from, now + (wants_one_offer ? 2 * beat_period : offer_life));
}

void Repair::settle(Address address, Donor& donor) {
    donor.missing.remove(log_.holdings());
    donor.missing.remove(declined_);
    if (donor.missing.empty()) stores_.on_level_with(address);
}

void Repair::on_wakeup(Instant now) {
    if (now < fetch_at_) return;
    fetch_at_ = never;
    if (log_.error()) return;
    if (log_.waiting_bytes() > max_waiting_bytes) {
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
            ring_.send(address, wire::Want{std::move(wanted), donor.reached});
        }
        fetch_at_ = std::min(fetch_at_, donor.answer_by.value_or(never));
    }
}

bool Repair::is_old(Instant now, std::optional<UtcTime> reached) const {
    return reached && *reached < clock_.utc(now) - recent;
}

void Repair::on_want(Address from, wire::Want want) {
    std::optional<BatchLog::Extent> extent = log_.newest_with(want.batches, want.resume);
    if (!extent && want.resume) extent = log_.newest_with(want.batches, std::nullopt);
    if (!extent) return ring_.send(from, wire::Page{});
    if (!reading_for_.insert(from).second) return;

    log_.read(*extent, std::nullopt,
              [this, from, wanted = std::move(want.batches), reached = extent->date](
                  Instant now, const std::vector<wire::Batch>& batches) {
                  reading_for_.erase(from);
                  wire::Page page{{}, reached};
                  std::size_t bytes = 0;
                  for (auto batch = batches.rbegin(); batch != batches.rend() && bytes < max_page_bytes; ++batch) {
                      if (!wanted.contains(batch->id)) continue;
                      page.batches.push_back(*batch);
                      bytes += sizeof(wire::Batch) + batch->rows.size();
                  }
                  if (!page.batches.empty()) {
                      const bool last = page.batches.size() == wanted.size();
                      takers_[from] = {last ? page.batches.back().times.from : UtcTime{}, now + offer_period};
                  }
                  std::reverse(page.batches.begin(), page.batches.end());
                  ring_.send(from, page);
              });
}

void Repair::on_page(Instant now, Address from, const wire::Page& page) {
    const auto found = donors_.find(from);
    if (found == donors_.end()) return;
    Donor& donor = found->second;
    donor.reached = page.reached;
    // What it offered has been trimmed or damaged since. Its next offer will say so.
    if (page.batches.empty()) donor.not_before = now + offer_period;

    std::size_t bytes = 0;
    std::vector<wire::Batch> lacked;
    for (const wire::Batch& batch : page.batches) {
        bytes += batch.rows.size();
        if (log_.holdings().contains(batch.id) || unsynced_.contains(batch.id)) continue;
        unsynced_.add(batch.id);
        lacked.push_back(batch);
    }
    declined_.add(log_.take_page(lacked, page.reached));
    if (is_old(now, page.reached)) {
        const double seconds = static_cast<double>(bytes) / static_cast<double>(config_.old_repair_bytes_per_s);
        next_old_page_ = std::max(next_old_page_, now) + scaled(1s, seconds);
    }
    donor.answer_by.reset();
    fetch_at_ = now;
}

}  // namespace punctual
