#include "punctual/change/change.hpp"

#include <fmt/format.h>

#include <thread>

#include "punctual/core/lineage.hpp"
#include "punctual/core/membership.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/provisioning/change_rules.hpp"
#include "punctual/live/provisioning/consult.hpp"
#include "punctual/live/provisioning/device_files.hpp"
#include "punctual/live/provisioning/held_back.hpp"
#include "punctual/live/provisioning/plant_numbers.hpp"
#include "punctual/live/provisioning/provision.hpp"
#include "punctual/live/provisioning/sites.hpp"
#include "punctual/live/provisioning/started_settings.hpp"
#include "punctual/mesh/station_config.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::change {
namespace {

namespace fs = std::filesystem;
using live::OpenTrial;

constexpr const char* stopped_text = "its watch was cut short";
/// In the state folder while some of its files may have lists that the gateways lack.
constexpr const char* rollout_file = "apply.rollout";
constexpr Duration worth_saying = 3s;
/// For what a killed `apply` has left to be settled.
constexpr Duration lock_patience = 10s;
/// A device looks at its file once a second, and then reports a new watchdog three times.
constexpr Duration time_to_read_file = 5s;
/// A device that runs is heard within this.
constexpr Duration time_to_hear = 2s;

/// In the state folder while a gateway is being removed, for a later run that has to judge whether it may go.
struct SoundFlows {
    static constexpr std::string_view file = "apply.leaver";
    static constexpr std::string_view heading = "punctual leaver 1\n";
    std::string leaver;
    std::vector<FlowId> flows;  ///< Those that had their promise while it had its cell.
    static auto fields(auto& self) { return std::tie(self.leaver, self.flows); }
};

/// A state folder from a backup does not know, and any flow may have been sound.
std::vector<FlowId> sound_with(const std::string& leaver, const live::StateFolder& state, const Directory& wanted) {
    const live::Path file = state.root / SoundFlows::file;
    const SoundFlows noted = fs::exists(file) ? host::read_setup<SoundFlows>(file) : SoundFlows{};
    const std::set<FlowId> sound(noted.flows.begin(), noted.flows.end());
    std::vector<FlowId> flows;
    for (const FlowEntry& flow : wanted.flows) {
        if (noted.leaver != leaver || sound.contains(flow.spec.id)) flows.push_back(flow.spec.id);
    }
    return flows;
}

net::Descriptor lock(const live::StateFolder& state) {
    if (fs::exists(state.scenario_mark())) {
        throw BadInput("this plant plays a scenario, whose record is judged against the plant as it started");
    }
    const net::MachineTime limit = net::machine_now() + (is_unsettled(state) ? lock_patience : 0s);
    for (;; std::this_thread::sleep_for(20ms)) {
        try {
            return live::lock_for_change(state);
        } catch (const BadInput&) {
            if (net::machine_now() >= limit) throw;
        }
    }
}

/// A state folder from a backup may name none of the gateways that run, or have addresses that they have left.
client::Addresses with_those_of(net::Loop& loop, const live::StateFolder& state, const Options& options) {
    const live::Path file = state.root / client::addresses_file;
    client::Addresses all = client::read_addresses(file);
    client::Addresses moved = all;
    for (const auto& [gateway, endpoint] : options.addresses.gateways) {
        if (moved.gateways.contains(gateway)) moved.gateways[gateway] = endpoint;
    }
    const auto any_answers = [&](const client::Addresses& also) {
        return !live::Administrator(loop, state, also).read(live::known_numbering(state).directory).empty();
    };
    if (moved.gateways != all.gateways && !any_answers({}) && any_answers(moved)) {
        all = moved;
        if (!options.dry_run) net::write_private_file(file, to_toml(all));
    }
    all.gateways.insert(options.addresses.gateways.begin(), options.addresses.gateways.end());
    return all;
}

/// The plant's files are about to settle which lists hold, so restored gateways need wait no longer.
live::Administrator::InDoubt in_doubt(const Options& options) {
    return options.dry_run ? live::Administrator::InDoubt::wait : live::Administrator::InDoubt::serve;
}

/// Without a majority, no number is known to be free, and no change could be confirmed.
void require_majority(const live::GatewayLists& lists, const Directory& known, bool recalls_leaver) {
    const live::Voters members = lists.members(known);
    const std::vector<std::string> unread = lists.unread(members);
    if (lists.is_complete(members) && (recalls_leaver || lists.has_majority(members))) return;
    const std::optional<GatewayChange>& open = lists.directory().membership.change;
    const bool may_recall =
        open && open->stage == GatewayChange::Stage::leaving && 2 * unread.size() < members.names.size();
    throw std::runtime_error(fmt::format(
        "a change needs a majority of the gateways, with disks that have caught up. Run this again when {} can answer, "
        "on a new machine if need be{}",
        fmt::join(unread, ", "), may_recall ? fmt::format(", or with {}'s row put back", open->gateway) : ""));
}

bool changes_a_sensors_deadline(const Directory& before, const Directory& after) {
    std::map<FlowId, Duration> deadlines;
    for (const FlowEntry& flow : before.flows) deadlines[flow.spec.id] = flow.spec.deadline;
    return std::ranges::any_of(after.flows, [&](const FlowEntry& flow) {
        const auto old = deadlines.find(flow.spec.id);
        return flow.spec.direction == Direction::up && old != deadlines.end() && old->second != flow.spec.deadline;
    });
}

void set_watchdog(Instruments& instruments, FlowId valve, Duration watchdog) {
    Instrument instrument = instruments.of(valve);
    std::erase(instruments.listed, instrument);
    instrument.watchdog = watchdog;
    instruments.add(std::move(instrument));
}

std::string in_words(const std::optional<Position>& position) {
    return position ? fmt::format("({}, {})", position->x_m, position->y_m) : "(none)";
}

}  // namespace

