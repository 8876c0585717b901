import { button, counted, element, find, refill } from "./dom.js";
/** @typedef {import("./types.js").Link} Link */
/** @typedef {import("./types.js").DeviceLinks} DeviceLinks */

/** @type {Record<string, string>} */
const TONES = { lost: "refused", weak: "degraded", stale: "closed", good: "admitted" };

/**
 * Rounded up, so that nothing looks newer than it is.
 * @param {number | null} seconds
 */
function ago(seconds) {
  if (seconds === null) return "at an unknown time";
  if (seconds <= 120) return `${Math.ceil(seconds)} s ago`;
  return seconds <= 7200 ? `${Math.ceil(seconds / 60)} min ago` : `${Math.ceil(seconds / 3600)} h ago`;
}

/** @param {number} share */
function percent(share) {
  return `${Math.round(100 * share)}%`;
}

/** @param {Link} link */
function figuresText({ signal_dbm, loss, age_s }) {
  return loss === null ? "never measured" : `${signal_dbm} dBm, loss ${percent(loss)}, measured ${ago(age_s)}`;
}

/**
 * A column for each channel.
 * @param {[string, {value: number | null, heat?: number}[]][]} rows
 */
function channelGrid(rows) {
  const grid = element("span", "", "channels");
  grid.style.setProperty("--channels", String(rows[0][1].length));
  for (const [label, cells] of rows.filter((row) => row[1].some(({ value }) => value !== null))) {
    grid.append(element("span", label, "note"));
    for (const { value, heat } of cells) {
      const cell = grid.appendChild(element("span", value === null ? "" : String(value)));
      cell.style.setProperty("--heat", String(heat || 0));
    }
  }
  return grid;
}

/** @param {Link} link @param {(name: string) => void} onPick */
function linkEntry(link, onPick) {
  const { neighbour, use, state, verdict, beacons, channels = [] } = link;
  /** @param {number | null} dbm */
  const below = (dbm) => ({ value: dbm === null ? null : -dbm });
  return button(`link ${neighbour}`, `entry ${TONES[state]}`, false, () => onPick(neighbour), [
    element("b", use ? `${neighbour}, ${use.replace("_", " ")}` : neighbour),
    element("b", verdict),
    element("span", figuresText(link) + (beacons === null ? "" : `, ${percent(beacons)} of beacons`), "note"),
    channelGrid([
      ["ch.", channels.map(({ channel }) => ({ value: channel }))],
      ["from", channels.map(({ signal_dbm }) => below(signal_dbm))],
      ["to", channels.map(({ far_signal_dbm }) => below(far_signal_dbm))],
      ["loss", channels.map(({ loss }) => ({ value: Math.round(100 * loss), heat: loss }))],
    ]),
  ]);
}

/** @param {DeviceLinks} device @param {(name: string) => void} onPick */
function deviceInFull(device, onPick) {
  const { way, notes, joins, join_age_s, noise = [], noise_age_s = null, links = [] } = device;
  const facts = [
    way.length && `way up: ${way.join(" → ")}`,
    joins && `last joined ${ago(join_age_s)}`,
    noise.length && `noise measured ${ago(noise_age_s)}`,
    "levels are in −dBm, and loss in %",
  ];
  return [
    button("all", "entry", true, () => onPick(""), [
      element("b", device.device),
      element("span", "Show all"),
      element("b", notes.join("; ")),
      element("span", facts.filter(Boolean).join(" · "), "note"),
      channelGrid([
        ["ch.", noise.map(({ channel }) => ({ value: channel }))],
        ["noise", noise.map(({ dbm }) => ({ value: -dbm }))],
      ]),
    ]),
    ...links.map((link) => linkEntry(link, onPick)),
  ];
}

/** @param {DeviceLinks} device @param {(name: string) => void} onPick */
function deviceLine({ device, notes, parent, usable, neighbours }, onPick) {
  const tone = notes.length || !parent ? "degraded" : TONES[parent.state];
  return button(`device ${device}`, `entry ${tone}`, false, () => onPick(device), [
    element("b", parent ? `${device} → ${parent.neighbour}` : device),
    element("span", `${usable} of ${counted(neighbours, "link")} usable`),
    element("span", notes.join("; ")),
    element("span", parent ? `${parent.state}: ${figuresText(parent)}` : "", "note"),
  ]);
}

/**
 * @param {import("./types.js").Links} links
 * @param {(name: string) => void} onPick An empty name is none.
 */
export function showLinks({ totals, devices }, onPick) {
  const entries = devices.flatMap((device) => (device.links ? deviceInFull : deviceLine)(device, onPick));
  if (totals === null) entries.push(element("p", "No survey of the links is known for this moment.", "note"));
  if (totals) entries.unshift(element("p", `${totals}. The worst ${devices.length}:`, "note"));
  const panel = find("links", HTMLElement);
  const hadFocus = panel.contains(document.activeElement);
  refill(panel, entries);
  // Picking a device replaces every entry, and a keyboard's user would have to start again at the top of the page.
  const first = panel.querySelector("button");
  if (hadFocus && first && !panel.contains(document.activeElement)) first.focus({ preventScroll: true });
}
