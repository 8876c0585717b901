#include "punctual/cli/survey_sources.hpp"

#include "punctual/client/link_watch.hpp"
#include "punctual/page/saved_source.hpp"
#include "punctual/record/record_folder.hpp"
#include "punctual/record/terms.hpp"
#include "punctual/report/flow_rows.hpp"

namespace punctual::cli {
namespace {

constexpr Duration survey_patience = 5s;
/// A controller states every flow to a new observer within 2 s.
constexpr Duration status_patience = 2500ms;
/// Without one, the observer judges for itself, and decides each flow within 10 s.
constexpr Duration judging_patience = 10s - status_patience;

}  // namespace

SurveyedPlant live_survey(const client::Access& access) {
    net::Loop loop;
    client::ControllerClient plant(loop, access, {.role = ControllerRole::observer, .mirror = true});
    plant.connect();
    for (const FlowEntry& flow : std::vector(plant.directory().flows)) plant.open(flow.spec.id);
    const auto now = [&] { return TrueTime{plant.now().time_since_epoch()}; };
    links::History history;
    const client::LinkWatch watch(loop, plant, [&](const wire::NodeLinks& node) { history.add(now(), node); });
    loop.run_until([] { return false; }, status_patience);
    if (!loop.run_until([&] { return watch.has_all(); }, survey_patience))
        throw std::runtime_error("no gateway has a survey of the links: it is taken in the mesh's first half minute");
    const auto is_unheard = [&](const FlowEntry& flow) {
        const FlowStatus status = plant.status(flow.spec.id);
        return flow.spec.direction == Direction::up && status.state == FlowState::pending && status.hops == 0;
    };
    if (const auto unheard = std::ranges::count_if(plant.directory().flows, is_unheard); unheard > 0)
        fmt::print(stderr, "Waiting up to {:.0f} s for the sensors' reports: {} to come.\n",
                   to_seconds(judging_patience), unheard);
    for (Duration waited{}; waited < judging_patience && std::ranges::any_of(plant.directory().flows, is_unheard);
         waited += 250ms)
        loop.run_until([] { return false; }, 250ms);

    links::Troubles troubles;
    for (const FlowEntry& flow : plant.directory().flows) {
        const FlowStatus status = plant.status(flow.spec.id);
        troubles.add_mark(flow.spec.device, name(status.cause), status.blame);
        if (status.state == FlowState::admitted) troubles.add_admitted(flow.spec.device);
    }
    for (const GatewayStatus& gateway : plant.gateways()) {
        if (gateway.state == GatewayState::lost || gateway.state == GatewayState::unknown)
            troubles.add_lost_gateway(gateway.gateway);
    }
    return {plant.directory(), {plant.directory(), history.at(end_of_time), now(), std::move(troubles)}};
}

SurveyedPlant recorded_survey(const std::filesystem::path& record, std::optional<double> at_s) {
    const TrueTime end{page::record_length(record)};
    const TrueTime at = at_s ? TrueTime{from_seconds(*at_s)} : end;
    if (at > end) throw BadInput(fmt::format("--at: the record ends at {:g} s", in_seconds(end)));
    const Directory directory = exists(record / terms_file) ? recorded_plant(record, {}).directory : Directory{};
    links::History history;
    read_survey(record, directory, std::bind_front(&links::History::add, &history));
    if (history.at(end_of_time).empty())
        throw BadInput(
            fmt::format("{}: this record has no survey, as those of 0.2 and before have none", record.string()));

    std::map<FlowId, report::Change> states;
    read_status_rows(record, directory, [&](const StatusRow& row) {
        if (row.at <= at) states[row.flow] = report::change_of(row);
    });
    std::map<Address, bool> lost;
    read_gateway_rows(record, directory, [&](const GatewayRow& row) {
        if (row.at <= at) lost[row.gateway] = row.state == name(GatewayState::lost);
    });
    links::Troubles troubles;
    for (const FlowEntry& flow : directory.flows) {
        const report::Change& last = states[flow.spec.id];
        troubles.add_mark(flow.spec.device, last.cause, last.blame);
        if (last.state == report::State::admitted) troubles.add_admitted(flow.spec.device);
    }
    for (const auto& [gateway, is_lost] : lost) {
        if (is_lost) troubles.add_lost_gateway(gateway);
    }
    return {directory, {directory, history.at(at), at, std::move(troubles)}};
}

}  // namespace punctual::cli
