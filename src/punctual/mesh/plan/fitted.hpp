#pragma once

#include <string_view>

#include "punctual/mesh/plan/timing.hpp"

namespace punctual::mesh {

/// The weights and thresholds that were fitted by simulation, on Marrowind, `works`, `hall` and `skid`: see
/// journal/mesh-scheduler.md. No promise rests on them. Real nodes always use these values, and `punctual sim --set
/// mesh.tree.hop_cost=0.2` tries another without a build. List a new one in fitted.cpp too.
struct Fitted {
    /// How much traffic a plan is made for.
    struct Demand {
        /// The share of the gateways' receiving time to plan for. Beyond it, reserves for flows that may never burst
        /// crowd out the rest. A full gateway's children pack their frames, so it gets further.
        double planned_share = 0.42;
        double planned_share_when_full = 0.7;
        /// Some headroom is always planned, so that a flow that may burst weighs more than one that can't.
        double least_headroom = 0.01;
        /// A gateway is full if readings take this share of its radios' time, which leaves too little for windows.
        double full_share = 0.25;
        /// What a busy gateway's frame holds, on average.
        double commands_in_frame = 3;
        /// A gateway with two radios gives one to commands if they take this share of a radio's time.
        double command_radio_share = 0.4;
        /// A gateway's radio that also sends commands keeps a gap for them, within these shares of a cycle.
        double least_gap_share = 0.18;
        double most_gap_share = 0.6;
    } demand;

    /// The search for each device's parent. Costs are in units of one radio's whole time.
    struct Tree {
        double first_temperature = 0.018;
        /// An appointment is sized for the mean load, this many deviations, and the repeats.
        double reserved_deviations = 1.2;
        double repeats = 1.11;
        /// From this many messages a cycle, a link's own frames would queue for its windows.
        double most_window_messages = 0.9;
        /// For each message: a hop, and the failures of its link. A full gateway has no time to make up for a failed
        /// frame, but a higher price leaves it too few children to share the load.
        double hop_cost = 0.1;
        double appointment_failure_cost = 2.1;
        double full_gateway_failure_cost = 8;
        double window_failure_cost = 3;
        /// For each hop, and each unit of `Load::haste`.
        double haste_cost = 0.05;
        /// Windows are shared and their frames unplanned, so they need this many times the time that they use.
        double window_slack = 1.8;
        double gateway_window_slack = 7.7;
        /// The price of a busy relay rises with the fourth power of its load. A sixth of it lost 0.02 more at a relay's
        /// death.
        double busy_relay_cost = 18;
        double full_gateway_cost = 2.5;
        /// For more slots than fit at their full length, which would all be shortened and hold less together. At a
        /// tenth of this, `hall` got slots that took one bulky reading each, and lost 0.04 of its share.
        double extra_slot_cost = 300;
        /// For a full gateway's slot that is planned to be fuller than `easy_fill`. It gained 0.1 of the flows on
        /// `works`.
        double overfilling_cost = 3;
        double easy_fill = 0.7;
        /// A relay that passes commands on needs this much of its time free for their windows, and more for each
        /// command.
        double command_relay_share = 0.35;
        double share_per_command = 0.24;
        /// Over 1, so that readings leave a relay of a dozen valves even if all its neighbours are full. At 0.7, cells
        /// with few neighbours of their gateway lost a tenth of priority 0 (journal/mesh-command-routes.md).
        double most_kept_for_commands = 1.2;
        /// Heavy devices behind a relay that would be busier than this are planned for less than they ask. The rest
        /// would be shed anyway, and its price would send every flow there over links that hardly work.
        double most_busy = 0.65;
        double most_busy_with_commands = 0.45;
        /// A device is heavy while it is planned for more than so many bits in a cycle.
        double light_bits = 150;
        /// Bursts get less room where rivals would take more than this share of each channel's time. Without the limit,
        /// crowds on five channels lose 0.1 to 0.2 of their share to collisions. A lower one costs a plant whose
        /// sensors all burst.
        double most_air = 0.33;
        /// Bursts also get less room behind a relay whose free time would hold fewer of its longest commands. That time
        /// comes in pieces, which must also meet its neighbours'.
        double free_slots = 6;
        double least_relay_headroom = 0.25;
    } tree;

