import { button, element, find, gatewayTone, refill, timeText } from "./dom.js";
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
 * Every gateway and then the busiest relays, each by the messages that pass through it.
 * @param {Plant} plant
 * @param {Moment} moment
 * @param {string} chosen
 * @param {(device: number) => void} onPick
 */
export function showLoads(plant, { devices }, chosen, onPick) {
  const ranked = [...devices.keys()].sort((a, b) => devices[b].load - devices[a].load);
  const relaying = new Set(devices.map(({ via }) => via));
  const gateways = ranked.filter((i) => plant.devices[i].role === "gateway");
  const relays = ranked.filter((i) => relaying.has(i) && !gateways.includes(i)).slice(0, MOST_RELAYS);
  refill(
    find("loads", HTMLElement),
    [...gateways, ...relays].map((i) =>
      button(`device ${i}`, "entry", chosen === `device ${i}`, () => onPick(i), [
        element("b", `${gateways.includes(i) ? "Gateway" : "Relay"} ${plant.devices[i].name}`),
        element("span", `${Math.round(devices[i].load)} messages/s`),
      ]),
    ),
  );
}
