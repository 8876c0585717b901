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
/// A gateway that has not answered by then is asked again.
constexpr Duration answer_time = 1s;

}  // namespace

LastValues::LastValues(ControlPort& port, ProcessImage& image, bool with_valves, Ask ask, Date date)
    : port_(port),
      image_(image),
      with_valves_(with_valves),
      ask_(std::move(ask)),
      date_(std::move(date)),
      started_(port.now()) {
    search_all();
    poll();
}

bool LastValues::done() const {
    const auto is_awaited = [](const auto& each) {
        return each.second.ask_at != Instant::min() && each.second.started == never;
    };
    return waiting_.empty() && running_ == 0 && std::ranges::none_of(witnesses_, is_awaited);
}

bool LastValues::is_wanted(FlowId flow) const {
    const PayloadFormat* format = image_.format(flow);
    return format != nullptr && (with_valves_ || format->flow().direction == Direction::up);
}

void LastValues::ask_gateways() {
    for (const GatewayStatus& each : port_.gateways()) {
        Witness& witness = witnesses_[each.gateway];
        if (witness.started != never || port_.now() < witness.ask_at) continue;
        if (ask_(each.gateway, std::bind_front(&LastValues::on_memory, this)))
            witness.ask_at = port_.now() + answer_time;
    }
}

void LastValues::on_memory(Address gateway, const wire::LastArrivals& memory) {
    Instant& started = witnesses_[gateway].started;
    started = std::min(started, memory.started);
    for (const wire::LastArrival& arrival : memory.arrivals) {
        const auto [place, is_new] = found_.try_emplace(arrival.flow);
        Found& found = place->second;
        if (is_new ||
            (found.is_remembered ? arrival.supersedes(found.arrival) : arrival.serial >= found.arrival.serial))
            found = {arrival, true, found.is_last};
    }
    // Two gateways know of each arrival, so one that has not answered, or has restarted since, hides none.
    std::vector<Instant> starts;
    for (const GatewayStatus& each : port_.gateways()) starts.push_back(witnesses_[each.gateway].started);
    std::ranges::sort(starts, std::greater{});
    const Instant whole_from = starts.size() < 2 ? never : starts[1];
    for (auto& [flow, found] : found_) {
        const Duration slack = found.arrival.is_copy ? wire::longest_way_to_a_copy : 0s;
        found.is_last = found.is_last || found.arrival.sent_after - slack >= whole_from;
        if (found.is_last) restore(found);
    }
    poll();
}

void LastValues::search_all() {
    searched_from_ = date_(started_);
    waiting_.clear();
    std::vector<FlowSpec> flows;
    for (const FlowEntry& entry : port_.directory().flows) flows.push_back(entry.spec);
    // By their turn, most fast flows have had a live reading and need no search.
    std::ranges::stable_sort(flows, std::greater{}, &FlowSpec::period);
    for (const FlowSpec& flow : flows) waiting_.emplace(started_, Search{flow, stale_after(flow)});
}

void LastValues::poll() {
    // Searches that went by this machine's clock, before a gateway gave its own, may have ended with nothing.
    if (searched_from_ > date_(started_) + reach / 2) search_all();
    ask_gateways();
    while (running_ < most_running && !waiting_.empty() && waiting_.begin()->first <= port_.now() &&
           paid_until_ < port_.now() + most_credit) {
        const Search search = std::move(waiting_.extract(waiting_.begin()).mapped());
        if (is_wanted(search.flow.id) && image_.last_sound(search.flow.id).empty()) ask_history(search);
    }
}

void LastValues::ask_history(Search search) {
    if (!search.newest) search.from = date_(started_ - search.span);
    if (running_++ == 0) charged_to_ = port_.now();
    const HistoryQuery query{.flow = search.flow.id,
                             .from = search.from,
                             .from_serial = search.newest ? search.newest->serial + 1 : 0,
                             .limit = page_rows,
                             .with_fail_safes = false};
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
    const bool whole = answer.gaps.empty() && !answer.more;
    Instant due = port_.now();
    if (!answer.rows.empty()) search.newest = answer.rows.back();
    const PastFormats past(port_.directory(), search.flow.id);
    for (const HistoryRow& row : answer.rows) {
        if (has_present_meaning(past, row.flow, row.payload) &&
            image_.is_sound(row.flow, past.unpack(row.payload).values))
            search.sound = row.payload;
    }
    if (whole) {
        if (search.newest) on_last_row(*std::exchange(search.newest, std::nullopt));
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

void LastValues::on_last_row(const HistoryRow& row) {
    const auto [place, is_new] = found_.try_emplace(row.flow);
    Found& found = place->second;
    if (is_new || row.serial > found.arrival.serial) found = {{row.flow, row.serial, row.payload}};
    found.is_last = true;
    restore(found);
}

// A register has no room to say that its value is in the units that the flow had before.
bool LastValues::has_present_meaning(const PastFormats& past, FlowId flow, const Payload& payload) const {
    const PayloadFormat* present = image_.format(flow);
    const StoredValues stored = past.unpack(payload);
    return present != nullptr && stored.is_certain && present->reads(stored.format.label().meaning);
}

void LastValues::restore(const Found& found) {
    const wire::LastArrival& last = found.arrival;
    if (!is_wanted(last.flow) ||
        !has_present_meaning(PastFormats(port_.directory(), last.flow), last.flow, last.payload))
        return;
    const bool has_age = found.is_remembered && !last.is_copy;
    image_.restore(last.flow, last.serial, last.payload, has_age ? std::optional(last.sent_after) : std::nullopt);
}

}  // namespace punctual::bridge
