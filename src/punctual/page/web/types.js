// The documents that the server sends. Devices and flows are named by their places in the plant's lists.

/**
 * @typedef {{name: string, role: string, at: [number, number] | null}} Device
 * @typedef {{name: string, device: number, down: boolean, deadline_ms: number, q: number, priority: number,
 *            loop: string, budget: number}} Flow
 * @typedef {{driver: string, seed: number, score_s: [number, number], broken: object,
 *            promised_share: number, held: number, flows: number, loops_held: number, loops: number}} Summary
 * @typedef {{name: string, carried: number, or_more: boolean}} Limit
 * @typedef {{gateways: Limit[], relay: Limit, largest_alarm: number, loops_beyond: string[],
 *            loops_in_scenario: string[]}} Limits
 * @typedef {{name: string, version: number, started_ms: number | null, step_s: number, summary: Summary | null,
 *            devices: Device[], flows: Flow[], links: [number, number, number][], has_gateway_states: boolean,
 *            limits: Limits | null, moves: number}} Plant
 *
 * A flow has an `entry` if its row was another at that moment. What is `or_earlier` was so when it was first seen.
 * @typedef {{state: string, reason: string, hops: number, bound_ms: number | null, budget_left: number | null,
 *            longest_ms: number | null, missed: number | null, entry?: Flow, unlisted?: boolean, per_s?: number,
 *            way_down?: number[]}} FlowNow
 * @typedef {{title: string, blame: number | null, reason: string, since_s: number, until_s: number | null,
 *            cause_since_s: number, or_earlier: boolean, gateway: string | null, priority: number,
 *            flows: number[], merged_blames: (number | null)[]}} Alarm
 * @typedef {{gateway: number, state: string, since_s: number, or_earlier: boolean, until_s: number | null,
 *            closed: boolean}} Spell
 * @typedef {{loop: string, since_s: number, or_earlier: boolean, until_s: number | null, taken_out: string}} LoopOutage
 * @typedef {{first: number, on_time: number[], missed: number[], marked: number[], spells: Spell[],
 *            loops: LoopOutage[], unwatched: {since_s: number, until_s: number}[]}} Timeline
 * A device has a state and a reason only if it is a gateway, and not simply working. Up to `untraced` messages
 * a second may pass it besides its load, by ways that no flow states.
 * @typedef {{via: number | null, load: number, untraced: number, state?: string, reason?: string,
 *            unlisted?: boolean}} DeviceNow
 * `unrouted` counts the devices that have not stated a first hop yet.
 * @typedef {{version: number, started_ms: number | null, step: number, flows: FlowNow[], devices: DeviceNow[],
 *            alarms: Alarm[], timeline: Timeline, moves: number, unrouted: number, unwatched: boolean}} Moment
 *
 * @typedef {{state: string, missed: number, mean_ms: number | null, longest_ms: number | null,
 *            bound_ms: number | null, deadline_ms: number, budget: number, budget_left: number | null}} FlowStep
 * @typedef {{description: string, valve?: {watchdog_ms: number, fail_safe: string, failed_safe?: boolean,
 *                                          actions?: {time_ms: number, text: string}[]},
 *            newest?: {text: string, quality: string, fault: string, fresh_for_ms: number}}} Instrument
 * @typedef {{name: string, first: number, steps: FlowStep[], instrument?: Instrument}} FlowSeries
 *
 * These go by names, as in `punctual links --json`. `totals` is null if no survey is known.
 * @typedef {{channel: number, signal_dbm: number | null, far_signal_dbm: number | null, loss: number}} LinkChannel
 * @typedef {{neighbour: string, use: string | null, state: string, verdict: string, age_s: number | null,
 *            signal_dbm: number | null, beacons: number | null, loss: number | null, channels?: LinkChannel[]}} Link
 * @typedef {{device: string, notes: string[], way: string[], joins: number, join_age_s: number | null,
 *            neighbours: number, usable: number, parent: Link | null, links?: Link[],
 *            noise?: {channel: number, dbm: number}[], noise_age_s?: number | null}} DeviceLinks
 * @typedef {{totals: string | null, devices: DeviceLinks[]}} Links
 *
 * What the user has narrowed the flows to. It goes by names, since places change with the plant's lists.
 * @typedef {{key: string, label: string, flows: (plant: Plant, moment: Moment) => number[]}} Filter
 *
 * A complex's front page. An area's `now` is null until it has first answered. `flows` counts them by state.
 * @typedef {{title: string, blame: {name: string, role: string} | null, reason: string, flows: number}} BriefAlarm
 * @typedef {{answers: boolean, gateways: number, working_gateways: number, flows: Record<string, number>,
 *            on_time_per_s: number, alarms: BriefAlarm[]}} AreaNow
 * @typedef {{name: string, trouble: string, now: AreaNow | null}} Area
 * @typedef {{name: string, areas: string[], state: string, flow: string, reason: string}} JoinedLoop
 * @typedef {{name: string, areas: Area[], loops: JoinedLoop[], loops_across: number}} Front
 */
export {};
