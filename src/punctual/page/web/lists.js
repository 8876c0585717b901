import {
  alarmLabel, button, counted, element, find, gatewayTone, refill, setText, startText, timeText,
} from "./dom.js";
/** @typedef {import("./types.js").Plant} Plant */
/** @typedef {import("./types.js").Moment} Moment */
/** @typedef {import("./types.js").Filter} Filter */
/** @typedef {import("./types.js").Alarm} Alarm */

/** The table's order. */
export const STATES = ["degraded", "refused", "pending", "admitted", "closed"];
const ROW_HEIGHT = 26; // As in page.css.
const MOST_NAMES = 8;

/** @param {Moment} moment @param {string} state */
function flowsIn(moment, state) {
  return moment.flows.flatMap((flow, i) => (flow.state === state && !flow.unlisted ? [i] : []));
}

/** @param {Moment} moment @param {string} chosen @param {(filter: Filter) => void} onFilter */
export function showStates(moment, chosen, onFilter) {
  refill(
    find("states", HTMLElement),
    ["admitted", "degraded", "refused", "pending", "closed"].map((state) =>
      button(
        state,
        state,
        state === chosen,
        () => onFilter({ key: state, label: state, flows: (_, now) => flowsIn(now, state) }),
        [element("span", state), element("b", flowsIn(moment, state).length.toLocaleString())],
      ),
    ),
  );
}

/** @param {Plant} plant @param {Moment} moment */
export function showGateways(plant, moment) {
  const states = moment.devices
    .filter(({ unlisted }, i) => plant.devices[i].role === "gateway" && !unlisted)
    .map(({ state }) => state);
  const faulty = states.filter((state) => gatewayTone(state) !== "ink" && state !== "needs_renewal").length;
  setText("gateways", states.includes("unknown") ? "not known" : `${states.length - faulty} of ${states.length}`);
  find("gateways", HTMLElement).className = faulty ? "broken" : "";
  // A record from before gateways had states says nothing of them.
  find("gateway-figure", HTMLElement).hidden = !plant.has_gateway_states;
}

/** @param {Plant} plant @param {Alarm} alarm */
export function labelOf(plant, alarm) {
  return alarmLabel(alarm.title, alarm.blame === null ? null : plant.devices[alarm.blame]);
}

/** @param {Plant} plant @param {Moment} moment @param {string} chosen @param {(filter: Filter) => void} onFilter */
export function showAlarms(plant, moment, chosen, onFilter) {
  const { alarms } = moment;
  const entries = alarms.map((alarm) => {
    const label = labelOf(plant, alarm);
    const flows = alarm.flows.map((i) => plant.flows[i]);
    const valves = flows.filter((flow) => flow.down).length;
    const loops = [...new Set(flows.map((flow) => flow.loop).filter(Boolean))];
    const blamed = alarm.merged_blames.flatMap((i) => (i === null ? [] : [plant.devices[i].name]));
    const more = blamed.length > MOST_NAMES ? ` and ${blamed.length - MOST_NAMES} more` : "";
    const facts = [
      blamed.length && `at ${blamed.slice(0, MOST_NAMES).join(", ")}${more}`,
      alarm.until_s === null
        ? `since ${startText(plant, alarm)}`
        : `from ${startText(plant, alarm)} to ${timeText(plant, alarm.until_s)}`,
      alarm.cause_since_s > alarm.since_s + 2 && `this cause since ${timeText(plant, alarm.cause_since_s)}`,
      flows.length && `priority ${alarm.priority}`,
      valves && counted(valves, "valve"),
      loops.length && `${counted(loops.length, "loop")}: ${loops.join(", ")}`,
    ];
    const sample = alarm.blame === null && flows.length > 1 && alarm.title !== "several causes" ? "First: " : "";
    /** @type {Filter["flows"]} */
    const members = (lists, now) => now.alarms.flatMap((each) => (labelOf(lists, each) === label ? each.flows : []));
    return button(
      label,
      `entry alarm ${alarm.gateway ? gatewayTone(alarm.gateway) : moment.flows[alarm.flows[0]].state}`,
      label === chosen,
      () => onFilter({ key: label, label, flows: members }),
      [
        element("b", label),
        element("b", flows.length ? counted(flows.length, "flow") : ""),
        element("span", sample + alarm.reason),
        element("span", facts.filter(Boolean).join(" · "), "note"),
      ],
    );
  });
  if (alarms.length === 0) entries.push(element("p", "No flow is degraded or refused.", "note"));
  const waiting = plant.summary ? 0 : flowsIn(moment, "pending").filter((i) => plant.flows[i].down).length;
  if (waiting)
    entries.push(element("p", `Waiting for a controller to admit them: ${counted(waiting, "valve")}.`, "note"));
  setText("alarm-count", String(alarms.length || ""));
  refill(find("alarms", HTMLElement), entries);
}

/** @param {import("./types.js").Flow} flow */
export function termsText(flow) {
  return `<${flow.deadline_ms} ms, ${flow.q}>`;
}

/**
 * A bar whose full width is D.
 * @param {import("./types.js").Flow} flow
 * @param {import("./types.js").FlowNow} now
 */
function gauge(flow, now) {
  const made = element("span", "", now.bound_ms === null ? "gauge" : "gauge bounded");
  /** @param {number | null} ms */
  const share = (ms) => `${Math.min(100, (100 * (ms || 0)) / flow.deadline_ms)}%`;
  made.style.setProperty("--delay", share(now.longest_ms));
  made.style.setProperty("--bound-at", share(now.bound_ms));
  return made;
}

/** @param {number} row */
export function scrollToRow(row) {
  const scroller = find("scroller", HTMLElement);
  scroller.scrollTop = (row + 0.5) * ROW_HEIGHT - scroller.clientHeight / 2;
}

/**
 * Makes only the rows that are in view, so the number of flows does not matter.
 * @param {Plant} plant
 * @param {Moment} moment
 * @param {number[]} shown
 * @param {number} chosen
 * @param {(flow: number) => void} onChoose
 */
export function showFlows(plant, moment, shown, chosen, onChoose) {
  const scroller = find("scroller", HTMLElement);
  const rows = find("rows", HTMLElement);
  const inView = Math.ceil(scroller.clientHeight / ROW_HEIGHT) + 2;
  const first = Math.max(0, Math.min(Math.floor(scroller.scrollTop / ROW_HEIGHT) - 1, shown.length - inView));
  rows.style.height = `${shown.length * ROW_HEIGHT}px`;
  rows.style.paddingTop = `${first * ROW_HEIGHT}px`;
  refill(
    rows,
    shown.slice(first, first + inView + 1).map((i) => {
      const flow = plant.flows[i];
      const now = moment.flows[i];
      return button(flow.name, "row", i === chosen, () => onChoose(i), [
        Object.assign(element("span", flow.name), { title: flow.name }),
        element("span", now.state, `state ${now.state}`),
        element("span", String(flow.priority)),
        element("span", termsText(flow)),
        element("span", String(now.hops || "")),
        element("span", now.longest_ms === null ? "" : `${now.longest_ms.toFixed(1)} ms`, "figure"),
        gauge(flow, now),
        element("span", now.missed === null ? "" : String(now.missed)),
        element("span", now.budget_left === null ? "" : `${now.budget_left} of ${flow.budget}`),
      ]);
    }),
  );
}