bool is_unsettled(const live::StateFolder& state) {
    return live::has_open_trial(state) || fs::exists(state.root / rollout_file);
}

Change::Change(net::Loop& loop, live::StateFolder state, net::Credential commander, Plant loaded, Options options)
    : options_(std::move(options)),
      state_(std::move(state)),
      lock_(lock(state_)),
      addresses_(with_those_of(loop, state_, options_)),
      administrator_(loop, state_, options_.addresses, in_doubt(options_)),
      trial_(loop, {addresses_, std::move(commander)}),
      loaded_(std::move(loaded)) {
    const bool dry_run = options_.dry_run;
    administrator_.follow(trial_.directory());
    const live::GatewayLists lists = administrator_.read(trial_.directory());
    in_force_ = running_ = lists.directory();
    running_for_ = lists.running_for();
    const bool recalls_leaver =
        recall(running_, gateway_names(loaded_.directory), administrator_.reports()).has_value();
    if (!dry_run || lists.empty()) require_majority(lists, trial_.directory(), recalls_leaver);
    known_ = live::learn(state_, lists);
    // Without a majority, clients may never be told of it.
    if (!recalls_leaver && lists.has_majority(lists.members(running_))) trial_.await_version(running_.version);
    const Directory written = load_numbering(state_.root / live::numbering_file).directory;
    files_outdated_ = live::devices_lack_keys(state_, known_.directory) ||
                      written.version != known_.directory.version || !same_lists(written, known_.directory);
    Mistakes impossible = live::impossible_changes(running_, loaded_.directory);
    // `provision` may have changed them in the folders alone. Those must not reach the running plant in one leap.
    if (const std::set<std::string> in_force = gateway_names(running_);
        known_.directory.membership.steps == running_.membership.steps && gateway_names(known_.directory) != in_force) {
        if (gateway_names(loaded_.directory) == in_force) {
            known_ = renumber(loaded_.directory, known_, loaded_.same_units);
        } else if (impossible.count() == 0) {
            impossible.add("devices.csv", 0,
                           "`provision` has changed the gateways, which needs a restart of the plant");
        }
    }
    if (impossible.count() > 0 && !dry_run && written.version < running_.version) live::save_numbering(state_, known_);
    take_channels(live::first_channels(state_, lists), impossible);
    wanted_ = renumber(loaded_.directory, known_, loaded_.same_units, std::move(impossible)).directory;
    left_on_trial_ = live::discount_open_trial(state_, running_);
    differences_ = punctual::differences(running_, wanted_);
    for (const FlowEntry& flow : running_.flows) before_[flow.spec.id] = flow;
    add_moves();
    std::set<std::string> added = gateway_names(wanted_);
    for (const std::string& name : gateway_names(known_.directory)) added.erase(name);
    find_corrected_address();
    if (!readdressed_.empty()) added.insert(readdressed_);
    new_addresses_.emplace(state_, added, options_.addresses);
}

