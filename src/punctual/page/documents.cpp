#include "punctual/page/documents.hpp"

#include <cmath>
#include <nlohmann/json.hpp>
#include <unordered_map>

#include "punctual/page/alarms.hpp"
#include "punctual/page/loads.hpp"
#include "punctual/page/loop_outages.hpp"
#include "punctual/page/routes.hpp"
#include "punctual/page/value_document.hpp"
#include "punctual/report/cause_titles.hpp"
#include "punctual/report/flow_case.hpp"
#include "punctual/report/summary.hpp"
#include "punctual/values/quality.hpp"

namespace punctual::page {
namespace {

using report::Json;
using Step = Board::Step;

constexpr Duration recent = 10s;

/// Unknown values stay not-a-number, which JSON writes as null.
double tenths(double value) { return std::round(10 * value) / 10; }

/// A live plant's last step is still filling.
Step last_whole_step(const Source& source) {
    return std::max(source.board.first_step(), source.board.last_step() - (source.started ? 1 : 0));
}

class DevicePlaces {
public:
    explicit DevicePlaces(const Directory& directory) {
        for (const DeviceEntry& device : directory.devices) places_.emplace(device.address, places_.size());
    }
    Json operator()(std::optional<Address> device) const {
        const auto found = places_.find(device.value_or(broadcast));
        return found == places_.end() ? Json() : Json(found->second);
    }

private:
    std::unordered_map<Address, std::size_t> places_;
};

Json devices_json(const Source& source) {
    std::unordered_map<std::string_view, std::optional<Position>> positions;
    for (std::size_t i = 0; i < source.plant.positions.size(); ++i) {
        positions.emplace(source.plant.directory.devices[i].name, source.plant.positions[i]);
    }
    positions.insert(source.former_positions.begin(), source.former_positions.end());
    Json devices = Json::array();
    for (const DeviceEntry& device : source.board.directory().devices) {
        const auto& position = positions[device.name];
        devices.push_back({{"name", device.name},
                           {"role", role_names[number(device.role)]},
                           {"at", position ? Json{position->x_m, position->y_m} : Json()}});
    }
    return devices;
}

Json flow_json(const FlowEntry& flow, const DevicePlaces& place_of) {
    return {{"name", flow.name},
            {"device", place_of(flow.spec.device)},
            {"down", flow.spec.direction == Direction::down},
            {"deadline_ms", to_ms(flow.spec.deadline)},
            {"q", flow.spec.q},
            {"priority", flow.spec.priority},
            {"loop", flow.loop},
            {"budget", report::miss_budget(flow.spec.q)}};
}

/// A running plant was there before its page, so what the page finds amiss at first sight may be older than that.
/// A record begins with its plant.
bool or_earlier(const Source& source, bool first_known) { return first_known && source.started.has_value(); }

Json started_json(const Source& source) {
    return source.started ? Json(to_ms(source.started->time_since_epoch())) : Json();
}

Json limit_json(const std::string& name, const LoadLimits::Limit& limit) {
    return {{"name", name}, {"carried", limit.carried}, {"or_more", !limit.failed}};
}

/// Only a running plant's: a record has no load that its gateways measured.
Json limits_json(const Source& source) {
    const std::optional<LoadLimits>& limits = source.plant.load_limits;
    if (!limits || !source.started) return {};
    Json gateways = Json::array();
    for (const auto& [name, limit] : limits->gateways) gateways.push_back(limit_json(name, limit));
    return {{"gateways", gateways},
            {"relay", limit_json("", limits->relay)},
            {"largest_alarm", limits->largest_alarm},
            {"loops_beyond", limits->loops_beyond},
            {"loops_in_scenario", limits->loops_in_scenario}};
}

struct Recent {
    std::uint32_t missed = 0;
    float longest_ms = Slot::unknown;
    double per_second = 0;
    bool heard = false;
};

Recent recent_of(const Source& source, std::size_t flow, Step step) {
    const Board& board = source.board;
    const Step first = std::max(board.first_step(), step - (recent - 1us) / board.step_length());
    Recent found;
    std::uint32_t sent = 0;
    for (Step each = first; each <= step; ++each) {
        const Slot& slot = board.slot(flow, each);
        found.missed += slot.missed;
        found.longest_ms = std::fmax(found.longest_ms, slot.longest_delay_ms);
        sent += slot.on_time + slot.missed;
        found.heard = found.heard || slot.on_time > 0;
    }
    found.per_second = sent / to_seconds((step - first + 1) * board.step_length());
    const FlowSpec& spec = board.listing(flow, step).entry.spec;
    // An observer sees no commands, and what a controller last said of their rate holds only while it is heard.
    const report::Change& now = board.state(flow, step);
    const bool commanded = now.cause != "no_gateway" && now.cause != "no_controller";
    if (source.started && spec.direction == Direction::down && commanded)
        found.per_second = board.path(flow, step).commands_per_second;
    return found;
}

/// A live page learns of a sensor's misses only from its next reading, and of a valve's not at all.
bool knows_misses(const Source& source, std::size_t flow, Step step) {
    if (!source.started) return true;
    const Board& board = source.board;
    const FlowSpec& spec = board.listing(flow, step).entry.spec;
    const Step not_overdue = std::max(board.first_step(), step - 1 - stale_after(spec) / board.step_length());
    for (Step each = board.last_step(); spec.direction == Direction::up && each >= not_overdue; --each) {
        if (board.slot(flow, each).on_time > 0) return true;
    }
    return false;
}

Json until_json(const Spell* spell) {
    return spell != nullptr && spell->until ? Json(in_seconds(*spell->until)) : Json();
}

Json spells_json(const Source& source, const DevicePlaces& place_of) {
    const Board& board = source.board;
    Json found = Json::array();
    for (const auto& [gateway, spells] : board.spells()) {
        for (const Spell& spell : spells) {
            if (!spell.at_fault() || (spell.until && board.step_of(*spell.until) < board.first_step())) continue;
            if (board.step_of(spell.from) > board.last_step()) break;
            found.push_back({{"gateway", place_of(gateway)},
                             {"state", spell.state},
                             {"since_s", in_seconds(spell.from)},
                             {"until_s", until_json(&spell)},
                             {"or_earlier", or_earlier(source, spell.first_known)},
                             {"closed", spell.until && std::ranges::count(board.absences(spell.gateway), *spell.until,
                                                                          &Span::from) > 0}});
        }
    }
    return found;
}

Json loops_json(const Source& source) {
    Json found = Json::array();
    for (const auto& [loop, from, until, taken_out, first_known] : loop_outages(source.board)) {
        found.push_back({{"loop", loop},
                         {"since_s", in_seconds(from)},
                         {"until_s", until ? Json(in_seconds(*until)) : Json()},
                         {"or_earlier", or_earlier(source, first_known)},
                         {"taken_out", taken_out}});
    }
    return found;
}

Json unwatched_json(const Source& source) {
    Json found = Json::array();
    for (const auto& [from, until] : source.unwatched) {
        if (source.board.step_of(until) >= source.board.first_step())
            found.push_back({{"since_s", in_seconds(from)}, {"until_s", in_seconds(until)}});
    }
    return found;
}

Json timeline_json(const Source& source, const DevicePlaces& place_of) {
    const Board& board = source.board;
    const Step first = board.first_step();
    const Step last = last_whole_step(source);
    Json on_time = Json::array();
    Json missed = Json::array();
    for (Step step = first; step <= last; ++step) {
        on_time.push_back(board.total(step).on_time);
        missed.push_back(board.total(step).missed);
    }
    std::vector<int> marked(static_cast<std::size_t>(last - first + 2));
    for (std::size_t flow = 0; flow < board.directory().flows.size(); ++flow) {
        bool was_marked = false;
        Step counted_to = first;  // Two marks in one long step are one marked flow.
        for (const report::Change& change : board.changes(flow)) {
            if (std::exchange(was_marked, change.is_mark()) == change.is_mark()) continue;
            const Step edge = was_marked ? board.step_of(change.at) : board.last_showing(change.at) + 1;
            counted_to = std::clamp(edge, counted_to, last + 1);
            marked[static_cast<std::size_t>(counted_to - first)] += was_marked ? 1 : -1;
        }
    }
    marked.pop_back();
    std::partial_sum(marked.begin(), marked.end(), marked.begin());
    return {{"first", first},
            {"on_time", on_time},
            {"missed", missed},
            {"marked", marked},
            {"spells", spells_json(source, place_of)},
            {"unwatched", unwatched_json(source)},
            {"loops", loops_json(source)}};
}

Json alarms_json(const Source& source, Step step, const DevicePlaces& place_of) {
    Json alarms = Json::array();
    for (const Alarm& alarm : fewer(alarms_at(source.board, step))) {
        Json merged = Json::array();
        for (const Address device : alarm.merged_blames) merged.push_back(place_of(device));
        alarms.push_back({{"title", report::cause_title(alarm.cause)},
                          {"blame", place_of(alarm.blame)},
                          {"merged_blames", merged},
                          {"reason", alarm.reason},
                          {"since_s", in_seconds(alarm.marked_since)},
                          {"or_earlier", or_earlier(source, alarm.first_known)},
                          {"cause_since_s", in_seconds(alarm.since)},
                          {"until_s", until_json(alarm.spell)},
                          {"gateway", alarm.spell != nullptr ? Json(alarm.spell->state) : Json()},
                          {"priority", alarm.priority},
                          {"flows", alarm.flows}});
    }
    return alarms;
}

}  // namespace

std::string plant_document(const Source& source) {
    const Directory& directory = source.board.directory();
    const DevicePlaces place_of(directory);
    Json flows = Json::array();
    for (const FlowEntry& flow : directory.flows) flows.push_back(flow_json(flow, place_of));
    Json links = Json::array();
    for (const LinkLoad& link : source.links) links.push_back({place_of(link.from), place_of(link.to), link.frames});
    return report::json_text({{"name", source.plant.name},
                              {"version", directory.version},
                              {"moves", source.moves},
                              {"started_ms", started_json(source)},
                              {"step_s", to_seconds(source.board.step_length())},
                              {"summary", source.summary.empty() ? Json() : Json::parse(source.summary)},
                              {"has_gateway_states", !source.board.spells().empty()},
                              {"devices", devices_json(source)},
                              {"limits", limits_json(source)},
                              {"flows", flows},
                              {"links", links}});
}

std::string moment_document(const Source& source, std::optional<Step> wanted) {
    const Board& board = source.board;
    const Directory& directory = board.directory();
    const Step step = std::clamp(wanted.value_or(board.last_step()), board.first_step(), last_whole_step(source));
    const DevicePlaces place_of(directory);
    const Routes routes(board, step);
    Loads loads(board, routes, step);
    Json flows = Json::array();
    for (std::size_t i = 0; i < directory.flows.size(); ++i) {
        const report::Change& state = board.state(i, step);
        const Slot& path = board.path(i, step);
        const Recent lately = recent_of(source, i, step);
        const Listing& listing = board.listing(i, step);
        // Devices state their first hops only now and then, so without a plan a page that has just started knows few.
        const bool is_routed = path.via || routes.first_hops().contains(listing.entry.spec.device);
        const bool is_valve = listing.listed && listing.entry.spec.direction == Direction::down;
        const std::vector<Address> way_down = is_valve ? routes.way_down(listing.entry.spec) : std::vector<Address>{};
        if (!way_down.empty()) {
            loads.add_along(way_down, lately.per_second);
        } else if (!is_routed && state.state != report::State::closed && (lately.heard || !state.is_mark())) {
            loads.add_unrouted(listing.entry.spec.device, lately.per_second);
        } else {
            loads.add(listing.entry.spec.device, path.hops, lately.per_second);
        }
        const bool has_misses = knows_misses(source, i, step);
        // The budget has yet to be charged for a silence that has got the flow marked.
        const bool has_budget = !source.started || !state.is_mark() || has_misses ||
                                (is_valve && state.cause != "no_gateway" && state.cause != "no_controller");
        flows.push_back({{"state", state.state_text},
                         {"reason", state.reason},
                         {"hops", routes.hops(listing.entry.spec).value_or(path.hops)},
                         {"bound_ms", tenths(path.bound_ms)},
                         {"budget_left", has_budget ? Json(path.budget_left) : Json()},
                         {"longest_ms", tenths(lately.longest_ms)},
                         {"missed", has_misses ? Json(lately.missed) : Json()}});
        if (is_valve) {
            flows.back()["per_s"] = tenths(lately.per_second);
            for (const Address hop : way_down) {
                if (const Json place = place_of(hop); !place.is_null()) flows.back()["way_down"].push_back(place);
            }
        }
        if (!listing.listed) flows.back()["unlisted"] = true;
        if (listing.entry != directory.flows[i]) flows.back()["entry"] = flow_json(listing.entry, place_of);
    }
    const bool unwatched = std::ranges::any_of(source.unwatched, [&](Span span) {
        return board.step_of(span.from) <= step && step < board.step_of(span.until);
    });
    Json devices = Json::array();
    for (const DeviceEntry& device : directory.devices) {
        const auto hop = routes.first_hops().find(device.address);
        devices.push_back({{"via", hop == routes.first_hops().end() ? Json() : place_of(hop->second)},
                           {"load", tenths(loads.known(device))},
                           {"untraced", tenths(loads.untraced(device))}});
        if (!board.is_listed(device.address, step)) devices.back()["unlisted"] = true;
        if (const Spell* spell = board.spell(device.address, step))
            devices.back().update({{"state", spell->state}, {"reason", spell->reason}});
        if (device.role == Role::gateway && (unwatched || source.unheard.contains(device.address)))
            devices.back().update({{"state", name(GatewayState::unknown)}, {"reason", ""}});
    }
    return report::json_text({{"version", directory.version},
                              {"moves", source.moves},
                              {"started_ms", started_json(source)},
                              {"step", step},
                              {"unwatched", unwatched},
                              {"flows", flows},
                              {"devices", devices},
                              {"unrouted", loads.unrouted_devices()},
                              {"alarms", alarms_json(source, step, place_of)},
                              {"timeline", timeline_json(source, place_of)}});
}

std::string flow_document(const Source& source, std::size_t flow) {
    const Board& board = source.board;
    Json steps = Json::array();
    for (Step step = board.first_step(); step <= last_whole_step(source); ++step) {
        const Slot& slot = board.slot(flow, step);
        const Slot& path = board.path(flow, step);
        const FlowSpec& spec = board.listing(flow, step).entry.spec;
        steps.push_back(
            {{"state", board.state(flow, step).state_text},
             {"missed", slot.missed},
             {"mean_ms", slot.timed > 0 ? tenths(slot.total_delay_ms / static_cast<float>(slot.timed)) : Slot::unknown},
             {"longest_ms", tenths(slot.longest_delay_ms)},
             {"bound_ms", tenths(path.bound_ms)},
             {"deadline_ms", to_ms(spec.deadline)},
             {"budget", report::miss_budget(spec.q)},
             {"budget_left", path.budget_left}});
    }
    return report::json_text({{"name", board.directory().flows[flow].name},
                              {"first", board.first_step()},
                              {"steps", steps},
                              {"instrument", instrument_json(source, flow, net::machine_now())}});
}

}  // namespace punctual::page
