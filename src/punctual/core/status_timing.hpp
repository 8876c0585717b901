#pragma once

#include "punctual/core/time.hpp"

// The times on which the mesh, the gateways and the controller must agree, for a flow's status to be right. A mesh
// must keep to them, and the controller may count on them. The audits keep their own copies of the promised ones.
namespace punctual::timing {

/// Promised: the longest that a flow may stay admitted after losing its device, its path or the gateways.
inline constexpr Duration notice = 2s;
/// Promised: how long after a command's deadline its receipt still counts.
inline constexpr Duration receipt_wait = 1s;

/// What a heartbeat should take to reach a gateway, waits for company included.
inline constexpr Duration prompt_proof = 250ms;
/// How much longer it may take, through a fade or a change of gateway, before its flow is marked.
inline constexpr Duration fade_allowance = 400ms;
/// How much the journeys of two heartbeats usually differ.
inline constexpr Duration proof_jitter = 150ms;

/// The longest that a device leaves an open flow without news. The rest of the notice is for the journey.
inline constexpr Duration heartbeat_gap = notice - prompt_proof - fade_allowance;
/// A device that has not been heard for this long has missed a heartbeat.
inline constexpr Duration missed_heartbeat = heartbeat_gap + prompt_proof;
/// The oldest news on which a promise may begin. On older news it would often end before the next came.
inline constexpr Duration fresh_news = heartbeat_gap - proof_jitter;

/// A hop that loses a message, and has not proved itself good since, warns within this time.
inline constexpr Duration time_to_warn = 900ms;
/// A warning rides on each of the flow's messages while its hop is bad, so it stands until the next is overdue.
inline constexpr Duration warning_life = heartbeat_gap + proof_jitter;

/// At this pace, a flow's own messages show a bad path about as soon as the router can.
inline constexpr Duration telling_pace = 300ms;

/// For a grant to reach a sensor and take effect. It is sent in answer to one of the flow's messages.
inline constexpr Duration time_to_serve = 1s;
/// The same for a slow flow, whose next message may be a heartbeat.
inline constexpr Duration time_to_serve_slow = notice + time_to_serve;

/// A valve that has taken nothing for this long is sent an opening. Its answer comes in the place of a heartbeat, and
/// a valve that is commanded once a second needs none.
inline constexpr Duration opening_gap = 1100ms;
static_assert(opening_gap < fresh_news);

/// A gateway repeats its way down to each valve this often.
inline constexpr Duration way_down_gap = 1s;
/// The controller forgets a way down after two repeats are missing, and half the time to a third.
inline constexpr Duration way_down_life = way_down_gap * 5 / 2;

/// A controller allows for a sensor's former `min_period` this long, since the device reads its file a little later.
inline constexpr Duration time_to_slow_down = 3s;

}  // namespace punctual::timing