void Change::find_corrected_address() {
    client::Addresses in_use = client::read_addresses(state_.root / client::addresses_file);
    live::follow_lists(in_use, running_, state_);
    const Membership& membership = running_.membership;
    for (const auto& [gateway, given] : options_.addresses.gateways) {
        if (membership.change == GatewayChange{gateway, GatewayChange::Stage::catching_up}) {
            if (std::ranges::count(membership.endpoints, GatewayEndpoint{gateway, to_string(given)}) == 0)
                readdressed_ = gateway;
        } else if (in_use.gateways.contains(gateway) && in_use.gateways.at(gateway) != given) {
            options_.say(fmt::format("{} keeps its address, {}: `punctual provision --addresses` changes that", gateway,
                                     to_string(in_use.gateways.at(gateway))));
        }
    }
}

std::optional<GatewayStep> Change::first_step() const {
    // The same stage once more, since clients look for new addresses at each step.
    if (!readdressed_.empty() && known_.directory.membership.change == running_.membership.change)
        return GatewayStep{readdressed_, GatewayChange::Stage::catching_up};
    return recall(known_.directory, gateway_names(wanted_), administrator_.reports());
}

void Change::take_channels(const std::vector<Channel>& first, Mistakes& impossible) {
    ChannelList present = known_.directory.band;
    if (options_.files_copied) present.earlier.clear();
    const ChannelList next = with_channels(present, first, options_.channels);
    const auto other_mistakes = impossible.count();
    if (next.changes > present.changes) live::check_channels(next, impossible);
    if (impossible.count() > other_mistakes && !options_.dry_run) {
        live::Ungranted ungranted = live::read_ungranted(state_);
        ungranted.channels = true;
        live::note_ungranted(state_, ungranted);
    }
    loaded_.directory.band = next;
    loaded_.radio.hardware.channels = next.changes > 0 ? next.channels : first;
    if (next.changes == 0 && first != provisioned_setup(state_).hardware.channels) files_outdated_ = true;
    if (next.changes == running_.band.changes) return;
    changed_channels_ = fmt::format("~ channels [{}] -> [{}]",
                                    fmt::join(running_.band.changes > 0 ? running_.band.channels : first, ", "),
                                    fmt::join(next.channels, ", "));
}

void Change::add_moves() {
    const live::Sites sites = live::read_sites(state_.air());
    // That file is written last.
    files_outdated_ = files_outdated_ || sites.version != known_.directory.version;
    std::map<Address, std::optional<Position>> before;
    for (std::size_t i = 0; i < sites.devices.size(); ++i) before[sites.devices[i].address] = sites.positions.at(i);
    for (std::size_t i = 0; i < wanted_.devices.size(); ++i) {
        const auto old = before.find(wanted_.devices[i].address);
        if (old == before.end() || old->second == loaded_.positions[i]) continue;
        files_outdated_ = true;
        differences_.push_back(
            {Difference::Kind::changed, true, wanted_.devices[i].name,
             fmt::format("position {} -> {}", in_words(old->second), in_words(loaded_.positions[i]))});
    }
}

