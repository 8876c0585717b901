import { button, counted, element, find, gatewayTone, refill, timeText } from "./dom.js";
/** @typedef {import("./types.js").Plant} Plant */
/** @typedef {import("./types.js").Moment} Moment */

const MOST_EVENTS = 500;
const MOST_RELAYS = 10;

/**
 * Gateways at fault and loops that were not whole, the newest first.
 * @param {Plant} plant
 * @param {Moment} moment
 * @param {(seconds: number) => void} onPick
 */
export function showEvents(plant, { timeline }, onPick) {
  const events = [
    ...timeline.spells.map(({ gateway, state, since_s, until_s }) => ({
      title: `Gateway ${plant.devices[gateway].name}: ${state.replace("_", " ")}`,
      tone: gatewayTone(state),
      since_s,
      until_s,
    })),
    ...timeline.loops.map((outage) => ({ title: `Loop ${outage.loop}: lost`, tone: "degraded", ...outage })),
  ].sort((a, b) => b.since_s - a.since_s);
  const entries = events.slice(0, MOST_EVENTS).map(({ title, tone, since_s, until_s }) => {
    const back = until_s === null ? "not back" : `back at ${timeText(plant, until_s)}`;
    return button(`${title} ${since_s}`, `entry ${tone}`, false, () => onPick(since_s), [
      element("b", title),
      element("b", until_s === null ? "" : `${(until_s - since_s).toFixed(1)} s`),
      element("span", `at ${timeText(plant, since_s)}, ${back}`, "note"),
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
  if (!limits) return summary ? [] : ["For the headroom, run punctual plan PLANT --save, and start view again."];
  const { largest_alarm, loops_beyond, loops_in_scenario } = limits;
  return [
    `The largest alarm that the plan carried is of ${counted(largest_alarm, "sensor")}.`,
    ...(loops_beyond.length ? [`A larger one costs ${loops_beyond.join(", ")}.`] : []),
    ...(loops_in_scenario.length ? [`The planned scenario costs ${loops_in_scenario.join(", ")}.`] : []),
  ];
}

/**
 * Every gateway and then the busiest relays, the least headroom first. Without a plan's limits, the highest load first.
 * @param {Plant} plant
 * @param {Moment} moment
 * @param {string} chosen
 * @param {(device: number) => void} onPick
 */
export function showLoads(plant, { devices }, chosen, onPick) {
  const { limits } = plant;
  /** @param {{name: string, gateway: boolean}} device */
  const limitOf = ({ name, gateway }) =>
    limits && (gateway ? limits.gateways.find((each) => each.name === name) : limits.relay);
  const relaying = new Set(devices.map(({ via }) => via));
  const ranked = plant.devices
    .map(({ name, role }, i) => ({ i, name, gateway: role === "gateway", load: Math.round(devices[i].load) }))
    .filter(({ i, gateway }) => gateway || relaying.has(i))
    .map((row) => {
      const limit = limitOf(row);
      const out = ["lost", "not_ready"].includes(devices[row.i].state || "");
      return { ...row, limit, out, headroom: (limit && !out ? limit.carried : 0) - row.load };
    })
    .sort((a, b) => a.headroom - b.headroom);
  const shown = [...ranked.filter((row) => row.gateway), ...ranked.filter((row) => !row.gateway).slice(0, MOST_RELAYS)];
  const entries = shown.map(({ i, name, gateway, load, limit, out, headroom }) => {
    const title = element("b", `${gateway ? "Gateway" : "Relay"} ${name}`);
    const parts = limit
      ? [
          title,
          element("b", out ? "out of service" : `room for ${headroom}${limit.or_more ? " or more" : ""}`),
          element("span", `${load} messages/s, of ${limit.carried} in the plan`, "note"),
        ]
      : [title, element("span", `${load} messages/s`)];
    const tone = out || (limit && !limit.or_more && headroom < 0) ? " degraded" : "";
    return button(`device ${i}`, `entry${tone}`, chosen === `device ${i}`, () => onPick(i), parts);
  });
  const notes = planNotes(plant);
  refill(find("loads", HTMLElement), notes.length ? [element("p", notes.join(" "), "note"), ...entries] : entries);
}
