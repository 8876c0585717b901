#include "punctual/gateway/store_tracker.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace punctual {
namespace {

constexpr const char* doubt_note = "doubt";
constexpr const char* losses_note = "losses";
constexpr const char* stop_note = "stopped";
constexpr const char* stopped_new_note = "stopped-new";
// A reading reaches its gateway some time after it is sampled, so one that is missing may be older than the newest.
constexpr Duration longest_travel = 2s;
constexpr Duration clock_step = 1s;
constexpr Duration news_life = 6s;
constexpr std::size_t max_losses = 32;
constexpr wire::TimeSpan all_time{UtcTime{}, UtcTime::max()};

std::string to_text(UtcTime time) {
    const auto day = std::chrono::floor<std::chrono::days>(time);
    const std::chrono::year_month_day date{day};
    const std::chrono::hh_mm_ss clock{time - day};
    return fmt::format("{}-{:02}-{:02}T{:02}:{:02}:{:02}Z", int{date.year()}, unsigned{date.month()},
                       unsigned{date.day()}, clock.hours().count(), clock.minutes().count(), clock.seconds().count());
}

/// An empty disk lacks all that the other doubts, even if its own time of day was behind when it started.
wire::TimeSpan beside(const wire::TimeSpan& doubt, const wire::TimeSpan& other) {
    return doubt.from == UtcTime{} ? doubt.joined(other) : doubt;
}

}  // namespace

StoreTracker::StoreTracker(Instant now, const GatewayConfig& config, const Directory& directory, const Notes& notes,
                           const Neighbours& neighbours)
    : log_(neighbours.log),
      ring_(neighbours.ring),
      clock_(neighbours.clock),
      started_at_(now),
      own_{config.address, config.life},
      started_(clock_.utc(now)),
      life_{started_, started_},
      relived_(notes, log_),
      lives_(config.life, notes, log_),
      departures_(config.address, notes, log_, ring_),
      damage_losses_(config.life, notes, log_),
      new_(config.first_start && !log_.newest_time()) {
    if (auto kept = find_note<std::vector<wire::PossibleLoss>>(notes, losses_note)) lasting_losses_ = std::move(*kept);
    list_losses();
    const std::optional<UtcTime> newest = log_.newest_time();
    // Rows that are dated after the start don't show how far the disk goes.
    const std::optional<UtcTime> reached = log_.newest_time(started_);
    doubt_ = {reached ? *reached - longest_travel : UtcTime{}, std::max(newest.value_or(started_), started_)};
    // The doubt of a start that never caught up still stands.
    const auto earlier = find_note<wire::TimeSpan>(notes, doubt_note);
    if (earlier) doubt_ = doubt_.joined(*earlier);

    // Every start raises the boot counter, so this folder has seen no other between that stop and this start.
    const bool stopped = find_note<std::uint64_t>(notes, stop_note) == config.boot_count;
    const bool losses_damaged = is_damaged_note(notes, losses_note) || DamageLosses::is_damaged(notes);
    if (is_damaged_note(notes, losses_note)) log_.set_note(losses_note, {});
    if (log_.flawed() || (stopped && log_.ended_torn()) || losses_damaged || is_damaged_note(notes, doubt_note)) {
        doubt_.from = UtcTime{};
    } else if (new_ || (stopped && config.folder != wire::Folder::copied)) {
        trust_ = Trust::unconfirmed;
        presumed_ = true;
        one_witness_will_do_ = !new_ && !earlier && config.folder == wire::Folder::own;
        stopped_new_ = find_note<std::uint64_t>(notes, stopped_new_note) == config.boot_count;
    }
    log_.set_note(doubt_note, to_note(doubt_));
    departures_.set_directory(directory);
}

bool StoreTracker::has_doubt(const Notes& notes) { return notes.contains(doubt_note); }

void StoreTracker::tick(Instant now) {
    life_ = {clock_.utc(started_at_), clock_.utc(now)};
    lives_.follow(ring_);
    correct_start(life_.from);
    relived_.tick(life_.to, losses_);
    conclude();
    if (trust_ != Trust::whole) return;
    departures_.settle_own();
    if (departures_.repaired()) settle_departures();
}

void StoreTracker::set_directory(const Directory& directory) {
    departures_.set_directory(directory);
    lives_.follow(ring_);
}