Outcome Change::apply(Duration watch) {
    std::vector<std::size_t> added;
    std::vector<std::size_t> resumed;
    for (std::size_t row = 0; row < wanted_.flows.size(); ++row) {
        const FlowSpec& flow = wanted_.flows[row].spec;
        const auto old = before_.find(flow.id);
        if (old != before_.end() && live::needs_trial(running_, old->second, flow)) {
            // It may have worked for months since, so it goes back only if it fails.
            const auto tried = left_on_trial_.find(flow.id);
            const bool in_force = tried != left_on_trial_.end() && !live::is_harder(tried->second, flow);
            in_force ? resumed.push_back(row) : void(held_.insert(row));
        }
        // A valve is admitted by the controller that commands it, and it has none yet.
        if (old == before_.end() && flow.direction == Direction::up) added.push_back(row);
    }

    needed_gateways_ = live::read_ungranted(state_).needed_gateways;
    const std::set<std::string> wanted = gateway_names(wanted_);
    const std::set<std::string> running = gateway_names(running_);
    std::erase_if(needed_gateways_, [&](const auto& name) { return wanted.contains(name) || !running.contains(name); });
    compare_watchdogs();
    held_.insert(slowed_.begin(), slowed_.end());

    note_ungranted();
    // A stolen device's removal must not wait for another row's trial.
    Outcome outcome;
    put_in_force(outcome, first_step());
    resumed.empty() ? close_trial() : open_trial(resumed);
    outcome.limits_replaced = live::write_load_limits(state_, loaded_);
    await_channels(outcome);
    change_gateways(watch, outcome);
    trial_.await_admission(ids_of(resumed), watch);
    const bool has_interim_watchdogs = !slowed_.empty() || !hastened_.empty();
    await_files(outcome);
    std::vector<std::size_t> on_trial = screen(watch, outcome);
    on_trial.insert(on_trial.end(), resumed.begin(), resumed.end());
    try_out(std::move(on_trial), watch, outcome);
    hastened_.clear();
    if (has_interim_watchdogs) put_in_force(outcome);
    note_ungranted();
    await_hop_key(outcome);

    trial_.await_admission(ids_of(added), watch);
    for (const std::size_t row : added) {
        const FlowStatus status = trial_.status(wanted_.flows[row].spec.id);
        // A flow is refused, with a reason, only once the mesh has had time to form. A report would have given its
        // hops.
        const bool unheard = status.state == FlowState::pending && status.hops == 0;
        outcome.added.push_back(
            {wanted_.flows[row].name, std::string(name(status.state)),
             unheard ? "its device has reported no path yet: check that it is started and in range" : status.reason});
    }
    return outcome;
}

void Change::settle() {
    // Another `apply` may have had the lock first.
    if (!is_unsettled(state_)) return;
    Directory lists = known_.directory;
    live::discount_open_trial(state_, lists);
    const std::set<std::string> wanted = gateway_names(wanted_);
    const std::set<std::string> listed = gateway_names(lists);
    const auto is_proposal = [&](const Difference& each) {
        return each.kind != Difference::Kind::changed && !wanted.contains(each.name) && !listed.contains(each.name);
    };
    // The files would undo what a controller has added or removed since.
    if (std::ranges::any_of(punctual::differences(lists, wanted_), is_proposal)) return;
    for (const FlowEntry& flow : lists.flows) live::copy_row(loaded_.directory, lists, flow);
    Outcome outcome;
    put_in_force(outcome);
    close_trial();
}

