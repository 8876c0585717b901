#include "punctual/gateway/store_tracker.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/core/membership.hpp"
#include "punctual/migration/adoption.hpp"
#include "punctual/migration/store_notes.hpp"

namespace punctual {
namespace {

using wire::GoneStore;
using wire::StoreRecord;

constexpr const char* stores_note = "stores";
/// Says whether the plant had run when this store was made.
constexpr const char* first_note = "first-start";
// A reading reaches its gateway some time after it is sampled, so one that is missing may be older than the newest.
constexpr Duration longest_travel = 2s;
// Three periods of offers.
constexpr Duration offer_life = 6s;
constexpr UtcTime the_beginning{};
constexpr wire::TimeSpan all_time{the_beginning, UtcTime::max()};

std::string to_text(UtcTime time) {
    if (time == the_beginning) return "the beginning";
    const auto day = std::chrono::floor<std::chrono::days>(time);
    const std::chrono::year_month_day date{day};
    const std::chrono::hh_mm_ss clock{time - day};
    return fmt::format("{}-{:02}-{:02}T{:02}:{:02}:{:02}Z", int{date.year()}, unsigned{date.month()},
                       unsigned{date.day()}, clock.hours().count(), clock.minutes().count(), clock.seconds().count());
}

std::string in_words(const StoreLoss& loss) {
    const std::string span = fmt::format("from {} to {}", to_text(loss.span.from), to_text(loss.span.to));
    if (loss.first.empty()) {
        return fmt::format("an earlier release found that two gateways were off {}, or that their disks lost that time",
                           span);
    }
    return fmt::format(
        "rows {} may have been only on the disks of {} and {}, which were lost, damaged, put back or taken out of the "
        "plant before other copies were made",
        span, loss.first, loss.second);
}

}  // namespace

StoreTracker::StoreTracker(Instant now, const GatewayConfig& config, const Directory& directory, const Notes& notes,
                           const Neighbours& neighbours)
    : log_(neighbours.log),
      ring_(neighbours.ring),
      clock_(neighbours.clock),
      address_(config.address),
      is_drill_(config.is_drill),
      ids_(config.life),
      started_at_(now),
      now_(now),
      marks_(config.life, notes, log_),
      second_copies_(log_),
      gone_dates_(now, notes, log_, clock_),
      comeback_(notes, log_),
      enrolment_(address_, notes, log_) {
    set_directory(directory);
    open(config, directory, notes);
    if (enrolment_.empty() && kept_.born_whole && kept_.doubt.blank) enrolment_.found();
    if (enrolment_.empty() && (kept_.born_whole || predates_enrolment(notes, stores_note)))
        enrolment_.adopt(kept_.table);
    // A mark of another store may have come with files that were copied over the folder.
    const auto left = from_note<wire::StoreMark>(log_.witness_at_start());
    if (left && left->store == kept_.id) check(*left);
    review();
}

Notes StoreTracker::first_notes(bool plant_has_run) { return {{first_note, to_note(plant_has_run)}}; }

bool StoreTracker::is_catching_up(const Notes& notes) {
    if (!notes.contains(stores_note)) return has_released_doubt(notes);
    return find_note<Kept>(notes, stores_note).value_or(Kept{}).catching_up;
}

void StoreTracker::open(const GatewayConfig& config, const Directory& directory, const Notes& notes) {
    const UtcTime started = clock_.utc(started_at_);
    // Rows that are dated after the start don't show how far the disk goes.
    const std::optional<UtcTime> reached = log_.newest_time(started);
    wire::TimeSpan doubt{reached ? *reached - longest_travel : the_beginning, started};
    bool is_damaged = log_.flawed() || marks_.fell_short();

    std::optional<Kept> found = find_note<Kept>(notes, stores_note);
    if (found && !found->table.well_formed()) found.reset();
    if (found) gone_dates_.begin_with(found->table);
    const StoreRecord* own = found ? find_store(found->table, found->id) : nullptr;
    const bool had_id = notes.contains(stores_note);
    if (own != nullptr && own->address == address_) {
        kept_ = std::move(*found);
        had_caught_up_ = !std::exchange(kept_.catching_up, true);
        kept_.doubt.span = had_caught_up_ ? doubt : doubt.joined(kept_.doubt.span);
        if (had_caught_up_) kept_.doubt = {doubt};
    } else if (auto adopted = had_id ? std::nullopt : adopt_store(config, directory, notes, log_)) {
        kept_ = {adopted->id, true, true, {doubt.joined(adopted->doubt.value_or(doubt))}, {}, adopted->table};
        merge(kept_.table, StoreRecord{kept_.id, address_, name_});
        is_damaged = is_damaged || adopted->was_refilling;
    } else {
        // It is blank, or it is another gateway's, or its note is damaged.
        const std::optional<bool> plant_had_run = find_note<bool>(notes, first_note);
        const bool never_ran = !had_id && (config.first_start || plant_had_run);
        const bool founds = never_ran && !plant_had_run.value_or(config.plant_has_run);
        kept_.doubt = {{the_beginning, doubt.to}, true, !never_ran};
        kept_.table = found ? found->table : StoreTable{.founded = founds};
        comeback_.give_up();
        take_new_id();
        kept_.born_whole = founds;
        return;
    }
    if (is_damaged) kept_.doubt.span.from = the_beginning;
    const bool is_copy = config.folder == wire::Folder::copied;
    if (!is_damaged && !is_copy) return;
    if (!is_damaged && !had_caught_up_ && comeback_.is_of_copy()) return pass_over_own_id();
    const StoreId id = kept_.id;
    retire_own_id();
    if (!is_damaged && had_caught_up_) comeback_.after_copy(id, kept_.table, doubt.from);
    if (!is_copy && had_id && log_.may_heal() && !marks_.fell_short()) comeback_.after_unreadable(id);
}

void StoreTracker::set_directory(const Directory& directory, bool was_level) {
    lists_version_ = directory.version;
    listed_.clear();
    for (const Departure& left : directory.past.departures) names_[left.address] = left.name;
    for (const DeviceEntry& node : directory.devices) {
        if (node.role != Role::gateway) continue;
        names_[node.address] = node.name;
        listed_.push_back(node.address);
    }
    name_ = names_[address_];
    has_news_ = true;
    enrolment_.set_directory(directory);
    review_enrolment();
    follow_newcomer(directory);
    follow_leaver(directory, was_level);
    steps_ = directory.membership.steps;
}

// No row rests on a released gateway's disk once the others have all of each other's, which `apply` waits for. So it
// leaves nobody copies to make, not even a gateway that never hears of the last step.
void StoreTracker::follow_leaver(const Directory& directory, bool was_level) {
    const bool is_last_step = released_ && !is_listed(*released_) && directory.membership.steps == steps_ + 1;
    if (is_last_step && was_level && std::ranges::none_of(kept_.table.stores, is_open)) {
        for (const StoreId id : retire_unlisted(kept_.table)) {
            gone_dates_.on_gone(id, now_);
            const StoreRecord* store = find_store(kept_.table, id);
            if (store->address != released_ || !store->gone) continue;
            GoneStore news{store->gone->span};
            for (const StoreRecord& other : kept_.table.stores) {
                if (!other.gone) news.copied.push_back(other.id);
            }
            merge(kept_.table, id, news);
        }
    }
    released_ = is_at_stage(directory, GatewayChange::Stage::released) ? changing_gateway(directory) : std::nullopt;
}

// A newcomer's disk counts for no row, so it takes none away. More steps than these may have made it a member between.
void StoreTracker::follow_newcomer(const Directory& directory) {
    const std::uint32_t steps = directory.membership.steps;
    if (newcomer_ && !is_listed(*newcomer_) && steps <= steps_ + 2) {
        for (const StoreId id : retire_unlisted(kept_.table)) {
            const StoreRecord* store = find_store(kept_.table, id);
            if (store->address == newcomer_ && store->gone)
                merge(kept_.table, id, {store->gone->span, GoneStore::State::returned});
        }
    }
    newcomer_ = is_at_stage(directory, GatewayChange::Stage::catching_up) ? changing_gateway(directory) : std::nullopt;
}

void StoreTracker::take_over() {
    if (!had_caught_up_ || !kept_.doubt.retired.empty()) return;
    kept_.catching_up = false;
    review();
}

void StoreTracker::tick(Instant now) {
    now_ = now;
    if (!synced_mark() && log_.has_saved(stores_note) && (start_saved_ || marks_.saved())) {
        start_saved_ = has_news_ = true;
        table_before_id_.reset();
    }
    if (const auto own = synced_mark()) log_.set_witness(to_note(*own));
    if (synced_mark() && log_.has_saved(stores_note)) enrolment_.on_saved(kept_.table, listed_);
    review();
}

std::optional<wire::StoreMark> StoreTracker::mark() const { return is_drill_ ? std::nullopt : synced_mark(); }

std::optional<wire::StoreMark> StoreTracker::synced_mark() const {
    if (!start_saved_ || table_before_id_) return std::nullopt;
    return marks_.own(kept_.id, address_);
}

std::vector<wire::StoreMark> StoreTracker::peers_marks(Instant now) const {
    if (is_drill_) return {};
    std::vector<wire::StoreMark> marks;
    for (const auto& [peer, mark] : marks_.witnessed()) {
        if (const Ring::Member* member = ring_.find(peer); member != nullptr && member->works(now))
            marks.push_back(mark);
    }
    return marks;
}

void StoreTracker::take_new_id() {
    if (!table_before_id_) table_before_id_ = kept_.table;
    kept_.id = StoreId{ids_.bits()};
    kept_.born_whole = false;
    kept_.catching_up = true;
    level_with_.clear();
    merge(kept_.table, StoreRecord{kept_.id, address_, name_, lists_version_});
}

void StoreTracker::retire_own_id() {
    comeback_.give_up();
    pass_over_own_id();
}

void StoreTracker::pass_over_own_id() {
    // No older copy of this disk accounts for this mark, so none will pass for the whole store.
    const wire::StoreMark own_mark = marks_.own(kept_.id, address_);
    merge(kept_.table, kept_.id, {.span = kept_.doubt.span, .lost_with = copied_for_, .last_seen = own_mark});
    kept_.doubt.retired.push_back(kept_.id);
    kept_.returning.reset();
    gone_dates_.on_gone(kept_.id, started_at_);
    take_new_id();
}

void StoreTracker::retire_unknown(StoreId id) {
    const GoneStore gone{.span = {the_beginning, kept_.doubt.span.to}, .lost_with = copied_for_};
    merge(kept_.table, StoreRecord{id, address_, name_, 0, gone});
    gone_dates_.on_gone(id, started_at_);
}

void StoreTracker::on_marks(Instant now, const std::vector<wire::StoreMark>& marks, const wire::StoresSeen& earlier) {
    now_ = now;
    log_.learn({.step = earlier.largest_step});
    std::vector<wire::StoreMark> remembered;
    for (const wire::DatedMark& seen : earlier.marks) {
        // The plant has lost its table since then, and has owned up to that. No later row went with this store.
        const auto covers_it = [&](const StoreLoss& loss) {
            return loss.span.from == the_beginning && seen.date <= loss.span.to;
        };
        if (find_store(kept_.table, seen.mark.store) == nullptr && std::ranges::any_of(losses_, covers_it)) continue;
        if (find_store(kept_.table, seen.mark.store) == nullptr && !kept_.doubt.blank) {
            // Only its gateway's own disk can say when it ran, and the client tells that one too.
            if (seen.mark.address != address_ && is_listed(seen.mark.address)) continue;
            // It ran while this disk was off, as a backup does in a drill, so it took no earlier rows away.
            if (seen.mark.address == address_ && seen.date >= kept_.doubt.span.from) {
                const GoneStore gone{.span = kept_.doubt.span, .lost_with = copied_for_};
                merge(kept_.table, StoreRecord{seen.mark.store, address_, name_, 0, gone});
                retire_own_id();
            }
        }
        // The disk went back at an earlier start, and it is not known how far.
        if (seen.mark.store == kept_.id && !marks_.accounts_for(seen.mark) && seen.date < kept_.doubt.span.from)
            kept_.doubt.span.from = the_beginning;
        remembered.push_back(seen.mark);
    }
    take_marks(remembered);
    take_marks(marks);
    review();
}

void StoreTracker::take_marks(const std::vector<wire::StoreMark>& marks) {
    std::map<Address, int> seen;
    for (const wire::StoreMark& mark : marks) {
        if (++seen[mark.address] > wire::most_marks_of_a_gateway) continue;
        if (mark.address == address_) {
            check(mark);
        } else if (find_store(kept_.table, mark.store) == nullptr && names_.contains(mark.address)) {
            // Every gateway that knew of it may have lost its disk.
            merge(kept_.table, StoreRecord{mark.store, mark.address, names_.at(mark.address), lists_version_});
        }
        note_last_seen(mark);
    }
}

void StoreTracker::check(const wire::StoreMark& mark) {
    if (!marks_.accounts_for(mark)) comeback_.on_gone_back(mark.store);
    if (mark.store == kept_.id && !marks_.accounts_for(mark)) retire_own_id();
    if (find_store(kept_.table, mark.store) == nullptr) {
        retire_unknown(mark.store);
        succeed_earlier_store();
    }
    retire_others();
    note_last_seen(mark);
}

void StoreTracker::note_last_seen(const wire::StoreMark& mark) {
    const StoreRecord* store = find_store(kept_.table, mark.store);
    if (store != nullptr && store->gone) merge(kept_.table, mark.store, {.span = store->gone->span, .last_seen = mark});
}

void StoreTracker::describe(Address peer, wire::Offer& offer) const {
    offer.stores = table_before_id_.value_or(kept_.table);
    offer.enrolled = enrolled_;
    offer.mark = synced_mark();
    if (const auto seen = marks_.witnessed().find(peer); seen != marks_.witnessed().end())
        offer.receivers_mark = seen->second;
    if (const auto heard = heard_.find(peer); heard != heard_.end()) offer.checked_mark = heard->second.checked;
    offer.awaits_offer = awaits(peer);
    offer.awaits_taken = second_copies_.any_owed();
    offer.damage = log_.damage();
    offer.trimmed = log_.expiry().trimmed();
    offer.misdated = log_.misdating().known();
}

void StoreTracker::on_offer(Instant now, Address from, const wire::Offer& offer) {
    now_ = now;
    // The peer takes this start's mark only once it hears that its old one was checked.
    const std::optional<wire::StoreMark>& theirs = offer.receivers_mark;
    if (theirs && theirs->life != marks_.life() && theirs != heard_[from].checked) has_news_ = true;
    heard_[from] = {now, offer.damage, offer.trimmed, theirs, offer.mark.has_value()};
    log_.learn(offer.misdated);
    inherit_trims();
    widen_doubt(offer.stores);
    merge(kept_.table, offer.stores);
    enrolment_.merge(offer.enrolled);
    if (theirs) check(*theirs);
    retire_others();
    // Only now, since a table that is out of date would find stores gone again, and at a later time.
    for (const StoreId id : retire_unlisted(kept_.table)) gone_dates_.on_gone(id, now);
    for (const auto& [peer, mark] : marks_.witnessed()) note_last_seen(mark);
    if (offer.mark && offer.mark->address == from) marks_.witness(*offer.mark, offer.checked_mark);
    if (offer.mark && is_live(offer.mark->store) && from != newcomer_) second_copies_.confirm(offer.taken);
    inherit_trims();
    review();
}

// If this disk has gone back, it may have been given that store's rows, however old, in the time that it lacks.
void StoreTracker::widen_doubt(const StoreTable& news) {
    for (const StoreRecord& store : news.stores) {
        const StoreRecord* known = find_store(kept_.table, store.id);
        const bool was_settled = known != nullptr && known->gone && !is_open(*known);
        if (store.gone && !was_settled && store.gone->span.to < clock_.utc(started_at_) - clock_step)
            kept_.doubt.span.from = std::min(kept_.doubt.span.from, store.gone->span.from);
    }
}

void StoreTracker::retire_others() {
    // A gateway that is off its own lists may run on, but nobody counts on it.
    if (!is_listed(address_)) return;
    std::vector<StoreId> earlier;
    for (const StoreRecord& store : kept_.table.stores) {
        if (store.address == address_ && store.id != kept_.id && !store.gone) earlier.push_back(store.id);
    }
    for (const StoreId id : earlier) {
        merge(kept_.table, id, {.span = {the_beginning, kept_.doubt.span.to}});
        gone_dates_.on_gone(id, started_at_);
    }
    if (!earlier.empty() || !is_live(kept_.id)) succeed_earlier_store();
}

// The plant has gone on without this disk. Whether it also lacks rows of its own, only the witnesses can say.
void StoreTracker::succeed_earlier_store() {
    kept_.doubt.span.from = the_beginning;
    kept_.born_whole = false;
    if (is_live(kept_.id)) {
        // A store that is being filled has nothing to take back.
        if (kept_.doubt.blank && kept_.catching_up) return;
        merge(kept_.table, kept_.id, {kept_.doubt.span});
    }
    kept_.returning = kept_.id;
    take_new_id();
}

std::vector<StoreId> StoreTracker::retire_unlisted(StoreTable& table) const {
    std::vector<StoreId> unlisted;
    for (const StoreRecord& store : table.stores) {
        if (!store.gone && store.listed_in <= lists_version_ && !is_listed(store.address)) unlisted.push_back(store.id);
    }
    for (const StoreId id : unlisted)
        merge(table, id, {.span = {the_beginning, clock_.utc(now_) + clock_.error()}, .unlisted = true});
    std::ranges::copy(retire_unmet(table), std::back_inserter(unlisted));
    return unlisted;
}

std::vector<StoreId> StoreTracker::retire_unmet(StoreTable& table) const {
    std::vector<StoreId> unmet;
    for (const auto& [gateway, name] : names_) {
        if (!enrolment_.is_founder(gateway) || is_listed(gateway) ||
            std::ranges::count(table.stores, gateway, &StoreRecord::address) > 0)
            continue;
        const GoneStore gone{.span = {the_beginning, clock_.utc(now_) + clock_.error()}, .unlisted = true};
        merge(table, StoreRecord{unmet.emplace_back(unmet_store(gateway)), gateway, name, lists_version_, gone});
    }
    return unmet;
}

void StoreTracker::review_enrolment() {
    if (std::exchange(enrolled_, enrolment_.entries()) != enrolled_) has_news_ = true;
    std::vector<Address> unenrolled = listed_;
    std::erase_if(unenrolled, [this](Address gateway) { return enrolment_.has(gateway); });
    ring_.set_unenrolled(std::move(unenrolled));
}

void StoreTracker::follow_clock() {
    // Once it has caught up, the clocks have had their say, and a later disagreement is no news of the start.
    const Duration error = kept_.catching_up ? clock_.error() : 0us;
    if (const UtcTime start = clock_.utc(started_at_) + error; start > kept_.doubt.span.to + clock_step)
        kept_.doubt.span.to = start;
    gone_dates_.correct(now_, error, kept_.table);
    for (StoreRecord& store : kept_.table.stores) {
        if (!store.gone) continue;
        wire::TimeSpan& span = store.gone->span;
        if (std::ranges::count(kept_.doubt.retired, store.id) > 0)
            span.from = std::min(span.from, kept_.doubt.span.from);
    }
}

// What a peer has trimmed early may have had its other copy on a store that is gone.
void StoreTracker::inherit_trims() {
    const bool has_lost_rows = kept_.catching_up && (kept_.doubt.blank || !kept_.doubt.retired.empty());
    const bool one_has_left = std::ranges::any_of(
        kept_.table.stores, [&](const StoreRecord& store) { return is_open(store) && !is_listed(store.address); });
    if (!has_lost_rows && !one_has_left) return;
    for (const auto& [peer, heard] : heard_) {
        // What the leaver itself had trimmed, it did not take away.
        if (has_lost_rows || is_listed(peer)) log_.inherit(heard.trimmed, one_has_left ? all_time : kept_.doubt.span);
    }
}

void StoreTracker::make_second_copies() {
    const bool was_owing = second_copies_.any_owed();
    std::vector<StoreId> owing;
    for (const StoreRecord& store : kept_.table.stores) {
        if (store.gone && !has_made_copies_for(store, *store.gone)) owing.push_back(store.id);
    }
    const auto back = std::ranges::find_if(kept_.table.stores, [&](const StoreRecord& store) {
        return comeback_.vouches_for(kept_.table, store, kept_.doubt.retired);
    });
    if (back != kept_.table.stores.end()) {
        owing.push_back(back->id);
        if (second_copies_.left_for(back->id, all_time) == SecondCopies::Left::nothing)
            comeback_.conclude(kept_.table, kept_.doubt.retired);
    }
    has_news_ = has_news_ || (!owing.empty() && !was_owing);
    second_copies_.keep_only(owing);
}

bool StoreTracker::has_made_copies_for(const StoreRecord& store, const GoneStore& gone) {
    using Left = SecondCopies::Left;
    // A store that the lists still have may go on taking copies, until another has its place.
    const auto succeeds = [&](const StoreRecord& other) { return other.address == store.address && !other.gone; };
    const bool is_due = !has_copied({kept_.id, address_}, store) &&
                        (!is_listed(store.address) || std::ranges::any_of(kept_.table.stores, succeeds));
    const bool is_own = store.id == kept_.returning;
    const wire::DamagedRows* damaged = unmended_rows_in(gone);
    if (!is_due && !is_own && damaged == nullptr) return true;
    const Left left = second_copies_.left_for(store.id, gone.span);
    if (left == Left::some) return false;

    GoneStore news{gone.span};
    if (is_own) {
        if (left == Left::nothing && gone.last_seen && marks_.accounts_for(*gone.last_seen))
            news.state = GoneStore::State::returned;
        kept_.returning.reset();
    } else if (left == Left::only_damaged) {
        news.damaged = {{kept_.id, log_.damage().times}};
    } else if (damaged != nullptr && !log_.is_past_retention(damaged->times.to)) {
        news.damaged = {{kept_.id, damaged->times, true}};
    }
    if (is_due) {
        news.copied = {kept_.id};
        copied_for_.push_back(store.id);
    }
    merge(kept_.table, store.id, news);
    return left == Left::nothing;
}

const wire::DamagedRows* StoreTracker::unmended_rows_in(const GoneStore& gone) const {
    const auto rows = std::ranges::find(gone.damaged, kept_.id, &wire::DamagedRows::holder);
    return rows != gone.damaged.end() && !rows->mended ? &*rows : nullptr;
}

void StoreTracker::finish_catching_up() {
    if (std::ranges::any_of(ring_.others(), [&](const Ring::Member& member) { return awaits(member.address); })) return;
    kept_.catching_up = false;
    // A plant whose stores are all blank, and none from its founding, has lost every one that it had.
    const bool all_are_blank = !kept_.table.founded && losses_.empty();
    const auto is_earlier = [&](const StoreRecord& store) { return store.address == address_ && store.gone; };
    if (!kept_.doubt.blank || std::ranges::any_of(kept_.table.stores, is_earlier)) return;
    if (kept_.doubt.ran_before || all_are_blank) {
        retire_unknown(StoreId{ids_.bits()});
    } else if (!kept_.born_whole && enrolment_.is_founder(address_)) {
        // This is not its first folder, and that one may have run beside a store that is lost.
        retire_unknown(unmet_store(address_));
    }
}

void StoreTracker::review() {
    follow_clock();
    comeback_.review();
    review_enrolment();
    if (!heard_.empty()) {
        for (const StoreId id : retire_unmet(kept_.table)) gone_dates_.on_gone(id, now_);
        if (kept_.catching_up) finish_catching_up();
        // Until every peer is heard, this disk may be an old one, whose copies would prove nothing.
        if (!kept_.catching_up && is_live(kept_.id)) make_second_copies();
        settle(kept_.table, holders());
    }
    Buffer note = to_note(kept_);
    if (note == note_) return;
    note_ = note;
    log_.set_note(stores_note, std::move(note));
    losses_ = losses(kept_.table);
    has_news_ = true;
}

bool StoreTracker::is_listed(Address gateway) const { return std::ranges::count(listed_, gateway) > 0; }

std::vector<Address> StoreTracker::holders() const {
    std::vector<Address> holders = listed_;
    std::erase(holders, newcomer_);
    return holders;
}

bool StoreTracker::is_live(StoreId id) const {
    const StoreRecord* store = find_store(kept_.table, id);
    return store != nullptr && !store->gone;
}

bool StoreTracker::is_trimmed(const StoreLoss& loss) const { return loss.span.to <= log_.expiry().trimmed().for_good; }

bool StoreTracker::caught_up() const {
    return !kept_.catching_up && !kept_.returning && !awaits_mending() && repair_trouble().empty();
}

bool StoreTracker::awaits_mending() const {
    const auto says_so = [&](const StoreRecord& store) { return store.gone && unmended_rows_in(*store.gone); };
    return !log_.damaged().empty() && std::ranges::none_of(kept_.table.stores, says_so);
}

std::size_t StoreTracker::possible_losses() const {
    const auto shares_damage = [&](const auto& peer) { return peer.second.damage.batches.overlaps(log_.damaged()); };
    const bool lacks_copies = awaits_mending() && std::ranges::any_of(heard_, shares_damage);
    return losses_.size() - std::ranges::count_if(losses_, std::bind_front(&StoreTracker::is_trimmed, this)) +
           (lacks_copies ? 1 : 0);
}

std::string StoreTracker::repair_trouble() const {
    for (const StoreRecord& store : kept_.table.stores) {
        if (!is_open(store) && (store.gone || is_listed(store.address))) continue;
        return fmt::format("{} has {}, and not every gateway has yet made its copies", store.name,
                           is_listed(store.address) ? "lost its store" : "left the plant");
    }
    return {};
}

std::string StoreTracker::trouble() const {
    constexpr wire::TimeSpan always{UtcTime::min(), UtcTime::max()};
    return trouble_in(always, always);
}

std::string StoreTracker::trouble_in(const wire::TimeSpan& dated, const wire::TimeSpan& stored) const {
    if (log_.error()) return fmt::format("{}'s disk has failed: {}", name_, *log_.error());
    if (log_.hangs()) return fmt::format("{}'s disk does not answer", name_);
    if (log_.damaged_in(dated)) return fmt::format("part of {}'s disk is damaged, and not yet mended", name_);
    if (!kept_.catching_up) return {};
    // The disk lacks nothing from after this start, unless another has taken its place, which any peer would say.
    const bool is_later = stored.from > clock_.utc(started_at_) && stored.from <= clock_.utc(now_) + clock_step;
    if (stored.to < kept_.doubt.span.from || (is_later && !heard_.empty())) return {};
    std::vector<std::string> awaited;
    for (const Ring::Member& member : ring_.others()) {
        if (awaits(member.address)) awaited.push_back(member.name);
    }
    // It may await none of them by name, and still have to hear one.
    if (awaited.empty()) awaited.emplace_back("its peers");
    return fmt::format("{} has restarted, and has not yet caught up with {}", name_, fmt::join(awaited, ", "));
}

// A peer tells of its own loss only once its start is on its disk. Until then its old store seems to have the copies.
std::string StoreTracker::untold_loss_in(const wire::TimeSpan& stored) const {
    const auto is_own_loss = [&](const StoreRecord& store) {
        return store.address == address_ && is_open(store) && store.gone->span.overlaps(stored);
    };
    if (std::ranges::none_of(kept_.table.stores, is_own_loss)) return {};
    for (const Ring::Member& member : ring_.others()) {
        if (const auto heard = heard_.find(member.address); heard != heard_.end() && !heard->second.has_saved_start)
            return fmt::format("{} has lost its store, and {} has not yet said what it has", name_, member.name);
    }
    return {};
}

void StoreTracker::qualify(const wire::TimeSpan& asked, wire::RowKind kind, wire::HistoryReply& reply) const {
    const wire::TimeSpan stored = log_.misdating().stored_in(asked, kind);
    const std::string past_retention =
        log_.is_past_retention(asked.from) ? fmt::format("part of this time is past {}'s retention", name_) : "";
    if (reply.gap.empty()) reply.gap = trouble_in(asked, stored);
    if (reply.gap.empty()) reply.gap = untold_loss_in(stored);
    if (reply.gap.empty()) reply.gap = past_retention;

    // The lists may have changed since the last offer.
    StoreTable table = kept_.table;
    retire_unlisted(table);
    for (wire::SoleHolder& holder : sole_holders(table, holders(), stored)) {
        if (std::ranges::count(reply.sole_holders, holder) == 0) reply.sole_holders.push_back(std::move(holder));
    }
    for (const StoreLoss& loss : losses(table)) {
        if (!loss.span.overlaps(stored) || is_trimmed(loss)) continue;
        reply.loss = in_words(loss);
        if (asked.to < loss.span.from) reply.loss += ". Rows with earlier times may have been stored then";
        return;
    }
    const auto trimmed_there = [&](const auto& peer) {
        return now_ - peer.second.at < offer_life && log_.expiry().is_past(peer.second.trimmed, asked.from);
    };
    if (reply.loss.empty() && std::ranges::any_of(heard_, trimmed_there)) reply.loss = past_retention;
}

}  // namespace punctual
