import {
  button,
  counted,
  element,
  find,
  gatewayTone,
  loadText,
  refill,
  startText,
  timeText,
  unroutedText,
} from "./dom.js";
/** @typedef {import("./types.js").Plant} Plant */
/** @typedef {import("./types.js").Moment} Moment */

const MOST_EVENTS = 500;
const MOST_RELAYS = 10;
const MOST_PLANNED_RELAYS = 5; // As in planner/headroom.cpp: the plan's limit is that of the busiest few.

/**
 * Gateways at fault and loops that were not whole, the newest first.
 * @param {Plant} plant
 * @param {Moment} moment
 * @param {(seconds: number) => void} onPick
 */
export function showEvents(plant, { timeline }, onPick) {
  const events = [
    ...timeline.spells.map((spell) => ({
      title: `Gateway ${plant.devices[spell.gateway].name}: ${spell.state.replace("_", " ")}`,
      tone: gatewayTone(spell.state),
      ending: spell.closed ? "taken out of use" : "back",
      ...spell,
    })),
    ...timeline.loops.map((outage) => ({
      title: `Loop ${outage.loop}: lost`,
      tone: "degraded",
      ending: outage.taken_out ? `${outage.taken_out} taken out of it` : "back",
      ...outage,
    })),
    ...timeline.unwatched.map((span) => ({
      title: "Not known: punctual view was held up",
      tone: "pending",
      ending: "back",
      or_earlier: false,
      ...span,
    })),
  ].sort((a, b) => b.since_s - a.since_s);
  const entries = events.slice(0, MOST_EVENTS).map((event) => {
    const { title, tone, ending, since_s, or_earlier, until_s } = event;
    const back = until_s === null ? "not back" : `${ending} at ${timeText(plant, until_s)}`;
    return button(`${title} ${since_s}`, `entry ${tone}`, false, () => onPick(since_s), [
      element("b", title),
      element("b", until_s === null ? "" : `${(until_s - since_s).toFixed(1)} s${or_earlier ? " or more" : ""}`),
      element("span", `at ${startText(plant, event)}, ${back}`, "note"),
    ]);
  });
  if (events.length > MOST_EVENTS)
    entries.push(element("p", `and ${events.length - MOST_EVENTS} earlier ones`, "note"));
  if (events.length === 0) entries.push(element("p", "No gateway was at fault, and no loop was lost.", "note"));
  refill(find("events", HTMLElement), entries);
}

/**
 * What the planned alarms cost, or how to find out.
 * @param {Plant} plant
 */
function planNotes({ limits, summary }) {
  if (!limits) return summary ? [] : ["For the headroom, run punctual plan PLANT --save."];
  const { largest_alarm, loops_beyond, loops_in_scenario } = limits;
  return [
    `The largest alarm that the plan carried is of ${counted(largest_alarm, "sensor")}.`,
    ...(loops_beyond.length ? [`A larger one costs ${loops_beyond.join(", ")}.`] : []),
    ...(loops_in_scenario.length ? [`The planned scenario costs ${loops_in_scenario.join(", ")}.`] : []),
  ];
}

/**
 * Only room that is left whichever way the untraced messages go.
 * @param {number} headroom
 * @param {number} untraced
 * @param {boolean} orMore
 */
function roomText(headroom, untraced, orMore) {
  if (untraced > 0 && headroom >= 0 && headroom < untraced) return "room unknown";
  return `room for ${headroom - untraced}${orMore ? " or more" : ""}`;
}

/**
 * Every gateway and the busiest relays, the least headroom first. Without a plan's limits, the gateways and then the
 * relays, each by load.
 * @param {Plant} plant
 * @param {Moment} moment
 * @param {string} chosen
 * @param {(device: number) => void} onPick
 */
export function showLoads(plant, { devices, flows, unrouted }, chosen, onPick) {
  const { limits } = plant;
  /** @param {{name: string, gateway: boolean}} device */
  const limitOf = ({ name, gateway }) =>
    limits && (gateway ? limits.gateways.find((each) => each.name === name) : limits.relay);
  const relaying = new Set([
    ...devices.map(({ via }) => via),
    ...flows.flatMap(({ way_down = [] }) => way_down.slice(0, -1)),
  ]);
  const ranked = plant.devices
    .map(({ name, role }, i) => ({ i, name, gateway: role === "gateway", load: Math.round(devices[i].load) }))
    .filter(({ i, gateway }) => (gateway || relaying.has(i)) && !devices[i].unlisted)
    .map((row) => {
      const limit = limitOf(row);
      const out = ["lost", "not_ready"].includes(devices[row.i].state || "");
      const untraced = Math.ceil(devices[row.i].untraced);
      return { ...row, limit, out, untraced, headroom: (limit && !out ? limit.carried : 0) - row.load };
    })
    .sort((a, b) => a.headroom - b.headroom + (limits ? b.untraced - a.untraced : 0));
  const relays = ranked.filter((row) => !row.gateway).slice(0, limits ? MOST_PLANNED_RELAYS : MOST_RELAYS);
  const shown = limits
    ? ranked.filter((row) => row.gateway || relays.includes(row))
    : [...ranked.filter((row) => row.gateway), ...relays];
  const entries = shown.map(({ i, name, gateway, load, untraced, limit, out, headroom }) => {
    const title = element("b", `${gateway ? "Gateway" : "Relay"} ${name}`);
    const parts = limit
      ? [
          title,
          element("b", out ? "out of service" : roomText(headroom, untraced, limit.or_more)),
          element("span", `${loadText(load, untraced)}, of ${limit.carried} in the plan`, "note"),
        ]
      : [title, element("span", loadText(load, untraced))];
    const tone = out || (limit && !limit.or_more && headroom < 0) ? " degraded" : "";
    return button(name, `entry${tone}`, chosen === `device ${name}`, () => onPick(i), parts);
  });
  const notes = planNotes(plant);
  if (unrouted) notes.unshift(`${unroutedText(unrouted)} The busiest relay may be missing here for up to a minute.`);
  else if (devices.some(({ untraced }, i) => untraced && plant.devices[i].role !== "gateway"))
    notes.push("A repeater does not state where it passes messages on, so a busy relay may be missing here.");
  refill(find("loads", HTMLElement), notes.length ? [element("p", notes.join(" "), "note"), ...entries] : entries);
}