void Change::compare_watchdogs() {
    const std::vector<FlowEntry> ungranted = live::read_ungranted(state_).flows;
    const std::map<FlowId, PayloadFormat> old_formats = formats_of(running_);
    const std::map<FlowId, PayloadFormat> formats = formats_of(wanted_);
    const net::MachineTime heard_by = net::machine_now() + time_to_hear;
    for (std::size_t row = 0; row < wanted_.flows.size(); ++row) {
        const auto& [name, loop, valve] = wanted_.flows[row];
        if (valve.direction != Direction::down || !old_formats.contains(valve.id)) continue;
        const PayloadFormat& old = old_formats.at(valve.id);
        const Duration old_gap = old.flow().period + old.flow().deadline;
        if (formats.at(valve.id).watchdog() < old_gap && live::needs_trial(running_, before_.at(valve.id), valve))
            hastened_[row] = old.watchdog();
        if (valve.period + valve.deadline <= old_gap) continue;
        while (!trial_.status(valve.id).watchdog && net::machine_now() < heard_by) trial_.pause();
        // Of a valve that is not heard, only the operator knows whether it has the file that the last `apply` wrote.
        const bool may_lack_file = !options_.files_copied && std::ranges::count(ungranted, name, &FlowEntry::name) > 0;
        const Duration watchdog = trial_.status(valve.id).watchdog.value_or(may_lack_file ? old_gap : old.watchdog());
        if (valve.period + valve.deadline > watchdog) slowed_.push_back(row);
    }
}

void Change::keep_old_watchdogs(Instruments& instruments, const std::vector<FlowEntry>& rows) const {
    for (const auto& [row, watchdog] : hastened_) {
        if (!held_.contains(row)) set_watchdog(instruments, rows[row].spec.id, watchdog);
    }
}

void Change::await_files(Outcome& outcome) {
    const auto reports_enough = [&](std::size_t row) {
        const FlowSpec& valve = wanted_.flows[row].spec;
        return trial_.status(valve.id).watchdog >= valve.period + valve.deadline;
    };
    const net::MachineTime end = net::machine_now() + time_to_read_file;
    while (!std::ranges::all_of(slowed_, reports_enough) && net::machine_now() < end) trial_.pause();
    std::set<std::size_t> going_on;
    for (const std::size_t row : slowed_) {
        const FlowSpec& valve = wanted_.flows[row].spec;
        if (trial_.status(valve.id).watchdog ? !reports_enough(row) : !live::runs_from(state_, valve.device)) {
            keep(row,
                 "it would fail safe between commands. Give its device the new file, which has the longer watchdog, "
                 "and run this again with --files-copied",
                 outcome);
            continue;
        }
        going_on.insert(row);
        if (!live::needs_trial(running_, before_.at(valve.id), valve)) held_.erase(row);
    }
    if (going_on.empty()) return;
    put_in_force(outcome);
    // One that now fails its trial gets its old watchdog back too.
    std::erase_if(slowed_, [&](std::size_t row) { return going_on.contains(row); });
}

std::vector<std::size_t> Change::screen(Duration watch, Outcome& outcome) {
    std::vector<std::size_t> harder(held_.begin(), held_.end());
    std::erase_if(harder, [&](std::size_t row) {
        return std::ranges::count(outcome.kept, wanted_.flows[row].name, &Verdict::flow) > 0;
    });
    trial_.watch(ids_of(harder), watch);
    std::vector<std::size_t> passed;
    for (const std::size_t row : harder) {
        const FlowSpec& flow = wanted_.flows[row].spec;
        const FlowSpec& old = before_.at(flow.id).spec;
        if (trial_.interrupted()) {
            keep(row, stopped_text, outcome);
        } else if (std::string why = live::is_tighter(old, flow) ? trial_.obstacle(old, flow) : ""; !why.empty()) {
            keep(row, std::move(why), outcome);
        } else {
            held_.erase(row);
            passed.push_back(row);
        }
    }
    return passed;
}

