#include "punctual/bridge/last_values.hpp"

#include <algorithm>
#include <utility>

namespace punctual::bridge {
namespace {

/// A gateway searches for one query of a client at a time, so more than a few would only wait there.
constexpr std::size_t most_running = 4;
constexpr std::size_t page_rows = 1000;
/// Searches take the gateways' time from the plant. They may run flat out for about 2.7 s, and then a quarter of the
/// time.
constexpr int time_factor = 4;
constexpr Duration most_credit = 8s;

}  // namespace

LastValues::LastValues(ControlPort& port, ProcessImage& image, bool with_valves, UtcTime time_of_day)
    : port_(port),
      image_(image),
      with_valves_(with_valves),
      started_(port.now()),
      own_date_(time_of_day),
      next_dating_(started_) {
    port.subscribe(*this);
    search_all();
}

void LastValues::search_all() {
    waiting_.clear();
    std::vector<FlowSpec> flows;
    for (const FlowEntry& entry : port_.directory().flows) {
        if (with_valves_ || entry.spec.direction == Direction::up) flows.push_back(entry.spec);
    }
    // By their turn, most fast flows have had a live reading and need no search.
    std::ranges::stable_sort(flows, std::greater{}, &FlowSpec::period);
    for (const FlowSpec& flow : flows) waiting_.emplace(started_, Search{flow, stale_after(flow)});
    poll();
}

void LastValues::poll() {
    while (running_ < most_running && !waiting_.empty() && waiting_.begin()->first <= port_.now() &&
           paid_until_ < port_.now() + most_credit) {
        const Search search = std::move(waiting_.extract(waiting_.begin()).mapped());
        if (image_.format(search.flow.id) != nullptr && image_.last_sound(search.flow.id).empty()) ask(search);
    }
}

void LastValues::ask(const Search& search) {
    if (running_++ == 0) charged_to_ = port_.now();
    const HistoryQuery query{.flow = search.flow.id,
                             .from = search.newest ? search.newest->at : date_.value_or(own_date_) - search.span,
                             .from_serial = search.newest ? search.newest->serial + 1 : 0,
                             .limit = page_rows};
    port_.history(query, [this, search](const History& answer) {
        --running_;
        const Instant since = std::exchange(charged_to_, port_.now());
        paid_until_ = std::max(paid_until_, since) + time_factor * (charged_to_ - since);
        on_answer(search, answer);
        poll();
    });
}

void LastValues::on_answer(Search search, const History& answer) {
    const Duration longest = stale_after(search.flow) + reach;
    const bool whole = answer.incomplete.empty() && !answer.more;
    Instant due = port_.now();
    if (!answer.rows.empty()) search.newest = answer.rows.back();
    const PastFormats past(port_.directory(), search.flow.id);
    for (const HistoryRow& row : answer.rows) {
        if (has_present_meaning(past, row) && image_.is_sound(row.flow, past.unpack(row.payload).values))
            search.sound = row.payload;
    }
    if (whole) {
        if (search.newest) restore(*std::exchange(search.newest, std::nullopt));
        if (search.sound) image_.restore_sound(search.flow.id, *search.sound);
        if (search.sound || search.span >= longest) return;
    }
    if (!search.newest && search.span < longest) {
        search.span = std::min(16 * search.span, longest);
    } else if (answer.rows.empty()) {
        // A gateway that is away may have a later value, which the client may have been shown before the start.
        due += std::exchange(search.pause, 2 * search.pause);
    }
    waiting_.emplace(due, std::move(search));
}

// A register has no room to say that its value is in the units that the flow had before.
bool LastValues::has_present_meaning(const PastFormats& past, const HistoryRow& row) const {
    const PayloadFormat* present = image_.format(row.flow);
    const StoredValues stored = past.unpack(row.payload);
    return present != nullptr && stored.is_certain && present->reads(stored.format.label().meaning);
}

void LastValues::restore(const HistoryRow& row) {
    if (!has_present_meaning(PastFormats(port_.directory(), row.flow), row)) return;
    if (!date_) {
        undated_.push_back(row);
        return image_.restore(row, std::nullopt);
    }
    // A row from the future shows that the gateways' clocks have been set back, by who knows how much.
    const Instant sent_after = started_ + (row.at - *date_);
    image_.restore(row, sent_after <= port_.now() ? std::optional(sent_after) : std::nullopt);
}

void LastValues::on_reading(const Reading& reading) {
    if (reading.handed_over < next_dating_) return;
    next_dating_ = never;
    // The search reaches further back with each try, in case this machine's clock is far ahead.
    const HistoryQuery query{
        .flow = reading.flow, .from = reading.sampled - dating_span_, .from_serial = reading.serial, .limit = 1};
    port_.history(query, [this, reading](const History& answer) {
        if (answer.rows.empty() || answer.rows[0].serial != reading.serial) {
            if (answer.incomplete.empty())
                dating_span_ = std::min<Duration>(16 * dating_span_, std::chrono::years(100));
            next_dating_ = port_.now();
            return;
        }
        const HistoryRow& row = answer.rows[0];
        date_ = row.at + row.uncertainty - (reading.sent_after - started_);
        for (const HistoryRow& found : std::exchange(undated_, {})) restore(found);
        // Searches that went by this machine's clock may have ended with nothing.
        if (own_date_ > *date_ + reach / 2) search_all();
    });
}

}  // namespace punctual::bridge