void StoreTracker::take_over() {
    took_over_ = true;
    new_ = new_ || stopped_new_;
}

void StoreTracker::correct_start(UtcTime started) {
    if (met_ && started > started_ + clock_step) {
        // The loss was put on record by a time of day that was behind.
        met_->span.to = std::max(met_->span.to, started);
        record(*met_);
    }
    started_ = std::max(started_, started);
    doubt_.to = std::max(doubt_.to, started_);
}

void StoreTracker::close(std::uint64_t boot_count) {
    closed_ = true;
    if (trust_ == Trust::in_doubt || has_unexplained_life()) return;
    log_.set_note(stop_note, to_note(boot_count));
    const bool has_come_back = !departures_.name_of(own_.origin).empty();
    if (new_ && trust_ == Trust::unconfirmed && has_come_back) log_.set_note(stopped_new_note, to_note(boot_count));
}

void StoreTracker::describe(Address peer, wire::Offer& offer) {
    if (lacks_word_of(peer)) offer.doubt = doubt_;
    offer.trust = trust_;
    offer.losses = lasting_losses_;
    offer.damage_losses = damage_losses_.all();
    offer.misdated = log_.misdating().known();
    offer.damage = log_.damage();
    offer.trimmed = log_.expiry().trimmed();
    offer.departed = departures_.describe();
    lives_.describe(peer, offer);
    const auto names_peer = [&](const std::vector<Departure>& list) {
        return std::ranges::count(list, peer, &Departure::address) > 0;
    };
    offer.receiver_had_left =
        lives_.had_left(peer) && names_peer(offer.departed.settled) && !names_peer(offer.departed.open);
}

void StoreTracker::on_offer(Address from, const wire::Offer& offer) {
    // A gateway that joins the plant may outlast those that know what has been trimmed.
    if (new_ && trust_ == Trust::unconfirmed) log_.inherit(offer.trimmed, doubt_);
    const std::size_t settled = departures_.settled().size();
    departures_.on_offer(from, offer);
    // The copies that were made for a departure may be of any age, and this disk may be from before it got them.
    if (departures_.settled().size() > settled) doubt_all_the_past();
    if (!departures_.open().empty()) log_.inherit(offer.trimmed, all_time);
    check_lives(from, offer);
    log_.learn(offer.misdated);
    for (const wire::PossibleLoss& loss : offer.losses) record(loss);
    if (damage_losses_.on_offer(offer)) {
        for (const wire::PossibleLoss& loss : damage_losses_.take_surplus()) record(loss);
        list_losses();
    }
    const bool in_doubt = trust_ == Trust::in_doubt;
    const bool copied = !offer.handing_out || *offer.handing_out > doubt_.to;
    const bool informed = std::ranges::includes(offer.departed.settled, departures_.settled());
    heard_[from] = {life_.to, offer.damage, offer.trimmed,
                    in_doubt && copied && informed && offer.trust != Trust::unconfirmed};
    if (!in_doubt || !lacks_word_of(from)) return;
    log_.inherit(offer.trimmed, doubt_);
    if (offer.trust == Trust::in_doubt && offer.doubt) meet(from, *offer.doubt);
}

void StoreTracker::check_lives(Address from, const wire::Offer& offer) {
    lives_.on_offer(from, offer);
    // A name that comes back is a new gateway, which nobody counts on for what the old one held.
    const bool excuses = new_ && offer.receiver_had_left;
    if (excuses) excused_[from] = offer.receivers_lives;
    const bool knows_a_life = !offer.receivers_lives.empty() && !excuses;
    const bool unknown_life = knows_a_life && !lives_.accounts_for(offer.receivers_lives.back());
    // A peer that has only just been upgraded knows no lives, but may hold their batches.
    bool earlier_life = false;
    // So may one that has joined since this name left. Another may yet say that those lives were the former gateway's.
    const bool may_wait =
        trust_ == Trust::unconfirmed && std::ranges::count(departures_.settled(), own_.origin, &Departure::address) > 0;
    for (const Holdings::Stream& stream : offer.batches.streams()) {
        if (!new_ || stream.id.origin != own_.origin || is_explained(stream.id.life)) continue;
        if (may_wait) former_lives_.insert(stream.id.life);
        earlier_life = !may_wait;
    }
    if (presumed_ && (unknown_life || earlier_life)) begin_doubt();
    // A closed disk takes no note, so the peer has to tell the next start too. One that has excused a life may have
    // missed the gateway's return in it, and the others would forget that life once this disk accounts for it.
    if (!closed_ && !(excuses && trust_ == Trust::unconfirmed)) lives_.account_for(offer.receivers_lives);
    if (trust_ != Trust::unconfirmed) return;
    done_with_.insert(from);
    met_whole_ = met_whole_ || offer.trust == Trust::whole;
    met_empty_ = met_empty_ || (offer.trust == Trust::in_doubt && offer.doubt && offer.doubt->from == UtcTime{});
    if (offer.trust == Trust::whole && knows_a_life && one_witness_will_do_ && took_over_) end_doubt();
    conclude();
}