// What a faster pace does shows only on the air. Each flow that it costs its promise gets the old one back at once.
void Change::try_out(std::vector<std::size_t> rows, Duration watch, Outcome& outcome) {
    if (rows.empty()) return;
    open_trial(rows);
    trial_.forget_marks();
    put_in_force(outcome);
    std::erase_if(rows, [&](std::size_t row) { return trial_.is_uncommanded(wanted_.flows[row].spec.id); });
    const auto take_back_failed = [&](const std::function<std::string(FlowId)>& failure) {
        const auto failed = std::erase_if(rows, [&](std::size_t row) {
            const std::string why = failure(wanted_.flows[row].spec.id);
            if (!why.empty()) keep(row, why, outcome);
            return !why.empty();
        });
        if (failed > 0) put_in_force(outcome);
    };
    const net::MachineTime end = net::machine_now() + watch;
    while (!rows.empty() && net::machine_now() < end) {
        trial_.await_mark(ids_of(rows), end - net::machine_now());
        take_back_failed([&](FlowId flow) -> std::string {
            if (trial_.marks().contains(flow)) return "it was tried, and marked: " + trial_.marks().at(flow);
            return trial_.interrupted() ? stopped_text : "";
        });
    }
    // One that was marked already may have needed the new row, and has had the whole watch to show that.
    take_back_failed([&](FlowId flow) {
        const std::string state = trial_.lack(flow);
        if (!state.empty()) return "it was tried, and is " + state;
        // Only its controller sees a valve's delays, and `screen` has gone by that one's word.
        const bool is_sensor = before_.at(flow).spec.direction == Direction::up;
        const std::string refusal = is_sensor ? trial_.status(flow).change_waiting : "";
        return refusal.empty() ? refusal : "at its controller, " + refusal;
    });
    close_trial();
}

void Change::open_trial(const std::vector<std::size_t>& rows) const {
    OpenTrial open{{.ranges = running_.ranges, .instruments = running_.instruments},
                   {.ranges = wanted_.ranges, .instruments = wanted_.instruments}};
    for (const std::size_t row : rows) open.tried.flows.push_back(wanted_.flows[row]);
    for (const FlowId flow : ids_of(rows)) open.before.flows.push_back(before_.at(flow));
    keep_old_watchdogs(open.tried.instruments, wanted_.flows);
    live::note_open_trial(state_, open);
}

void Change::close_trial() {
    left_on_trial_.clear();
    live::close_trial(state_);
}

void Change::note_ungranted() const {
    live::Ungranted ungranted{.needed_gateways = needed_gateways_};
    for (std::size_t row = 0; row < wanted_.flows.size(); ++row) {
        const FlowEntry& flow = wanted_.flows[row];
        if (held_.contains(row) || left_on_trial_.contains(flow.spec.id)) ungranted.flows.push_back(flow);
    }
    live::note_ungranted(state_, ungranted);
}

void Change::keep(std::size_t row, std::string reason, Outcome& outcome) {
    held_.insert(row);
    outcome.kept.push_back({wanted_.flows[row].name, "kept", std::move(reason)});
}

void Change::await_channels(Outcome& outcome) {
    if (changed_channels_.empty()) return;
    const auto has_changed = [&](const auto& report) {
        return report.second.progress.channels == wanted_.band.channels;
    };
    if (!await_mesh("to change channels", [&] { return std::ranges::any_of(administrator_.reports(), has_changed); }))
        outcome.unfinished = "The mesh has not changed its channels yet. It goes on by itself";
}