    /// The sizes and places of appointments. Costs are in units of the appointment's own failure.
    struct Appointments {
        /// Where there is time, an appointment holds this many times its planned load, to catch up after a failure.
        double wanted_room = 1.23;
        /// Added to a planned load, since a frame takes only whole messages.
        double packing_bits = 60;
        /// How many times that room a gateway gives, if it has the time.
        double gateway_surplus = 2;
        /// How many times that room is given by any parent whose children may burst beyond their planned load.
        double most_burst_room = 3;
        double patient_cycles = 9;
        /// In bits of `shortfall`: a child that is a tenth short of its wanted room gets no second appointment.
        double least_gain = 8;
        /// For each cycle that an appointment's readings then wait on their way.
        double waiting_cost = 0.33;
        /// Taken off for each cycle that it is apart from another of its link.
        double spread_gain = 0.33;
        /// Beyond its first channel's, for a second or third spare. A link that moves to a worse one mostly harms
        /// others.
        double most_spare_cost = 0.3;
        /// For leaving no room for one that is still to be placed, or for splitting a full gateway's gap.
        double crowding_out_cost = 10;
        /// For splitting its parent's free time.
        double fragment_cost = 0.06;
    } appointments;

    /// A gateway that polls: see journal/mesh-polls.md. Times are in ticks.
    struct Polls {
        /// With more, each has too little for a frame, or is passed over in many cycles.
        double children = 5;
        /// A longer span lets a child wait for a busy gateway, and leaves it less time to receive.
        double least_span = 120;
        double most_span = 200;
        /// The share of a child's time that the search for parents sets aside for its span.
        double span_share = 0.3;
        /// Of the gateway's time, for pricing the routes of commands. The less, the fewer relays take them.
        double least_command_share = 0.3;
        /// An exchange leaves each waiting command this much slack.
        double slack_in_hand = 80;
        /// Commands that all have this much more let a poll go first, and so gather into fewer frames.
        double patient_slack = 220;
    } polls;

    /// The choice of further ways up. Costs are about the milliseconds that a reading loses, at 250 kbit/s.
    struct WaysUp {
        /// The shares of a leaf's messages that are planned for its parent, and for each alternate.
        double parent_share = 0.8;
        double alternate_share = 0.2;
        /// In a cycle: what overflows a device's appointments, and what goes by a rescue link on average.
        double overflow_messages = 0.07;
        double rescue_messages = 0.01;
        double appointed_hop_cost = 5;
        double window_hop_cost = 11;
        double busy_relay_cost = 20;
        double failure_cost = 25;
        double scarce_time_cost = 1.5;
        double command_cost = 3;
        double air_cost = 3;
        /// For a rescue link whose way ends in the same child of a gateway as an earlier one's.
        double same_branch_cost = 4;
        /// For an alternate whose way ends in the device's own relay of the first ring, which is where overflow begins.
        double own_branch_cost = 10;
    } ways_up;

    /// The routes of commands. Costs are about the milliseconds that a command loses, at 250 kbit/s.
    struct Routes {
        double hop_cost = 2.5;
        /// A valve is judged by its slowest commands, which meet several times the mean of retries and waits.
        double retry_weight = 6;
        double waiting_weight = 1.5;
        /// For each command that a relay passes on in a cycle, during which it is deaf.
        double other_command_cost = 1.35;
        /// A link that fails more than this does so for seconds at a time, which no retry mends. A busy relay is
        /// better.
        double weak_failure = 0.25;
        double weakness_cost = 3000;
        double air_cost = 1.4;
        /// A command waits for a busy relay, and pre-empts its children. The first ring can least afford that.
        double busy_relay_cost = 80;
        /// The most of `busy_relay_cost` that is charged. With more, a chain of busy relays would cost more than one
        /// link that fails most tries.
        double most_busy_share = 0.25;
        double busy_gateway_cost = 33;
        /// What a frame takes of a radio that is kept for commands, with its wait for a window. In a gap, frames follow
        /// each other.
        double time_per_slot = 1.15;
        /// A new link costs the plan a dozen windows, and a command that joins a busy link often shares a frame.
        double new_link_cost = 0.8;
        double new_detour_link_cost = 2;
        double tight_share = 0.17;
        /// A route whose weighted time takes more of its deadline goes through busier relays, if that is quicker.
        double slow_share = 0.35;
        /// The share of its commands that a detour is planned for.
        double detour_share = 0.03;
    } routes;

