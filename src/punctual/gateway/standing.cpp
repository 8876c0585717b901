#include "punctual/gateway/standing.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace punctual {
namespace {

constexpr const char* doubt_note = "doubt";
constexpr const char* losses_note = "losses";
constexpr const char* stop_note = "stopped";
// A reading reaches its gateway some time after it is sampled, so one that is missing may be older than the newest.
constexpr Duration longest_travel = 2s;
constexpr Duration clock_step = 1s;
constexpr std::size_t max_losses = 32;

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

Standing::Standing(const GatewayConfig& config, UtcTime started, const Notes& notes, BatchLog& log, const Ring& ring)
    : log_(log),
      ring_(ring),
      own_{config.address, config.life},
      started_(started),
      life_{started, started},
      relived_(notes, log),
      new_(config.first_start && !log.newest_time()) {
    if (auto kept = find_note<std::vector<wire::PossibleLoss>>(notes, losses_note)) losses_ = std::move(*kept);
    // Every start raises the boot counter, so no other has come between that stop and this start.
    if (new_ || find_note<std::uint64_t>(notes, stop_note) == config.boot_count) return;
    const std::optional<UtcTime> newest = log.newest_time();
    // Rows that are dated after the start don't show how far the disk goes.
    doubt_ = {newest ? log.newest_time(started).value_or(started) - longest_travel : UtcTime{},
              std::max(newest.value_or(started), started)};
    // The doubt of a start that never caught up still stands.
    if (const auto earlier = find_note<wire::TimeSpan>(notes, doubt_note)) doubt_ = doubt_->joined(*earlier);
    log_.set_note(doubt_note, to_note(*doubt_));
}

void Standing::tick(const wire::TimeSpan& life) {
    life_ = life;
    correct_start(life.from);
    relived_.tick(life.to, losses_);
}

void Standing::correct_start(UtcTime started) {
    if (met_ && started > started_ + clock_step) {
        // The loss was put on record by a time of day that was behind.
        met_->span.to = std::max(met_->span.to, started);
        record(*met_);
    }
    started_ = std::max(started_, started);
    if (doubt_) doubt_->to = std::max(doubt_->to, started_);
}

void Standing::close(std::uint64_t boot_count) {
    if (!doubt_) log_.set_note(stop_note, to_note(boot_count));
}

void Standing::on_offer(Address from, const wire::Offer& offer) {
    // A machine that replaces another under the same address has a new boot counter, and a past all the same.
    const auto earlier_life = [&](const Holdings::Stream& stream) {
        return stream.id.origin == own_.origin && stream.id != own_;
    };
    if (new_ && std::any_of(offer.batches.streams().begin(), offer.batches.streams().end(), earlier_life)) {
        new_ = false;
        doubt_ = {UtcTime{}, started_};
        log_.set_note(doubt_note, to_note(*doubt_));
    }
    for (const wire::PossibleLoss& loss : offer.losses) record(loss);
    if (!awaits(from) || !offer.doubt) return;
    // Neither has had what the other holds. The times of day only say where to look: they may be wrong.
    const wire::TimeSpan own = beside(*doubt_, *offer.doubt);
    const wire::TimeSpan theirs = beside(*offer.doubt, *doubt_);
    const wire::TimeSpan both{std::max(own.from, theirs.from), std::min(own.to, theirs.to)};
    met_ = {own.overlaps(theirs) ? both : own.joined(theirs), std::min(own_.origin, from), std::max(own_.origin, from)};
    record(*met_);
    // Rows that are dated ahead give each start the same end, and an earlier start's loss is relived by now.
    if (met_->span.from < started_ && met_->span.to > life_.to + clock_step) {
        record({{met_->span.from, started_}, met_->first, met_->second});
    }
}

void Standing::on_level_with(Address peer) {
    if (!doubt_) return;
    level_with_.insert(peer);
    const auto awaited = [&](const Ring::Member& member) { return awaits(member.address); };
    if (std::none_of(ring_.others().begin(), ring_.others().end(), awaited)) {
        doubt_.reset();
        log_.set_note(doubt_note, {});
    }
}

void Standing::record(const wire::PossibleLoss& loss) {
    const auto known = [&](const wire::PossibleLoss& old) { return relived_.covers(old.span, loss.span); };
    if (log_.is_past_retention(loss.span.to) || std::any_of(losses_.begin(), losses_.end(), known)) return;
    std::erase_if(losses_, [&](const wire::PossibleLoss& old) {
        return loss.span.joined(old.span) == loss.span || log_.is_past_retention(old.span.to);
    });
    losses_.push_back(loss);
    if (losses_.size() > max_losses) {
        // Joining the two oldest doubts more than is needed, and forgets nothing.
        std::sort(losses_.begin(), losses_.end(), [](const auto& a, const auto& b) { return a.span.to < b.span.to; });
        losses_[1].span = losses_[1].span.joined(losses_[0].span);
        losses_.erase(losses_.begin());
    }
    log_.set_note(losses_note, to_note(losses_));
}

std::string Standing::gap_in(const wire::TimeSpan& span) const {
    if (log_.error()) return fmt::format("{}'s disk has failed: {}", ring_.name_of(own_.origin), *log_.error());
    if (log_.damaged_in(span))
        return fmt::format("part of {}'s disk is damaged, and not yet mended", ring_.name_of(own_.origin));
    if (!doubt_ || !doubt_->overlaps(span)) return {};
    // However far ahead its rows are dated, the disk lacks nothing from after this start.
    if (span.from > life_.from && span.from <= life_.to + clock_step) return {};
    std::vector<std::string> awaited;
    for (const Ring::Member& member : ring_.others()) {
        if (awaits(member.address)) awaited.push_back(member.name);
    }
    return fmt::format("{} has restarted, and has not yet caught up with {}", ring_.name_of(own_.origin),
                       fmt::join(awaited, ", "));
}

std::string Standing::loss_in(const wire::TimeSpan& span) const {
    for (const wire::PossibleLoss& loss : losses_) {
        if (!loss.span.overlaps(span) || relived_.excuses(loss.span, span)) continue;
        return fmt::format(
            "{} and {} both restarted with nothing on their disks from {} to {}: either they were "
            "off then, or both disks have lost it",
            ring_.name_of(loss.first), ring_.name_of(loss.second),
            loss.span.from == UtcTime{} ? "the beginning" : to_text(loss.span.from), to_text(loss.span.to));
    }
    if (log_.is_past_retention(span.from))
        return fmt::format("part of this time is past {}'s retention", ring_.name_of(own_.origin));
    return {};
}

}  // namespace punctual