void Change::await_hop_key(Outcome& outcome) {
    // One that has been removed may still run, and never gets the key.
    const std::set<std::string> listed = gateway_names(known_.directory);
    const auto has_it = [&] {
        bool is_known = false;
        for (const auto& [gateway, report] : administrator_.reports()) {
            if (!report.progress.lists || report.progress.lists->version < known_.directory.version) continue;
            if (!listed.contains(gateway)) continue;
            if (report.progress.owes_hop_key) return false;
            is_known = true;
        }
        return is_known;
    };
    if (!outcome.unfinished.empty() || await_mesh("to take a hop key that no revoked device knows", has_it)) return;
    // It may only have been stopped before any gateway had reported on the last version.
    const auto owes_it = [](const auto& report) { return report.second.progress.owes_hop_key; };
    const auto is_revoked = [&](const DeviceEntry& before) {
        const auto now = std::ranges::find(known_.directory.devices, before.address, &DeviceEntry::address);
        return now == known_.directory.devices.end() || now->hardware != before.hardware;
    };
    if (std::ranges::any_of(administrator_.reports(), owes_it) || std::ranges::any_of(running_.devices, is_revoked))
        outcome.unfinished = "The mesh still uses a hop key that a revoked device knows. It goes on by itself";
}

bool Change::await_mesh(const std::string& words, const std::function<bool()>& is_done) {
    const net::MachineTime began = net::machine_now();
    for (bool has_said = false; !is_done(); trial_.pause()) {
        const Duration waited = net::machine_now() - began;
        if (waited > worth_saying && !std::exchange(has_said, true)) options_.say("Waiting for the mesh " + words);
        if (waited >= options_.wait || trial_.interrupted()) return false;
    }
    return true;
}

void Change::change_gateways(Duration watch, Outcome& outcome) {
    std::set<std::string> wanted = gateway_names(wanted_);
    if (wanted == gateway_names(known_.directory) && !known_.directory.membership.change &&
        !running_.membership.change) {
        // An earlier run may have been cut short after its last step.
        const NextStep next = next_step(known_.directory, wanted, administrator_.reports());
        const auto* finished = std::get_if<Finished>(&next);
        const auto* waiting = std::get_if<Waiting>(&next);
        if ((finished != nullptr && finished->copies_made) || (waiting != nullptr && waiting->copies_made))
            set_aside_departed(state_, known_.directory);
        return;
    }
    net::MachineTime stepped_at = net::machine_now();
    std::set<std::string> said;
    std::string proven;
    const auto keep_gateway = [&](const std::string& gateway, const std::string& why) {
        wanted.insert(gateway);
        needed_gateways_.push_back(gateway);
        note_ungranted();
        outcome.unfinished =
            fmt::format("{} stays, since {}. To remove it all the same, switch it off first", gateway, why);
    };
    for (;; trial_.pause()) {
        if (trial_.directory().version > known_.directory.version) put_in_force(outcome);
        const NextStep next = next_step(known_.directory, wanted, administrator_.reports());
        if (const auto* finished = std::get_if<Finished>(&next)) {
            fs::remove(state_.root / SoundFlows::file);
            if (finished->copies_made) set_aside_departed(state_, known_.directory);
            return;
        }
        if (const auto* step = std::get_if<GatewayStep>(&next)) {
            const bool runs = administrator_.reports().contains(step->gateway);
            if (step->stage == GatewayChange::Stage::leaving) {
                // A gateway that is off keeps no flow sound.
                const SoundFlows sound{step->gateway, runs ? trial_.await_sound_flows(watch) : std::vector<FlowId>{}};
                net::write_private_file(state_.root / SoundFlows::file, host::setup_text(sound));
            }
            if (runs && step->stage == GatewayChange::Stage::retiring &&
                std::exchange(proven, step->gateway) != step->gateway) {
                const std::string lost = trial_.find_lost(sound_with(step->gateway, state_, wanted_), watch);
                if (!lost.empty() || trial_.interrupted())
                    keep_gateway(step->gateway, trial_.interrupted() ? stopped_text : lost);
                stepped_at = net::machine_now();
                continue;
            }
            put_in_force(outcome, *step);
            stepped_at = net::machine_now();
            said.clear();
        } else if (const auto* stranded = std::get_if<Stranded>(&next)) {
            keep_gateway(stranded->gateway,
                         fmt::format("no other gateway can serve {}", fmt::join(stranded->devices, ", ")));
        } else {
            const auto& [reason, cure, is_for_operator, copies_made] = std::get<Waiting>(next);
            const Duration waited = net::machine_now() - stepped_at;
            if (waited > worth_saying && said.insert(reason).second) options_.say("Waiting for " + reason);
            if (waited < options_.wait && !is_for_operator && !trial_.interrupted()) continue;
            outcome.unfinished = fmt::format("It still waits for {}. Run this again to go on{}{}", reason,
                                             cure.empty() ? "" : ". ", cure);
            return;
        }
    }
}