    /// What a collision costs, where the failure of a leaf's reading costs 1.
    struct Collisions {
        /// A command has a short deadline and a high q.
        double command_weight = 9;
        /// A failed appointment costs its readings a whole cycle, and grows with their number.
        double appointment_weight = 1.7;
        double bits_per_appointment_weight = 200;
        /// Collisions matter most on the links that bursts have come to. So an appointment is kept clear for this many
        /// times its mean messages, and for a frame this much longer than its mean. Less lets windows fall on its
        /// frames' tails.
        double burst_growth = 1.6;
        double burst_frame_growth = 3;
        double tries_per_message = 1.15;
    } collisions;

    /// The choice of a slot for readings. Costs are in cycles.
    struct Upward {
        /// An appointment that would be emptier than this is left unused, if all in it can wait.
        double resting_fill = 0.4;
        /// A window with a worse chance is no way out of a queue.
        double least_spill_chance = 0.3;
        /// A device that has an appointment to wait for backs off from windows while fewer of its tries there succeed.
        double least_spill_success = 0.85;
        /// A slow flow is given up only if a quarter of its readings could be late, which is the loss that must be
        /// marked within 2 s. Until then it keeps its air, so that its readings can prove a path whose bound is too
        /// cautious.
        double hopeful_q = 0.75;
        /// Fades alone seldom cost a planned link this much.
        double crowded_success = 0.9;
        double learning_rate = 1.0 / 32;
        double cost_of_waiting = 0.3;  ///< For each cycle. A better window is usually worth a short wait.
        double cost_of_a_try = 0.36;   ///< For each try that is expected.
        double cost_of_queues = 0.2;
        double cost_of_haste = 0.5;     ///< For each cycle of slack that is missing, to have one in hand.
        double cost_of_a_detour = 0.1;  ///< For leaving the parent, and for each hop that this adds.
        double cost_of_leaving = 0.06;  ///< For a window that is too short for all that waits.
        double cost_of_no_room = 3;     ///< Where it replaces an appointment, and may block a longer one.
        double cost_of_chance = 0.045;  ///< At random, so that senders that have collided part.
        double cost_of_harm = 2;        ///< For sending a message back, or to a relay that sheds its rank.
        /// In place of `cost_of_a_detour` for a whole appointment's load, which fills each further hop too.
        double cost_of_a_loaded_detour = 0.3;
        /// 1 takes Chebyshev's bound on the same measurements, as a baseline to compare with. It is looser, and so off
        /// (journal/setbacks.md).
        double chebyshev = 0;
    } upward;

    /// The choice of a window for commands. Costs are in ticks of waiting for it.
    struct Downward {
        /// The chance that a neighbour listens while it should be passing commands on.
        double chance_while_busy = 0.3;
        double cost_of_a_failure = 35;  ///< For each expected failure: the time until its retry.
        double cost_of_leaving = 80;    ///< For the share of a link's commands that a window has no room for.
        /// Preempting spoils a whole frame of readings. So does a wait that leaves a command just its slack in hand.
        double cost_of_preempting = 300;
        /// For each so many ticks of waiting, a command is e times as likely to miss.
        double ticks_of_risk = 50;
        /// How many easy commands one that has just its slack in hand counts for, when links compete for a radio.
        double weight_of_risk = 3;
        /// What a command keeps back for a failure. More costs a full gateway readings, and less costs it commands.
        double slack_in_hand = 30;
        /// A relay's appointments are less full than a gateway's, and later hops may have no clear window at all.
        /// With 80, readings of priority 3 cost a valve its promise more often (journal/mesh-screening-rules.md).
        double relay_slack_in_hand = cycle_ticks * 0.6;
        double random_window_cost = 3;  ///< At random, so that senders that have collided part.
        double chebyshev = 0;           ///< As for `Upward`.
    } downward;

    /// Takes a text such as "tree.hop_cost=0.2". Throws std::invalid_argument for an unknown name or a bad number.
    void set(std::string_view assignment);
};

extern const Fitted default_fitted;

}  // namespace punctual::mesh
