#include "punctual/page/front.hpp"

#include <nlohmann/json.hpp>

#include "punctual/core/names.hpp"
#include "punctual/page/alarms.hpp"
#include "punctual/plant/complex.hpp"
#include "punctual/report/cause_titles.hpp"
#include "punctual/report/summary.hpp"

namespace punctual::page {
namespace {

using report::Json;
using report::State;

/// These keep the document to some 40 kB, so that fetching it twice a second takes under 100 kB/s.
constexpr std::size_t alarms_of_all_areas = 40;
constexpr std::size_t most_loops = 50;

/// A loop is as well as its worst flow. A flow of an area that has never answered is `unknown`.
class JoinedLoops {
public:
    void add(const std::string& area, const FlowEntry& flow, const report::Change& change) {
        if (flow.loop.empty()) return;
        Loop& loop = loops_.try_emplace(folded(flow.loop), Loop{flow.loop}).first->second;
        if (loop.areas.empty() || loop.areas.back() != area) loop.areas.push_back(area);
        if (gravity(change.state) <= gravity(loop.worst.state)) return;
        loop.worst = change;
        loop.flow = full_name(area, flow.name);
    }

    void add_to(Json& document) const {
        std::vector<const Loop*> across;
        for (const auto& [key, loop] : loops_) {
            if (loop.areas.size() > 1) across.push_back(&loop);
        }
        std::ranges::stable_sort(across, std::greater(), [](const Loop* loop) { return gravity(loop->worst.state); });
        document["loops_across"] = across.size();
        across.resize(std::min(across.size(), most_loops));
        document["loops"] = Json::array();
        for (const Loop* loop : across) {
            document["loops"].push_back({{"name", loop->name},
                                         {"areas", loop->areas},
                                         {"state", loop->worst.state_text},
                                         {"flow", loop->flow},
                                         {"reason", loop->worst.reason}});
        }
    }

private:
    struct Loop {
        std::string name;
        std::vector<std::string> areas;
        report::Change worst{.state = State::admitted, .state_text = "admitted"};
        std::string flow;
    };

    static std::ptrdiff_t gravity(State state) {
        constexpr std::array order{State::admitted, State::closed,  State::pending,
                                   State::degraded, State::refused, State::unknown};
        return std::ranges::find(order, state) - order.begin();
    }

    std::map<std::string, Loop> loops_;
};

Json gravest_alarms(const Source& source, std::size_t most) {
    const Board& board = source.board;
    const std::vector<DeviceEntry>& devices = board.directory().devices;
    Json alarms = Json::array();
    for (const Alarm& alarm : fewer(alarms_at(board, board.last_step()), most)) {
        const auto blamed = std::ranges::find(devices, alarm.blame.value_or(broadcast), &DeviceEntry::address);
        alarms.push_back({{"title", report::cause_title(alarm.cause)},
                          {"blame", blamed == devices.end()
                                        ? Json()
                                        : Json{{"name", blamed->name}, {"role", role_names[number(blamed->role)]}}},
                          {"reason", alarm.reason},
                          {"flows", alarm.flows.size()}});
    }
    return alarms;
}

Json known_area(const std::string& name, const Source& source, std::size_t most_alarms_here, JoinedLoops& loops) {
    const Board& board = source.board;
    const Board::Step now = board.last_step();
    std::map<std::string, std::size_t> flows;
    for (std::size_t flow = 0; flow < board.directory().flows.size(); ++flow) {
        const Listing& listing = board.listing(flow, now);
        if (!listing.listed) continue;
        const report::Change& state = board.changes(flow).back();
        ++flows[state.state_text];
        loops.add(name, listing.entry, state);
    }
    std::size_t gateways = 0;
    std::size_t working = 0;
    bool answers = false;
    for (const DeviceEntry& device : board.directory().devices) {
        if (device.role != Role::gateway || !board.is_listed(device.address, now)) continue;
        const Spell* spell = board.spell(device.address, now);
        const bool is_heard = !source.unheard.contains(device.address) && (spell == nullptr || !spell->lost());
        ++gateways;
        working += is_heard && (spell == nullptr || !spell->at_fault()) ? 1 : 0;
        answers = answers || is_heard;
    }
    return {{"answers", answers},
            {"gateways", gateways},
            {"working_gateways", working},
            {"flows", flows},
            {"on_time_per_s", board.total(std::max(board.first_step(), now - 1)).on_time},
            {"alarms", gravest_alarms(source, most_alarms_here)}};
}

}  // namespace

std::string front_document(const Front& front) {
    const std::size_t most_alarms_each = std::clamp<std::size_t>(alarms_of_all_areas / front.areas.size(), 1, 5);
    Json document{{"name", front.name}};
    JoinedLoops loops;
    for (const AreaSlot& area : front.areas) {
        const auto [source, trouble] = area.standing();
        Json row{{"name", area.name()}, {"trouble", trouble.substr(0, trouble.find('\n'))}, {"now", nullptr}};
        if (source != nullptr) {
            const std::scoped_lock lock(source->mutex);
            row["now"] = known_area(area.name(), *source, most_alarms_each, loops);
        } else {
            const report::Change unknown{
                .state = State::unknown, .state_text = "unknown", .reason = "its area has not answered"};
            for (const FlowEntry& flow : area.listed().flows) loops.add(area.name(), flow, unknown);
        }
        document["areas"].push_back(std::move(row));
    }
    loops.add_to(document);
    return report::json_text(document);
}

}  // namespace punctual::page