void Change::keep_proposals() {
    const Directory& now = trial_.directory();
    // The gateways may only now have read the folders of a change that was cut short.
    if (now.version <= in_force_.version || same_lists(now, known_.directory)) return;
    const std::optional<std::vector<FlowEntry>> edited = live::edited_rows(std::exchange(in_force_, now), now);
    if (!edited)
        throw std::runtime_error(
            "a controller has changed the devices or flows meanwhile. Edit the files to match, and run this again");
    for (const FlowEntry& flow : *edited) {
        live::copy_row(running_, now, flow);
        live::copy_row(loaded_.directory, now, flow);
        before_[flow.spec.id] = flow;
    }
}

void Change::put_in_force(Outcome& outcome, const std::optional<GatewayStep>& step) {
    keep_proposals();
    Plant plant = loaded_;
    for (const std::size_t row : held_)
        live::put_back(plant.directory, row, running_, before_.at(wanted_.flows[row].spec.id));
    for (const std::size_t row : slowed_) {
        if (!held_.contains(row)) continue;
        const FlowId valve = plant.directory.flows[row].spec.id;
        set_watchdog(plant.directory.instruments, valve, format_of(loaded_.directory, valve).watchdog());
    }
    keep_old_watchdogs(plant.directory.instruments, plant.directory.flows);
    known_ = catch_up(known_, trial_.directory());
    std::set<std::string> gateways = gateway_names(known_.directory);
    plant.directory.membership = known_.directory.membership;
    if (step) {
        step->is_listed ? void(gateways.insert(step->gateway)) : void(gateways.erase(step->gateway));
        plant.directory.membership = after(*step, known_.directory, new_addresses_.value().of(step->gateway));
    }
    live::list_gateways(plant, gateways, known_, state_);
    const Numbering next = renumber(plant.directory, known_, plant.same_units);
    // The version is higher too if a change was cut short between the devices' files and the gateways.
    if (!std::exchange(files_outdated_, false) && next.directory.version == trial_.directory().version)
        return trial_.keep_watching_during([&] { live::save_numbering(state_, known_ = next); });
    // A reading is sealed with its deadline, and gateways can open it only with one that they have known.
    const bool gateways_first = !step && changes_a_sensors_deadline(in_force_, next.directory);
    trial_.keep_watching_during([&] {
        net::write_private_file(state_.root / rollout_file, "", net::Sync::no);
        live::save_numbering(state_, gateways_first ? next : known_);
    });
    if (gateways_first) roll_out(administrator_, next.directory);
    Directory written;
    trial_.keep_watching_during([&] { written = write_folders(state_, std::move(plant), readdressed_); });
    outcome.rollout = roll_out(administrator_, written);
    fs::remove(state_.root / rollout_file);
    known_ = next;
    in_force_ = next.directory;
    trial_.await_version(outcome.rollout->version);
    if (step) options_.say(in_words(*step));
    if (step && step->stage == GatewayChange::Stage::catching_up) {
        options_.say(fmt::format("Unless `punctual run` does so, start it from a copy of {}",
                                 state_.gateway(step->gateway).string()));
    }
}

std::vector<FlowId> Change::ids_of(const std::vector<std::size_t>& rows) const {
    std::vector<FlowId> ids;
    ids.reserve(rows.size());
    for (const std::size_t row : rows) ids.push_back(wanted_.flows[row].spec.id);
    return ids;
}

}  // namespace punctual::change
