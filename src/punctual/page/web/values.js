import { element, find } from "./dom.js";

/** The page asks once a second, so a fast flow's value is always older than its period. This allows for that alone. */
const NEXT_ANSWER_MS = 1500;

/** @type {number | undefined} */
let expiry;

/**
 * A flow's description, and its newest values or what its valve does without commands.
 * @param {import("./types.js").Instrument | undefined} instrument
 * @param {number} askedAt When the server was asked for it, by `performance.now`.
 * @param {number | null} pastMs The end of the moment that is shown, as a time of day, unless that is the present.
 */
export function showValues(instrument, askedAt, pastMs) {
  clearTimeout(expiry);
  const line = find("flow-values", HTMLElement);
  line.replaceChildren();
  if (!instrument) return;
  const { description, valve, newest } = instrument;
  if (description) line.append(element("span", description));
  if (valve) {
    const action = valve.fail_safe ? `it goes to ${valve.fail_safe}` : "its watchdog fires";
    line.append(element("span", `After ${valve.watchdog_ms} ms without a command, ${action}.`, "note"));
    const actions = valve.actions || [];
    const times = actions
      .filter(({ time_ms }) => pastMs === null || time_ms <= pastMs)
      .map(({ time_ms, text }) => new Date(time_ms).toLocaleTimeString() + (text ? ` (${text})` : ""))
      .reverse();
    if (valve.failed_safe && times.length === actions.length)
      line.append(element("b", `Failed safe at ${times.shift()}, and no command since`, "not-good"));
    if (times.length) line.append(element("span", `Failed safe earlier at ${times.join(", ")}.`, "note"));
  }
  if (!newest || pastMs !== null) return;
  // The server may stop answering, and the value must not stay good.
  const left = askedAt + Math.max(newest.fresh_for_ms, NEXT_ANSWER_MS) - performance.now();
  if (left > 0) expiry = setTimeout(() => showValues(instrument, askedAt, null), left);
  const quality = left > 0 ? newest.quality : "stale";
  line.append(
    element("b", `Newest: ${newest.text}`),
    element("span", quality + (newest.fault ? `: ${newest.fault}` : ""), quality === "good" ? "note" : "not-good"),
  );
}
