#include "punctual/mesh/plan/fitted.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <stdexcept>

namespace punctual::mesh {

const Fitted default_fitted{};

void Fitted::set(std::string_view assignment) {
    using Field = std::pair<std::string_view, double*>;
#define FIELD(path) Field(#path, &(path))
    const std::array fields{FIELD(demand.planned_share),
                            FIELD(demand.planned_share_when_full),
                            FIELD(demand.least_headroom),
                            FIELD(demand.full_share),
                            FIELD(demand.commands_in_frame),
                            FIELD(demand.command_radio_share),
                            FIELD(demand.least_gap_share),
                            FIELD(demand.most_gap_share),
                            FIELD(tree.first_temperature),
                            FIELD(tree.reserved_deviations),
                            FIELD(tree.repeats),
                            FIELD(tree.most_window_messages),
                            FIELD(tree.hop_cost),
                            FIELD(tree.appointment_failure_cost),
                            FIELD(tree.full_gateway_failure_cost),
                            FIELD(tree.window_failure_cost),
                            FIELD(tree.haste_cost),
                            FIELD(tree.window_slack),
                            FIELD(tree.gateway_window_slack),
                            FIELD(tree.busy_relay_cost),
                            FIELD(tree.full_gateway_cost),
                            FIELD(tree.extra_slot_cost),
                            FIELD(tree.overfilling_cost),
                            FIELD(tree.easy_fill),
                            FIELD(tree.command_relay_share),
                            FIELD(tree.share_per_command),
                            FIELD(tree.most_kept_for_commands),
                            FIELD(tree.most_busy),
                            FIELD(tree.most_busy_with_commands),
                            FIELD(tree.light_bits),
                            FIELD(tree.most_air),
                            FIELD(tree.free_slots),
                            FIELD(tree.least_relay_headroom),
                            FIELD(appointments.wanted_room),
                            FIELD(appointments.packing_bits),
                            FIELD(appointments.gateway_surplus),
                            FIELD(appointments.most_burst_room),
                            FIELD(appointments.patient_cycles),
                            FIELD(appointments.least_gain),
                            FIELD(appointments.waiting_cost),
                            FIELD(appointments.spread_gain),
                            FIELD(appointments.most_spare_cost),
                            FIELD(appointments.crowding_out_cost),
                            FIELD(appointments.fragment_cost),
                            FIELD(polls.children),
                            FIELD(polls.least_span),
                            FIELD(polls.most_span),
                            FIELD(polls.span_share),
                            FIELD(polls.least_command_share),
                            FIELD(polls.slack_in_hand),
                            FIELD(polls.patient_slack),
                            FIELD(ways_up.parent_share),
                            FIELD(ways_up.alternate_share),
                            FIELD(ways_up.overflow_messages),
                            FIELD(ways_up.rescue_messages),
                            FIELD(ways_up.appointed_hop_cost),
                            FIELD(ways_up.window_hop_cost),
                            FIELD(ways_up.busy_relay_cost),
                            FIELD(ways_up.failure_cost),
                            FIELD(ways_up.scarce_time_cost),
                            FIELD(ways_up.command_cost),
                            FIELD(ways_up.air_cost),
                            FIELD(ways_up.same_branch_cost),
                            FIELD(ways_up.own_branch_cost),
                            FIELD(routes.hop_cost),
                            FIELD(routes.retry_weight),
                            FIELD(routes.waiting_weight),
                            FIELD(routes.other_command_cost),
                            FIELD(routes.weak_failure),
                            FIELD(routes.weakness_cost),
                            FIELD(routes.air_cost),
                            FIELD(routes.busy_relay_cost),
                            FIELD(routes.most_busy_share),
                            FIELD(routes.busy_gateway_cost),
                            FIELD(routes.time_per_slot),
                            FIELD(routes.new_link_cost),
                            FIELD(routes.new_detour_link_cost),
                            FIELD(routes.tight_share),
                            FIELD(routes.slow_share),
                            FIELD(routes.detour_share),
                            FIELD(collisions.command_weight),
                            FIELD(collisions.appointment_weight),
                            FIELD(collisions.bits_per_appointment_weight),
                            FIELD(collisions.burst_growth),
                            FIELD(collisions.burst_frame_growth),
                            FIELD(collisions.tries_per_message),
                            FIELD(upward.resting_fill),
                            FIELD(upward.least_spill_chance),
                            FIELD(upward.least_spill_success),
                            FIELD(upward.hopeful_q),
                            FIELD(upward.chebyshev),
                            FIELD(downward.chebyshev),
                            FIELD(upward.crowded_success),
                            FIELD(upward.learning_rate),
                            FIELD(upward.cost_of_waiting),
                            FIELD(upward.cost_of_a_try),
                            FIELD(upward.cost_of_queues),
                            FIELD(upward.cost_of_haste),
                            FIELD(upward.cost_of_a_detour),
                            FIELD(upward.cost_of_leaving),
                            FIELD(upward.cost_of_no_room),
                            FIELD(upward.cost_of_chance),
                            FIELD(upward.cost_of_harm),
                            FIELD(upward.cost_of_a_loaded_detour),
                            FIELD(downward.chance_while_busy),
                            FIELD(downward.cost_of_a_failure),
                            FIELD(downward.cost_of_leaving),
                            FIELD(downward.ticks_of_risk),
                            FIELD(downward.weight_of_risk),
                            FIELD(downward.cost_of_preempting),
                            FIELD(downward.slack_in_hand),
                            FIELD(downward.relay_slack_in_hand),
                            FIELD(downward.random_window_cost)};
#undef FIELD
    static_assert(fields.size() * sizeof(double) == sizeof(Fitted), "a constant is missing from this list");

    const std::string_view name = assignment.substr(0, assignment.find('='));
    const auto* field = std::ranges::find(fields, name, &Field::first);
    if (field == fields.end()) throw std::invalid_argument(fmt::format("the mesh has no constant {:?}", name));
    const std::string_view text = assignment.substr(std::min(name.size() + 1, assignment.size()));
    double value = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
    if (error != std::errc{} || end != text.end() || !std::isfinite(value) || value < 0)
        throw std::invalid_argument(fmt::format("{:?} is not a number from 0 up", text));
    *field->second = value;
}

}  // namespace punctual::mesh
