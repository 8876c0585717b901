#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "punctual/cli/command.hpp"
#include "punctual/cli/history_source.hpp"
#include "punctual/cli/live_options.hpp"
#include "punctual/client/area_lists.hpp"
#include "punctual/client/flow_choice.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::cli {
namespace {

using HistorySources = std::vector<std::unique_ptr<HistorySource>>;

/// Gives each area its names, and leaves out those that have none. An area that does not answer may have any bare name,
/// and any area may gain a part of a loop while that is followed.
void share_out(const std::vector<std::string>& names, HistorySources& sources, bool follows) {
    constexpr auto too = client::FlowChoice::Removed::too;
    std::vector<client::AreaLists> lists;
    for (const auto& source : sources) lists.push_back({source->area(), &source->directory()});
    std::map<const HistorySource*, std::vector<std::string>> shares;
    std::map<const HistorySource*, std::vector<std::string>> awaited;
    std::vector<std::string_view> areas;
    areas.reserve(lists.size());
    for (const client::AreaLists& area : lists) areas.push_back(area.name);
    for (const std::string& name : names) {
        try {
            for (const auto& [area, bare] : client::locate_all(lists, name, too))
                shares[sources[area].get()].push_back(bare);
        } catch (const client::AreasLacking&) {
            if (follows) throw;
        }
        if (split_name(areas, name).area) continue;
        const auto has_loop = [&](const client::AreaLists& area) {
            return client::has_loop(*area.directory, name, too);
        };
        const bool may_spread = follows && std::ranges::any_of(lists, has_loop);
        for (const auto& source : sources) {
            if (source->directory().version == 0 ||
                (may_spread && !client::FlowChoice::knows(source->directory(), name, too)))
                awaited[source.get()].push_back(name);
        }
    }
    std::erase_if(
        sources, [&](const auto& source) { return !shares.contains(source.get()) && !awaited.contains(source.get()); });
    for (const auto& source : sources) {
        const std::vector<std::string>& own = shares[source.get()];
        if (std::ranges::count(own, "") > 0) continue;
        source->choose(own);
        for (const std::string& name : awaited[source.get()]) source->await(name);
    }
}

/// Gives a cursor to each area that lacks one. One that has joined since begins where the others did.
void complete(HistoryCursors& cursors, const HistorySources& sources, UtcTime latest_start) {
    for (const auto& [area, cursor] : cursors) latest_start = std::min(latest_start, cursor.from);
    for (const auto& source : sources)
        cursors.try_emplace(source->area(), HistoryCursor{std::min(source->start().from, latest_start)});
}

/// Gives each source a thread, and writes their rows. Returns whether they were all complete.
bool write_all(const HistorySources& sources, const HistoryLayout& layout, const HistoryCursors& cursors,
               FollowedFile* file) {
    net::Loop loop;
    if (layout.has_cursor) loop.stop_on_signals();
    std::vector<std::string> areas;
    for (const auto& source : sources) areas.push_back(source->area());
    HistoryWriter writer(loop, layout, areas, cursors, file);
    std::vector<std::future<void>> readers;
    const auto stop_readers = [&](void* /*nothing*/) {
        for (const auto& source : sources) source->stop();
        writer.close();
    };
    const std::unique_ptr<void, decltype(stop_readers)> at_exit(&readers, stop_readers);
    for (std::size_t area = 0; area < sources.size(); ++area) {
        readers.push_back(std::async(std::launch::async, [&, area] {
            std::exception_ptr error;
            try {
                sources[area]->read(layout, cursors.at(areas[area]),
                                    std::bind_front(&HistoryWriter::add, &writer, area));
            } catch (const std::exception&) {
                error = std::current_exception();
            }
            writer.end(area, error);
        }));
    }
    while (!loop.run_until([&] { return writer.has_ended(); }, 24h) && !loop.stopped()) {
    }
    return writer.was_complete();
}

class HistoryCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        plant_.declare(arguments, "NAME", "Flows, loops or devices, removed ones too. Default: every flow");
        plant_.declare_access(arguments);
        arguments.add("--from", wanted_.from, "A UTC time such as 2027-01-05T11:25, or an age such as 10m")
            .called("TIME");
        arguments.add("--to", wanted_.to, "Likewise; not included").called("TIME");
        arguments
            .add("--kind", wanted_.kind, "Default: a sensor's readings, and a valve's commands and fail-safe actions")
            .one_of({"readings", "receipts", "commands", "fail-safes", "status", "gateways", "audit"});
        arguments.flag("--json", json_, "Print a JSON object on each line, not CSV");
        arguments.flag("--follow", wanted_.follows, "Go on with new rows until Ctrl-C. Some rows then have a cursor");
        arguments.add("--after", after_, "Follow on from the row with this cursor, whatever --from says")
            .called("CURSOR");
        arguments.add("--append", appended_, "Follow into this file, on from its last cursor or FILE.cursor")
            .called("FILE");
        arguments.footer(
            "Example, for every mark of the night in order of time: punctual history --kind status --from 12h\n"
            "Exit status 1 means that the answer may be incomplete; standard error says why.");
    }

    ExitStatus run() override {
        wanted_.follows |= after_ || appended_;
        check_options();
        HistoryCursors cursors;
        if (after_) {
            const auto parsed = parse_cursors(*after_);
            if (!parsed) throw BadInput("--after: that is no cursor of `history --follow`, or not all of one");
            cursors = *parsed;
        }
        const HistorySources sources = connect();
        const HistoryLayout layout{widest_kind(sources), json_, !sources.front()->area().empty(), wanted_.follows};

        std::optional<FollowedFile> appended;
        if (appended_) {
            appended.emplace(*appended_, layout, subject(), after_.value_or(""));
            if (!appended->cursors().empty()) cursors = appended->cursors();
        }
        if (!cursors.empty() && cursors.contains("") == layout.has_area)
            throw BadInput(fmt::format("the cursor is of {}", layout.has_area ? "a plant, but this is a complex"
                                                                              : "a complex, but this is a plant"));
        complete(cursors, sources, (appended ? appended->first_cut_off() : std::nullopt).value_or(UtcTime::max()));
        appended ? appended->append("", cursors) : write_out(layout.heading());
        return write_all(sources, layout, cursors, appended ? &*appended : nullptr) ? ExitStatus::ok
                                                                                    : ExitStatus::broken;
    }