void StoreTracker::on_mark(Instant /*now*/, const wire::StoreMark& mark) {
    const std::uint64_t life = mark.life;
    if (!presumed_ || closed_ || is_explained(life)) return;
    unknown_lives_.insert(life);
    one_witness_will_do_ = false;
    trust_ = Trust::unconfirmed;
    conclude();
}

std::optional<wire::StoreMark> StoreTracker::mark() const {
    return !heard_.empty() && unknown_lives_.empty() && lives_.saved()
               ? std::optional(wire::StoreMark{.life = own_.life})
               : std::nullopt;
}

void StoreTracker::conclude() {
    if (trust_ == Trust::whole || awaits_anyone()) return;
    // A peer that has lost its disk may have been the only one to know of an earlier machine.
    if (trust_ == Trust::unconfirmed && new_ && met_empty_ && !met_whole_) return begin_doubt();
    if (has_unexplained_life()) return begin_doubt();
    end_doubt();
}

void StoreTracker::begin_doubt() {
    presumed_ = false;
    trust_ = Trust::in_doubt;
    done_with_.clear();
    log_.set_note(doubt_note, to_note(doubt_));
}

void StoreTracker::doubt_all_the_past() {
    doubt_.from = UtcTime{};
    if (trust_ == Trust::whole) return;
    log_.set_note(doubt_note, to_note(doubt_));
    if (trust_ != Trust::in_doubt) return;
    // Peers that are in doubt too have to be met again, with the longer span.
    done_with_.clear();
    for (auto& [peer, heard] : heard_) heard.can_vouch = false;
}

// Neither has had what the other holds. The times of day only say where to look: they may be wrong.
void StoreTracker::meet(Address peer, const wire::TimeSpan& doubt) {
    const wire::TimeSpan own = beside(doubt_, doubt);
    const wire::TimeSpan theirs = beside(doubt, doubt_);
    const wire::TimeSpan both{std::max(own.from, theirs.from), std::min(own.to, theirs.to)};
    met_ = {own.overlaps(theirs) ? both : own.joined(theirs), std::min(own_.origin, peer), std::max(own_.origin, peer)};
    record(*met_);
    // Rows that are dated ahead give each start the same end, and an earlier start's loss is relived by now.
    if (met_->span.from < started_ && met_->span.to > life_.to + clock_step) {
        record({{met_->span.from, started_}, met_->first, met_->second});
    }
}

void StoreTracker::on_level_with(Address peer) {
    if (trust_ == Trust::whole) departures_.on_level_with(peer);
    if (trust_ != Trust::in_doubt || !heard_[peer].can_vouch) return;
    done_with_.insert(peer);
    conclude();
}

bool StoreTracker::awaits_anyone() const {
    return std::ranges::any_of(ring_.others(),
                               [&](const Ring::Member& member) { return lacks_word_of(member.address); });
}

bool StoreTracker::has_unexplained_life() const {
    const auto explained = [&](std::uint64_t life) { return is_explained(life); };
    return trust_ == Trust::unconfirmed && !std::ranges::all_of(former_lives_, explained);
}

bool StoreTracker::is_explained(std::uint64_t life) const {
    const auto excuses = [&](const auto& peer) { return std::ranges::count(peer.second, life) > 0; };
    return lives_.accounts_for(life) || std::ranges::any_of(excused_, excuses);
}

bool StoreTracker::awaits_mending() const {
    return !log_.damaged().empty() && std::ranges::none_of(losses_, [&](const wire::PossibleLoss& loss) {
        return loss.first == loss.second && loss.span.joined(log_.damage().times) == loss.span;
    });
}

