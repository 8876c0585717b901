#include "punctual/controller/standby/succession.hpp"

#include <limits>

#include "punctual/controller/history/plant_date.hpp"
#include "punctual/controller/standby/date_steps.hpp"

namespace punctual::control {
namespace {

// Beyond this, only the gaps are kept that another controller may have left uncounted.
constexpr std::size_t usual_gaps = 8;
// One for each reading of a lease at 8 ms. Beyond this, the oldest two are made one.
constexpr std::size_t most_gaps = 256;
// By then, a controller that runs has been heard since a gap was found. No trial is so short.
constexpr Duration gap_patience = 700ms;

/// The further misses of one controller, and the serials between which no controller that it was charged to promised.
struct Tenure {
    Serial from = 0;
    Serial until = 0;
    int misses = 0;
};

/// Controllers that ran side by side were promising the same readings, so only the worst of them counts. Those that
/// followed each other add up. This is the most misses of any tenures that don't overlap.
int worst_succession(std::vector<Tenure> tenures) {
    std::ranges::sort(tenures, {}, [](const Tenure& tenure) { return std::tie(tenure.until, tenure.from); });
    int worst = 0;
    for (auto tenure = tenures.begin(); tenure != tenures.end(); ++tenure) {
        int before = 0;
        for (auto earlier = tenures.begin(); earlier != tenure; ++earlier) {
            if (earlier->until <= tenure->from) before = std::max(before, earlier->misses);
        }
        worst = std::max(worst, tenure->misses += before);
    }
    return worst;
}

/// How long before or after an exposure's end its date is worked out, with time for a step to reach every gateway.
Duration dating_reach(const FlowSpec& spec) { return spec.period + notice + 5s; }

/// The account's exposure, by what is known of its writer's end.
std::optional<Exposure> exposure_of(const Account& account) {
    if (!account.open) return std::nullopt;
    return account.open->shorter(account.stopped ? account.sooner_if_stopped : 0us);
}

}  // namespace

bool Succession::on_checkpoint(SavedBudget saved, Serial place, bool idle) {
    const bool same_transmitter = saved.hardware.value_or(missed_.hardware()) == missed_.hardware();
    const auto counted_to = [&](const Account& account) {
        return same_transmitter && account.counted_to > 0 ? std::optional(account.counted_to) : std::nullopt;
    };
    if (idle && place >= place_) missed_.stop_counting();
    missed_.merge(saved.missed, counted_to(saved.own));
    if (const std::optional<Serial> next = counted_to(saved.own)) uncharge_gaps(saved.own.writer, *next);
    const auto take_ages = [&](Account& account) {
        missed_.merge(std::exchange(account.miss_ages, {}), account.later, counted_to(account));
        if (same_transmitter) return;
        account.open.reset();
        account.counted_to = 0;
    };
    take_ages(saved.own);
    std::ranges::for_each(saved.others, take_ages);
    if (saved.life && same_transmitter) record_.inherit(*saved.life);
    if (accounts_.merge(saved, around_.config.instance)) {
        promises_ended_ = around_.now;
        if (next_) accounts_.count_to(*next_);
    }
    changed_ = true;
    if (place < place_) return false;
    place_ = place;
    return true;
}

void Succession::on_settled(Serial next, Instant sent_after, bool watching) {
    const bool aged_out = missed_.count_to(next);
    changed_ = accounts_.count_to(next) || aged_out || changed_;
    to_save_ = to_save_ || aged_out;
    if (!std::exchange(next_, next)) watching_since_ = around_.now;
    if (!watching) {
        watching_from_ = next;
        changed_ = true;
    }
    if (caught_up_ < around_.took_over && sent_after >= around_.took_over) {
        caught_up_ = around_.now;
        caught_up_to_ = next;
    }
    if (sent_after < promises_ended_) return;
    promises_ended_ = never;
    // An observer that ended in an outage has left a run without an end.
    missed_.narrow([&](MissedReadings::Run& run) {
        if (run.exposure->until || next < run.exposure->from) return;
        run.exposure->end_before(next);
        changed_ = true;
    });
    accounts_.for_each_open([&](Account& account, int /*further*/) {
        // Serials that have gone back say nothing.
        if (!account.gone_for || !account.open || account.open->until || next < account.open->from) return;
        account.open->end_before(next);
        changed_ = to_save_ = true;
    });
}

void Succession::on_lost(Serial from, Serial until, std::int64_t readings) {
    gaps_.push_back({from, until, std::min(readings, window_messages), around_.now});
    gaps_due_ = around_.now + gap_patience;
    if (gaps_.size() <= usual_gaps) return;
    const auto is_settled = [this](const Gap& gap) {
        bool open = false;
        accounts_.for_each_open([&](const Account& account, int /*further*/) {
            open = open || (watched(account) && may_have_left_open(account, gap));
        });
        return !open;
    };
    if (const auto settled = std::ranges::find_if(gaps_, is_settled); settled != gaps_.end())
        return void(gaps_.erase(settled));
    if (gaps_.size() <= most_gaps) return;
    gaps_[1].from = gaps_[0].from;
    gaps_[1].readings = std::min(gaps_[0].readings + gaps_[1].readings, window_messages);
    gaps_.erase(gaps_.begin());
}

void Succession::on_missed(MissedReadings::Run run, Serial sent_by) {
    run.writer = around_.config.instance;
    missed_.add(run, sent_by);
    changed_ = true;
}

void Succession::on_proof(const Proof& proof, bool settled) {
    if (!proof.sending) return;
    to_save_ = record_.on_report(proof, settled) || to_save_;
    changed_ = true;
}

void Succession::on_replaced() {
    missed_.on_replaced(around_.roster.hardware(spec_.device));
    record_ = {};
    accounts_.forget_serials();
    gaps_.clear();
    watching_from_ = caught_up_to_ = 0;
    changed_ = true;
}

void Succession::on_stored(Serial serial, UtcTime sent_after) {
    const auto follows = [&](const std::optional<Exposure>& exposure) {
        return exposure && exposure->ended && serial >= exposure->from &&
               sent_after > despite_steps(around_.gateways, *exposure->ended, dating_reach(spec_));
    };
    missed_.narrow([&](MissedReadings::Run& run) {
        if (follows(run.exposure)) run.exposure->end_before(serial);
    });
    accounts_.for_each_open([&](Account& account, int /*further*/) {
        if (account.gone_for && account.open && follows(exposure_of(account))) account.open->end_before(serial);
    });
    changed_ = true;
}

void Succession::on_exit_dated(std::uint64_t controller, UtcTime latest) {
    accounts_.for_each_open([&](Account& account, int /*further*/) {
        if (account.writer != controller || !account.open || account.open->ended) return;
        account.open->ended = latest;
        changed_ = true;
    });
}

std::vector<Exposure> Succession::dated_exposures() {
    std::vector<Exposure> dated;
    const auto add = [&](const std::optional<Exposure>& exposure) {
        if (exposure && exposure->ended) dated.push_back(*exposure);
    };
    missed_.narrow([&](const MissedReadings::Run& run) { add(run.exposure); });
    accounts_.for_each_open([&](const Account& account, int /*further*/) {
        if (account.gone_for) add(exposure_of(account));
    });
    return dated;
}

Instant Succession::end_of(const Exposure& exposure) const {
    if (!exposure.ended) return never;
    const UtcTime ended = by_present_clocks(around_.gateways, *exposure.ended, dating_reach(spec_));
    return latest_instant(around_.gateways, around_.now, ended).value_or(never);
}

Succession::Change Succession::settle(bool has_promised) {
    if (accounts_.settle(around_.others)) {
        changed_ = to_save_ = true;
        promises_ended_ = around_.now;
    }
    if (around_.now >= gaps_due_) {
        gaps_due_ = never;
        changed_ = true;
    }
    changed_ = std::exchange(others_version_, around_.others.version()) != around_.others.version() || changed_;
    changed_ = std::exchange(took_over_, around_.took_over) != around_.took_over || changed_;
    if (!std::exchange(changed_, false) && !may_turn_out_watched_) return {std::exchange(to_save_, false)};

    const bool accounts_fell = settle_accounts();
    // Observers don't hear each other, so one that runs beside this one would pass for a predecessor.
    const auto inherits = [&](std::uint64_t writer) {
        return !has_promised || (!around_.observer() && succeeds(writer));
    };
    missed_.hold([&](const MissedReadings::Run& run) { return run.from < watching_from_ || inherits(run.writer); });
    // One that was cut off or frozen says what it missed before the takeover only once it is back.
    missed_.hold_before(caught_up_to_);
    accounts_.for_each_open([&](const Account& account, int further) {
        if (!around_.observer() && watched(account) && inherits(account.writer)) charge_gaps(account, further);
    });
    missed_.narrow([&](MissedReadings::Run& run) {
        if (run.ended == never && run.exposure) run.ended = end_of(*run.exposure);
    });
    const int before = missed_.count();
    const std::int64_t given_back = missed_.settle(record_, around_.config.instance);
    further_ = further_misses();
    return {std::exchange(to_save_, false) || accounts_fell || missed_.count() != before, given_back};
}

bool Succession::watched(const Account& account) const {
    return next_ ? around_.others.ran_after(account.writer, watching_since_)
                 : around_.others.ran_after(account.writer, long_ago) && !account.gone_for;
}

bool Succession::succeeds(std::uint64_t writer) const {
    if (around_.stands_by && around_.others.gone(writer)) return true;
    // One that runs on is handed the same news, and soon saves what it missed before the takeover. Later misses are its
    // own affair.
    return caught_up_ < around_.took_over || !around_.others.ran_after(writer, caught_up_ + notice);
}

bool Succession::settle_accounts() {
    bool fell = false;
    accounts_.for_each_open([&](Account& account, int further) {
        const std::optional<Exposure> left_open = exposure_of(account);
        if (!left_open || !left_open->until) return;
        Exposure open = *left_open;
        record_.leave_out_later_life(open, end_of(open));
        // With no alarm, its writer's own figure holds.
        const bool calm = record_.pace_in(open) >= scaled(spec_.period, untold_gap);
        fell = limit(account, static_cast<int>(record_.most_in(open, calm ? account.if_cut_off : further))) || fell;
    });
    return fell;
}

bool Succession::may_have_left_open(const Account& account, const Gap& gap) const {
    // A writer that has outlived a gap has saved its own count of it.
    return account.open && gap.until > account.open->from && gap.from < account.open->until.value_or(gap.until) &&
           !around_.others.ran_after(account.writer, gap.found);
}

void Succession::charge_gaps(const Account& account, int further) {
    if (!account.open) return;
    for (const Gap& gap : gaps_) {
        if (further == 0 || around_.now < gap.found + gap_patience || !may_have_left_open(account, gap)) continue;
        Exposure exposure = *account.open;
        exposure.end_before(gap.until);
        if (!exposure.placed) exposure.from = std::max(exposure.from, gap.from);
        const std::int64_t count = std::min<std::int64_t>(gap.readings, further);
        further -= static_cast<int>(count);
        missed_.add({.from = gap.from, .writer = on_behalf_of(account.writer), .count = count, .exposure = exposure},
                    gap.until);
    }
}

void Succession::uncharge_gaps(std::uint64_t writer, Serial counted_to) {
    Serial replaced_to = 0;
    missed_.narrow([&](MissedReadings::Run& run) {
        const std::optional<Serial> until = run.exposure ? run.exposure->until : std::nullopt;
        if (run.writer != on_behalf_of(writer) || !until || *until > counted_to) return;
        run.count = 0;
        replaced_to = std::max(replaced_to, *until);
        to_save_ = true;
    });
    if (replaced_to == 0) return;
    missed_.hold([&](const MissedReadings::Run& run) { return run.writer == writer && run.from < replaced_to; });
}

int Succession::further_misses() {
    // A controller's escrow stands for readings that no observer was promised.
    if (around_.observer()) return 0;
    may_turn_out_watched_ = false;
    std::vector<Tenure> tenures;
    accounts_.for_each_open([&](const Account& account, int further) {
        if (watched(account)) return;
        may_turn_out_watched_ = may_turn_out_watched_ || !account.gone_for;
        if (!account.open) return void(tenures.push_back({.misses = further}));
        Tenure& tenure = tenures.emplace_back();
        tenure.from = account.open->from;
        tenure.until = account.succeeded_at.value_or(std::numeric_limits<Serial>::max());
        // A controller beside it may have counted the same misses.
        tenure.misses = std::max(0, further - missed_.count_in(tenure.from, tenure.until));
    });
    return worst_succession(std::move(tenures));
}

Serial Succession::complete(SavedBudget& saving, bool promises) {
    const Serial next = next_.value_or(0);
    accounts_.for_each_open([&](Account& account, int /*further*/) {
        if (promises && !watched(account) && !account.succeeded_at) account.succeeded_at = next;
    });
    further_ = further_misses();
    saving.hardware = missed_.hardware();
    saving.life = record_.life();
    saving.own.counted_to = missed_.counted_to();
    saving.own.miss_ages = missed_.unnamed_ages();
    saving.missed = missed_.saved();
    // The others' accounts can be folded into a fraction of the rest.
    if (!saving.missed.empty() && encoded(saving).size() > wire::max_checkpoint_bytes * 15 / 16) {
        missed_.forget_serials();
        saving.own.miss_ages = missed_.unnamed_ages();
        saving.missed.clear();
    }
    if (!around_.observer()) {
        accounts_.pass_on(saving);
    } else if (const Account& own = saving.own; own.open) {
        // Observers are charged no escrow, so this one's goes among the misses that are assumed.
        saving.missed.push_back(
            {own.writer, missed_.hardware(), {{own.open->from, std::max(own.if_cut_off, own.if_alarm), 0, own.open}}});
    }
    place_ = std::max(place_ + 1, next);
    return place_;
}

}  // namespace punctual::control
