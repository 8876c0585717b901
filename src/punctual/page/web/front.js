// A complex's front page: a card for each area, which leads to that area's own page, and the loops across areas.
import { alarmLabel, counted, element, find, refill, setText } from "./dom.js";
import { fetchJson, showTrouble } from "./server.js";

/** @typedef {import("./types.js").Area} Area */

const REFRESH_MS = 500;

/** @param {Area} area */
function isLost({ now, trouble }) {
  return now ? !now.answers || trouble !== "" : trouble !== "";
}

/** @param {Area} area */
function toneOf(area) {
  if (isLost(area)) return "lost refused";
  if (!area.now) return "pending";
  return area.now.alarms.length > 0 ? "degraded" : "admitted";
}

/** @param {Area} area */
function linesOf(area) {
  const { now, trouble } = area;
  if (isLost(area)) return [element("p", trouble || "no gateway answers")];
  if (!now) return [element("p", "connecting", "note")];
  const gateways = `${now.working_gateways} of ${counted(now.gateways, "gateway")} working`;
  const flows = Object.entries(now.flows).map(([state, count]) => `${count.toLocaleString()} ${state}`);
  const alarms = now.alarms.map(({ title, blame, reason, flows: marked }) => {
    const line = element("p", "", "alarm");
    line.append(element("b", alarmLabel(title, blame)), marked > 0 ? `, ${counted(marked, "flow")}` : "");
    line.append(element("span", reason, "note"));
    return line;
  });
  return [
    element("p", `${gateways}, ${now.on_time_per_s.toLocaleString()} readings/s`, "note"),
    element("p", `Flows: ${flows.join(", ")}`),
    ...alarms,
  ];
}

/** @param {Area} area */
function cardOf(area) {
  const card = element("a", "", `area ${toneOf(area)}`);
  card.dataset.key = area.name;
  card.setAttribute("href", `./${encodeURIComponent(area.name)}/`);
  card.append(element("h3", area.name), ...linesOf(area));
  return card;
}

/** @param {import("./types.js").JoinedLoop} loop */
function rowOf({ name, areas, state, flow, reason }) {
  const row = element("div", "", `joined ${state === "unknown" ? "refused" : state}`);
  row.append(
    element("b", name),
    element("span", areas.join(", ")),
    element("span", state === "admitted" ? "whole" : `${flow} is ${state}${reason && `: ${reason}`}`),
  );
  return row;
}

/** @param {import("./types.js").Front} front */
function showFront({ name, areas, loops, loops_across }) {
  const lost = areas.filter(isLost).map((area) => area.name);
  document.title = `${name} - Punctual`;
  setText("complex-name", name);
  setText("subtitle", counted(areas.length, "area") + (lost.length > 0 ? `; no answer from ${lost.join(", ")}` : ""));
  refill(find("areas", HTMLElement), areas.map(cardOf));
  setText("loop-count", (loops.length < loops_across ? `the worst ${loops.length} of ` : "") + loops_across);
  refill(find("loops", HTMLElement), loops.map(rowOf));
}

async function refresh() {
  try {
    showFront(await fetchJson("complex.json"));
    showTrouble(null);
  } catch (error) {
    showTrouble(error);
  }
  setTimeout(refresh, REFRESH_MS);
}

refresh();
