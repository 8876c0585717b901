#include "punctual/planner/sizing_text.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <span>

#include "punctual/planner/advice.hpp"
#include "punctual/planner/siting.hpp"
#include "punctual/report/cause_titles.hpp"

namespace punctual::planner {
namespace {

using report::Json;

constexpr std::size_t most_listed = 20;

const std::string& name_of(const Plant& plant, std::size_t device) { return plant.directory.devices[device].name; }

std::string_view role_of(const Plant& plant, std::size_t device) {
    return role_names.at(number(plant.directory.devices[device].role));
}

double four_places(double share) { return std::round(share * 1e4) / 1e4; }

std::string listed(const std::set<std::string>& names) { return fmt::format("{}", fmt::join(names, ", ")); }

Json alarm_json(const std::optional<AlarmSize>& size) {
    if (!size) return {};
    return {{"sensors", size->sensors},
            {"messages_per_s", std::lround(size->load)},
            {"promised_share", four_places(size->share)},
            {"loops_lost", size->loops_lost}};
}

std::string alarm_text(const Headroom& headroom) {
    const auto shortfall = [](const AlarmSize& size) {
        return fmt::format("the share is {:.3f}{}{}\n", size.share,
                           size.loops_lost.empty() ? "" : ", and these loops are lost: ", listed(size.loops_lost));
    };
    const std::optional<AlarmSize>& next = headroom.too_large;
    if (!headroom.largest) {
        return fmt::format("Largest alarm: none; even at {:.0f} messages/s, {}", next.value().load,
                           shortfall(next.value()));
    }
    if (headroom.can_burst == 0) return "Largest alarm: no admitted sensor has a min_period_ms to burst at\n";
    std::string text = fmt::format("Largest alarm: {} of the {} sensors that can burst, {:.0f} messages/s in all\n",
                                   headroom.largest->sensors, headroom.can_burst, headroom.largest->load);
    if (next) text += fmt::format("  with {}, at {:.0f} messages/s, {}", next->sensors, next->load, shortfall(*next));
    return text;
}

Json trial_json(const Plant& plant, const Trial& trial) {
    return {{"promised_share", four_places(promised_share(trial.findings.counts))},
            {"not_admitted", std::ranges::count(trial.admitted, false)},
            {"loops", trial.findings.loops},
            {"loops_lost", lost_loops(plant, trial)},
            {"promises_kept", trial.findings.promises_kept}};
}

std::string additions_text(const Plant& plant, const Fix& fix) {
    std::string text;
    if (fix.plant.radio.gateway_radios != plant.radio.gateway_radios) {
        text += fmt::format("  {} radios for each gateway, in place of {}\n", fix.plant.radio.gateway_radios,
                            plant.radio.gateway_radios);
    }
    for (std::size_t i = plant.positions.size(); i < fix.plant.positions.size(); ++i) {
        const Position at = *fix.plant.positions[i];
        const auto nearest =
            std::ranges::min_element(plant.positions, {}, [&](const auto& other) { return distance_m(*other, at); });
        text += fmt::format("  {} {} at ({}, {}), {:.0f} m from {}\n", role_of(fix.plant, i), name_of(fix.plant, i),
                            at.x_m, at.y_m, distance_m(**nearest, at),
                            name_of(plant, static_cast<std::size_t>(nearest - plant.positions.begin())));
    }
    return text;
}

/// Each flow of a loop or of priority 0 with its reason, and the others by cause.
std::string remainder_text(const Plant& plant, const Trial& trial) {
    std::string text;
    std::map<std::string_view, std::vector<std::string>> others;
    for (std::size_t i = 0; i < trial.admitted.size(); ++i) {
        if (trial.admitted[i]) continue;
        const FlowEntry& flow = plant.directory.flows[i];
        if (flow.loop.empty() && flow.spec.priority > 0) {
            others[cause_of(trial.obstacle(i))].push_back(flow.name);
        } else {
            text += fmt::format("  {}, {}: {}\n", flow.loop.empty() ? "priority 0" : "loop " + flow.loop, flow.name,
                                planning_reason(plant, trial.scenario, flow.spec, trial.obstacle(i)));
        }
    }
    for (const auto& [cause, flows] : others)
        text += fmt::format("  flows in no loop, {}: {}\n", report::cause_title(cause), first_few(flows));
    return text.empty() ? text : "\nStill not admitted:\n" + text;
}

std::string verdict_text(const Plant& plant, const Fix& fix, bool added) {
    if (!fix.enough) {
        const std::string_view tried = plant.radio.links ? "With measured links only radios can be tried, and more"
                                                         : "More repeaters, radios and gateways";
        return fmt::format("{}. {} gained too little to tell from chance.",
                           added ? "That is NOT enough" : "Nothing helps, and the plant is NOT enough as it is", tried);
    }
    const std::string_view verdict = !fix.sturdy ? "That is enough on the plant's own seeds, but NOT on all others"
                                     : added     ? "That is enough"
                                                 : "The plant needs nothing added";
    const bool all = std::ranges::all_of(fix.proofs.front().trial.admitted, std::identity{});
    return fmt::format("{}{}.", verdict, all ? "" : ", leaving aside the devices that the scenario stops or cuts off");
}

Json loss_rows(const Plant& plant, const Losses& losses) {
    Json rows = Json::array();
    for (const Loss& loss : losses.losses) {
        rows.push_back({{"device", name_of(plant, loss.device)},
                        {"role", role_of(plant, loss.device)},
                        {"promised_share", four_places(loss.share)},
                        {"loops_lost", loss.lost},
                        {"loops_interrupted", loss.interrupted}});
    }
    return rows;
}

std::string loss_lines(const Plant& plant, const Losses& losses) {
    std::string text = "With every device: " + totals_text(plant, losses.intact);
    if (const auto broken = lost_loops(plant, losses.intact); !broken.empty())
        text += fmt::format("  not whole even so, and left out below: {}\n", listed(broken));
    const double watched_s = losses.intact.watched_s() - to_seconds(loss_delay);
    std::set<std::string> harmless;
    for (const Loss& loss : losses.losses) {
        if (loss.lost.empty() && loss.interrupted.empty()) {
            harmless.insert(name_of(plant, loss.device));
            continue;
        }
        text += fmt::format("\nWithout {} {}: share {:.3f} in the first {:g} s\n", role_of(plant, loss.device),
                            name_of(plant, loss.device), loss.share, std::min(to_seconds(share_watch), watched_s));
        if (!loss.lost.empty()) {
            text += fmt::format("  still lost after {:g} s: {}\n", watched_s, listed(loss.lost));
        }
        if (!loss.interrupted.empty()) text += fmt::format("  interrupted: {}\n", listed(loss.interrupted));
    }
    if (harmless.size() > most_listed) {
        text +=
            fmt::format("\nNo other device's loop depends on any of the {} others that were tried\n", harmless.size());
    } else if (!harmless.empty()) {
        text += fmt::format("\nNo other device's loop depends on: {}\n", listed(harmless));
    }
    return text;
}

bool costs_no_loop(const Losses& losses) {
    return std::ranges::all_of(losses.losses, [](const Loss& loss) { return loss.lost.empty(); });
}

}  // namespace

std::string totals_text(const Plant& plant, const Trial& trial) {
    return fmt::format("share {:.3f}, {} of {} flows admitted, {} of {} loops whole{}\n",
                       promised_share(trial.findings.counts), trial.count_admitted(), trial.admitted.size(),
                       trial.findings.loops - lost_loops(plant, trial).size(), trial.findings.loops,
                       breach_text(trial));
}

std::string first_few(const std::vector<std::string>& names) {
    const std::size_t shown = std::min(names.size(), most_listed);
    return fmt::format("{}{}", fmt::join(std::span(names).first(shown), ", "),
                       shown < names.size() ? fmt::format(" and {} more", names.size() - shown) : "");
}

Json heading_json(const Plant& plant, const PlanOptions& options) {
    return {{"version", plan_version}, {"plant", plant.name}, {"router", "punctual"}, {"seed", options.seed}};
}

std::string heading_text(const Plant& plant, const PlanOptions& options) {
    return fmt::format("{}: seed {}\n", plant.name, options.seed);
}

Json headroom_json(const Plant& plant, const Headroom& headroom) {
    Json result{{"left_out", headroom.left_out},
                {"can_burst", headroom.can_burst},
                {"largest_alarm", alarm_json(headroom.largest)},
                {"too_large", alarm_json(headroom.too_large)},
                {"relay_carried", std::lround(headroom.relay_limit.carried)},
                {"gateways", Json::array()},
                {"relays", Json::array()}};
    for (const GatewayRoom& room : headroom.gateways) {
        result["gateways"].push_back({{"gateway", name_of(plant, room.device)},
                                      {"load", std::lround(room.load)},
                                      {"promised_share", four_places(room.share)},
                                      {"carried", std::lround(room.carried)},
                                      {"failed", room.failed ? Json(std::lround(*room.failed)) : Json()},
                                      {"headroom", std::lround(room.headroom())}});
    }
    for (const RelayLoad& relay : headroom.relays) {
        result["relays"].push_back({{"device", name_of(plant, relay.device)},
                                    {"on_air", four_places(relay.on_air)},
                                    {"load", std::lround(relay.load)},
                                    {"headroom", std::lround(headroom.relay_limit.carried - relay.load)},
                                    {"promised_share", four_places(relay.share)}});
    }
    return result;
}

std::string headroom_text(const Plant& plant, const Headroom& headroom) {
    std::string text = fmt::format("\n{:<22}{:>8}{:>8}{:>9}{:>11}{:>10}\n", "Gateways, messages/s", "load", "share",
                                   "carried", "failed at", "headroom");
    for (const GatewayRoom& room : headroom.gateways) {
        text += fmt::format("  {:<20}{:>8.0f}{:>8.3f}{:>9.0f}{:>11}{:>10}{}\n", name_of(plant, room.device), room.load,
                            room.share, room.carried, room.failed ? fmt::format("{:.0f}", *room.failed) : "-",
                            std::lround(room.headroom()), room.failed ? "" : " or more");
    }
    if (!headroom.relays.empty())
        text += fmt::format("{:<22}{:>8}{:>8}{:>9}{:>11}{:>10}\n", "Busiest relays", "load", "share", "carried",
                            "on air", "headroom");
    for (const RelayLoad& relay : headroom.relays) {
        text += fmt::format("  {:<20}{:>8.0f}{:>8.3f}{:>9.0f}{:>10.0f}%{:>10}{}\n", name_of(plant, relay.device),
                            relay.load, relay.share, headroom.relay_limit.carried, 100 * relay.on_air,
                            std::lround(headroom.relay_limit.carried - relay.load),
                            headroom.relay_limit.failed ? "" : " or more");
    }
    text += alarm_text(headroom);
    if (headroom.left_out > 0)
        text +=
            fmt::format("Flows that these figures leave out, as not admitted even when quiet: {}\n", headroom.left_out);
    return text;
}

std::string losses_json(const Plant& plant, const Losses& losses, const PlanOptions& options) {
    Json result = heading_json(plant, options);
    result["intact"] = trial_json(plant, losses.intact);
    result["losses"] = loss_rows(plant, losses);
    return report::json_text(result, 1) + '\n';
}

std::string losses_text(const Plant& plant, const Losses& losses, const PlanOptions& options) {
    return heading_text(plant, options) + loss_lines(plant, losses);
}

std::string fix_json(const Plant& plant, const Fix& fix, const PlanOptions& options) {
    Json result = heading_json(plant, options);
    result.update({{"enough", fix.enough},
                   {"enough_under_other_site_seeds", fix.sturdy},
                   {"gateway_radios", fix.plant.radio.gateway_radios},
                   {"added", Json::array()},
                   {"before", trial_json(plant, fix.before)},
                   {"after", Json::array()}});
    for (std::size_t i = plant.positions.size(); i < fix.plant.positions.size(); ++i) {
        const Position at = *fix.plant.positions[i];
        result["added"].push_back(
            {{"device", name_of(fix.plant, i)}, {"role", role_of(fix.plant, i)}, {"x_m", at.x_m}, {"y_m", at.y_m}});
    }
    if (fix.losses)
        result.update(
            {{"outlasts_any_one_loss", costs_no_loop(*fix.losses)}, {"losses", loss_rows(fix.plant, *fix.losses)}});
    for (const Proof& proof : fix.proofs) {
        result["after"].push_back(trial_json(fix.plant, proof.trial));
        result["after"].back().update({{"site_seed", proof.site_seed}, {"seed", proof.trial.scenario.seed}});
    }
    return report::json_text(result, 1) + '\n';
}

std::string fix_text(const Plant& plant, const Fix& fix, const PlanOptions& options) {
    std::string text = heading_text(plant, options) + "As it is: " + totals_text(plant, fix.before);
    const std::string additions = additions_text(plant, fix);
    if (!additions.empty()) text += "\nAdded:\n" + additions + '\n';
    for (const Proof& proof : std::span(fix.proofs).subspan(additions.empty() ? 1 : 0)) {
        text += fmt::format("With {}site_seed {}, seed {}: {}", additions.empty() ? "" : "these, ", proof.site_seed,
                            proof.trial.scenario.seed, totals_text(fix.plant, proof.trial));
    }
    text += remainder_text(fix.plant, fix.proofs.front().trial);
    const std::string verdict = verdict_text(plant, fix, !additions.empty());
    if (!fix.losses) return text + '\n' + verdict + '\n';
    return fmt::format("{}\n{}\nFor the load: {}\nFor any one loss, on seed {} alone: {}\n", text,
                       loss_lines(fix.plant, *fix.losses), verdict, options.seed,
                       costs_no_loop(*fix.losses) ? "No loop that is whole is lost for good."
                       : plant.radio.links        ? "NOT enough, and with measured links no device can be added."
                                                  : "NOT enough, and more twins did not help.");
}

}  // namespace punctual::planner