private:
    /// What chooses the rows, in one line.
    [[nodiscard]] std::string subject() const {
        std::set<std::string> names;
        for (const std::string& name : plant_.words()) names.insert(folded(name));
        return fmt::format("{} {}", wanted_.kind.value_or("all"), fmt::join(names, " "));
    }

    void check_options() const {
        if (const HistoryScan scan = wanted_.scan_at(net::utc_now()); scan.from > scan.to)
            throw BadInput("--from is later than --to");
        if (wanted_.kind != "audit") return;
        if (wanted_.follows) throw BadInput("the audit trail can't be followed: gateways log it as it happens");
        const auto names_area = [](const std::string& name) { return name.ends_with(':'); };
        if (!std::ranges::all_of(plant_.words(), names_area))
            throw BadInput("the audit trail is the whole plant's: give no name");
    }

    [[nodiscard]] HistorySources connect() const {
        constexpr auto use = LivePlantOptions::Use::reading;
        const std::vector<LiveArea> areas = plant_.areas();
        HistorySources sources;
        if (areas.empty()) sources.push_back(std::make_unique<HistorySource>("", plant_.access(use), wanted_));
        for (const auto& [name, access] : access_for(areas, plant_.words(), use))
            sources.push_back(std::make_unique<HistorySource>(name, access, wanted_));
        std::vector<std::future<void>> connecting;
        for (const auto& source : sources)
            connecting.push_back(std::async(std::launch::async, [&source] { source->connect(); }));
        for (auto& each : connecting) each.get();
        if (areas.empty()) {
            sources.front()->choose(plant_.words());
        } else if (!plant_.words().empty()) {
            share_out(plant_.words(), sources, wanted_.follows);
        }
        for (const auto& source : sources) source->check_rights();
        return sources;
    }

    /// Throws BadInput if the lists show that there can be no row.
    [[nodiscard]] RowKind widest_kind(const HistorySources& sources) const {
        bool may_have_rows = false;
        // A valve may be added later, and a file that is appended to must keep its columns.
        bool may_have_valves = wanted_.follows;
        for (const auto& source : sources) {
            if (source->directory().version == 0) {
                may_have_rows = may_have_valves = true;
                continue;
            }
            for (const FlowEntry& flow : source->chosen()) {
                may_have_rows = true;
                may_have_valves |= flow.spec.direction == Direction::down;
            }
        }
        if (!may_have_rows && wanted_.kind == "gateways") throw BadInput("nothing that is named is a gateway");
        if (!may_have_rows)
            throw BadInput(fmt::format("nothing that is named has {}", wanted_.kind.value_or("a flow")));
        return wanted_.kind_for(may_have_valves ? Direction::down : Direction::up);
    }

    LivePlantOptions plant_;
    HistoryWanted wanted_;
    std::optional<std::string> after_;
    std::optional<std::filesystem::path> appended_;
    bool json_ = false;
};

const Registration<HistoryCommand> history_command{
    "history", "Print stored readings, moves of valves, changes of status or the audit trail"};

}  // namespace
}  // namespace punctual::cli