// It is not put on record, which is for good: either disk may yet be read again, or be mended.
std::size_t StoreTracker::possible_losses() const {
    const auto shares = [&](const auto& peer) { return peer.second.damage.batches.overlaps(log_.damaged()); };
    return losses_.size() + (awaits_mending() && std::ranges::any_of(heard_, shares) ? 1 : 0);
}

bool StoreTracker::caught_up() const {
    return trust_ == Trust::whole && departures_.open().empty() && !awaits_mending();
}

void StoreTracker::end_doubt() {
    departures_.settle_own();
    if (trust_ == Trust::in_doubt) {
        for (const auto& [peer, heard] : heard_) record_damage(peer, heard.damage, doubt_);
        for (const Departure& gone : departures_.open()) {
            // No row had both of its copies under one address.
            if (gone.address != own_.origin) record({doubt_, own_.origin, gone.address});
        }
    } else if (!unknown_lives_.empty()) {
        record({{UtcTime{}, doubt_.to}, own_.origin, broadcast});
    }
    for (const auto& [peer, lives] : excused_) {
        if (!closed_) lives_.account_for(lives);
    }
    for (const std::uint64_t life : std::exchange(unknown_lives_, {})) {
        if (!lives_.accounts_for(life)) lives_.account_for({life});
    }
    trust_ = Trust::whole;
    log_.set_note(doubt_note, {});
}

void StoreTracker::settle_departures() {
    const std::vector<Departure> gone = departures_.describe().open;
    if (gone.size() > 1) record({{UtcTime{}, life_.to}, gone.front().address, gone.back().address});
    for (const auto& [peer, heard] : heard_) record_damage(peer, heard.damage, all_time);
    record_damage(own_.origin, log_.damage(), all_time);
    departures_.settle(gone);
}

std::string StoreTracker::repair_trouble() const {
    if (departures_.open().empty()) return {};
    return departures_.open().begin()->name + " has left the plant, and not every gateway has yet made its copies";
}

std::string StoreTracker::trouble() const {
    constexpr wire::TimeSpan always{UtcTime::min(), UtcTime::max()};
    return trouble_in(always, always);
}

void StoreTracker::qualify(const wire::TimeSpan& asked, wire::RowKind kind, wire::HistoryReply& reply) const {
    if (reply.gap.empty()) reply.gap = gap_in(asked, kind);
    reply.loss = loss_in(asked, kind);
    if (reply.loss.empty() && departures_.open().size() > 1) reply.loss = "two gateways have left the plant together";
    for (const Departure& gone : departures_.open()) {
        reply.sole_holders.push_back({own_.origin, gone.name});
        for (const Ring::Member& member : ring_.others()) reply.sole_holders.push_back({member.address, gone.name});
    }
}

void StoreTracker::record_damage(Address gateway, wire::Damage damage, const wire::TimeSpan& lost) {
    damage.batches.remove(log_.holdings());
    if (damage.batches.empty() || !damage.times.overlaps(lost)) return;
    damage_losses_.add({damage.times, gateway, gateway}, std::move(damage.batches));
    list_losses();
}

void StoreTracker::record(const wire::PossibleLoss& loss) {
    if (!add_to(lasting_losses_, loss)) return;
    log_.set_note(losses_note, to_note(lasting_losses_));
    list_losses();
}

void StoreTracker::list_losses() {
    losses_ = lasting_losses_;
    for (const wire::DamageLoss& each : damage_losses_.all()) {
        if (!each.unseen.empty()) add_to(losses_, each.loss);
    }
}

bool StoreTracker::add_to(std::vector<wire::PossibleLoss>& list, const wire::PossibleLoss& loss) const {
    const auto trimmed = [&](const wire::PossibleLoss& any) { return any.span.to <= log_.expiry().trimmed().for_good; };
    const auto known = [&](const wire::PossibleLoss& old) { return relived_.covers(old.span, loss.span); };
    if (trimmed(loss) || std::any_of(list.begin(), list.end(), known)) return false;
    std::erase_if(
        list, [&](const wire::PossibleLoss& old) { return loss.span.joined(old.span) == loss.span || trimmed(old); });
    list.push_back(loss);
    if (list.size() > max_losses) {
        // Joining the two oldest doubts more than is needed, and forgets nothing.
        std::sort(list.begin(), list.end(), [](const auto& a, const auto& b) { return a.span.to < b.span.to; });
        list[1].span = list[1].span.joined(list[0].span);
        list.erase(list.begin());
    }
    return true;
}

std::string StoreTracker::trouble_in(const wire::TimeSpan& dated, const wire::TimeSpan& stored) const {
    if (log_.error()) return fmt::format("{}'s disk has failed: {}", ring_.name_of(own_.origin), *log_.error());
    if (log_.hangs()) return fmt::format("{}'s disk does not answer", ring_.name_of(own_.origin));
    if (log_.damaged_in(dated))
        return fmt::format("part of {}'s disk is damaged, and not yet mended", ring_.name_of(own_.origin));
    if (trust_ == Trust::whole) return {};
    // However far ahead its rows are dated, the disk lacks nothing from after this start.
    const bool is_later = stored.from > life_.from && stored.from <= life_.to + clock_step;
    // Unless another has taken its place. Only in a plant of two would its word then be enough.
    const bool may_be_replaced = heard_.empty() && ring_.others().size() == 1 && stored.to >= doubt_.from;
    if ((!doubt_.overlaps(stored) || is_later) && !may_be_replaced) return {};
    std::vector<std::string> awaited;
    for (const Ring::Member& member : ring_.others()) {
        if (lacks_word_of(member.address)) awaited.push_back(member.name);
    }
    return fmt::format("{} has restarted, and has not yet caught up with {}", ring_.name_of(own_.origin),
                       fmt::join(awaited, ", "));
}

std::string StoreTracker::gap_in(const wire::TimeSpan& span, wire::RowKind kind) const {
    const std::string trouble = trouble_in(span, log_.misdating().stored_in(span, kind));
    return trouble.empty() && log_.is_past_retention(span.from) ? past_retention() : trouble;
}

std::string StoreTracker::loss_in(const wire::TimeSpan& span, wire::RowKind kind) const {
    const wire::TimeSpan stored = log_.misdating().stored_in(span, kind);
    for (const wire::PossibleLoss& loss : losses_) {
        if (!loss.span.overlaps(stored) || relived_.excuses(loss.span, {stored.from, span.to})) continue;
        return in_words(loss) + (span.to < loss.span.from ? ". Rows with earlier times may have been stored then" : "");
    }
    const auto trimmed_there = [&](const auto& peer) {
        return abs(life_.to - peer.second.at) < news_life && log_.expiry().is_past(peer.second.trimmed, span.from);
    };
    return log_.is_past_retention(span.from) && std::ranges::any_of(heard_, trimmed_there) ? past_retention() : "";
}

std::string StoreTracker::in_words(const wire::PossibleLoss& loss) const {
    const std::string span =
        fmt::format("from {} to {}", loss.span.from == UtcTime{} ? "the beginning" : to_text(loss.span.from),
                    to_text(loss.span.to));
    const auto has_left = [&](Address gateway) {
        return gateway != own_.origin && ring_.find(gateway) == nullptr && !departures_.name_of(gateway).empty();
    };
    const auto name = [&](Address gateway) {
        return has_left(gateway) ? departures_.name_of(gateway) : ring_.name_of(gateway);
    };
    if (loss.second == broadcast) {
        return fmt::format(
            "a controller has seen {} run at a time of which no gateway's disk knows, so rows {} may be lost",
            name(loss.first), span);
    }
    if (loss.first == loss.second) {
        return fmt::format("rows {} were damaged on {}'s disk, and their other copies may be lost", span,
                           name(loss.first));
    }
    if (has_left(loss.first) || has_left(loss.second)) {
        return fmt::format(
            "rows {} may have been only on the disks of {} and {}, which were lost or taken out of the "
            "plant before other copies were made",
            span, name(loss.first), name(loss.second));
    }
    return fmt::format(
        "{} and {} both restarted with nothing on their disks {}: either they were off then, or both disks have lost "
        "it",
        name(loss.first), name(loss.second), span);
}

std::string StoreTracker::past_retention() const {
    return fmt::format("part of this time is past {}'s retention", ring_.name_of(own_.origin));
}

}  // namespace punctual
