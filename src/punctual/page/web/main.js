import { drawFlow, drawTimeline } from "./charts.js";
import { counted, element, find, setText, timeText } from "./dom.js";
import { STATES, showAlarms, showFlows, showGateways, showStates, termsText } from "./lists.js";
import { PlantMap, wayUp } from "./map.js";
import { showEvents, showLoads } from "./panels.js";
/** @typedef {import("./types.js").Plant} Plant */
/** @typedef {import("./types.js").Moment} Moment */
/** @typedef {import("./types.js").Filter} Filter */

const slider = find("time", HTMLInputElement);
const search = find("search", HTMLInputElement);
const linkKind = find("link-kind", HTMLSelectElement);
const scroller = find("scroller", HTMLElement);
const zoom = find("zoom", HTMLElement);
/** A few minutes of a long record have a page of their own, at zoom/SECONDS/. */
const zoomed = /\/zoom\/\d+\/$/.test(location.pathname);
const TABS = ["alarms", "events", "loads"];
/** The last that the server can be asked for. */
const LAST_STEP = 1e11;

/** @param {string} path */
async function fetchJson(path) {
  const patience = new AbortController();
  setTimeout(() => patience.abort(), 5000);
  const response = await fetch(path, { signal: patience.signal });
  if (!response.ok) throw new Error(`${path}: ${response.status}`);
  return response.json();
}

/** @param {unknown} error */
function showTrouble(error) {
  find("trouble", HTMLElement).hidden = error === null;
  setText("trouble", `punctual view does not answer, so what is shown is old (${error}).`);
}

/** @param {Plant} plant */
function showHeading({ name, summary, devices, flows, links }) {
  document.title = `${name} · Punctual`;
  setText("plant-name", name);
  const kind = summary
    ? `${summary.driver === "sim" ? "Simulated" : "Recorded"} run · router ${summary.router} · seed ${summary.seed}`
    : "Live";
  setText("subtitle", `${kind} · ${counted(devices.length, "device")} · ${counted(flows.length, "flow")}`);
  linkKind.hidden = links.length === 0;
  if (!summary) return;
  const broken = Object.keys(summary.broken).join(", ");
  find("figures", HTMLElement).replaceChildren(
    ...[
      ["Promises", broken ? `broken: ${broken}` : "all kept", broken && "broken"],
      ["Promised share", summary.promised_share.toFixed(4)],
      ["Flows held", summary.held.toLocaleString()],
      ["Loops held", `${summary.loops_held} of ${summary.loops}`],
    ].map(([term, value, className]) => {
      const figure = element("div", "");
      figure.append(element("dt", term), element("dd", value, className));
      return figure;
    }),
  );
}

/**
 * The scored step at which most flows were marked, of those at which most gateways were at fault.
 * Zoomed in, the middle one.
 * @param {Plant} plant
 * @param {Moment} moment
 */
function worstStep({ summary, step_s, flows }, { timeline }) {
  if (!summary) return null;
  if (zoomed) return timeline.first + Math.floor(timeline.marked.length / 2);
  const [from, until] = summary.score_s.map((seconds) => Math.floor(seconds / step_s));
  const scored = timeline.marked.slice(from, until + Number(from === until)).map((marked, i) => {
    const [start, end] = [(from + i) * step_s, (from + i + 1) * step_s];
    const shownFrom = step_s > 1 ? start : end;
    const faults = timeline.spells.filter((s) => s.since_s < end && (s.until_s === null || s.until_s >= shownFrom));
    return faults.length * (flows.length + 1) + marked;
  });
  return from + scored.lastIndexOf(Math.max(...scored));
}

/** @param {string} chosen */
function showTab(chosen) {
  for (const tab of TABS) {
    find(tab, HTMLElement).hidden = tab !== chosen;
    find(`${tab}-tab`, HTMLElement).setAttribute("aria-pressed", String(tab === chosen));
  }
}

/** Holds what the user has chosen, fetches what that needs, and redraws everything from it. */
class Page {
  /** @param {Plant} plant @param {Moment} moment */
  constructor(plant, moment) {
    this.plant = plant;
    this.moment = moment;
    /**
     * Null follows a live plant.
     * @type {number | null}
     */
    this.step = null;
    this.flow = -1;
    /** The flow that the address names, if the plant has no such flow. */
    this.unlisted = "";
    /** @type {Filter | null} */
    this.filter = null;
    /** @type {import("./types.js").FlowSeries} */
    this.series = { first: 0, steps: [] };
    /** @type {number[]} */
    this.shown = [];
    this.fetching = false;
    this.outdated = false;
    this.map = new PlantMap((device) => this.pickDevice(device));
    slider.oninput = () => this.goTo(slider.valueAsNumber);
    find("follow", HTMLElement).onclick = () => this.goTo(null);
    find("clear", HTMLElement).onclick = () => {
      search.value = "";
      this.narrow(null);
    };
    for (const tab of TABS) find(`${tab}-tab`, HTMLElement).onclick = () => showTab(tab);
    zoom.hidden = !zoomed && plant.step_s === 1;
    zoom.textContent = zoomed ? "Whole record" : "Zoom in";
    zoom.onclick = () => this.changeScale(Math.ceil((this.moment.step + 0.5) * plant.step_s));
    search.oninput = () => this.narrow(this.filter);
    linkKind.onchange = () => this.draw();
    window.onresize = () => this.draw();
    scroller.onscroll = () => this.drawTable();
    window.onhashchange = () => this.obeyAddress();
  }

  /** A record's moment is in seconds. A live plant's is a time of day, which outlasts a restart of the server. */
  obeyAddress() {
    const { plant } = this;
    const address = new URLSearchParams(location.hash.slice(1));
    const t = address.get("t") || "";
    const seconds = plant.started_ms === null ? parseFloat(t) : (Date.parse(t) - Math.floor(plant.started_ms)) / 1000;
    this.step = Number.isFinite(seconds) ? Math.ceil(seconds / plant.step_s) - 1 : worstStep(plant, this.moment);
    this.flow = plant.flows.findIndex((flow) => flow.name === address.get("flow"));
    this.unlisted = this.flow < 0 ? address.get("flow") || "" : "";
    this.filter = null;
    search.value = "";
    return this.refresh();
  }

  /** One request at a time: dragging the slider asks faster than a large plant can answer. */
  async refresh() {
    this.outdated = true;
    if (this.fetching) return;
    this.fetching = true;
    try {
      while (this.outdated) {
        this.outdated = false;
        const step = this.step === null ? "newest" : Math.min(Math.max(0, this.step), LAST_STEP);
        const moment = await fetchJson(`moment/${step}.json`);
        const { version, started_ms, moves } = this.plant;
        const changed = moment.version !== version || moment.started_ms !== started_ms || moment.moves !== moves;
        if (changed || !find("trouble", HTMLElement).hidden) return location.reload();
        this.moment = moment;
        if (this.flow < 0 && !this.unlisted) this.flow = this.flowsToShow().concat(-1)[0];
        if (this.flow >= 0) this.series = await fetchJson(`flow/${this.flow}.json`);
        this.draw();
      }
    } catch (error) {
      showTrouble(error);
    } finally {
      this.fetching = false;
    }
  }

  /** The address keeps the choice, for a reload or a colleague. */
  remember() {
    const address = new URLSearchParams(this.flow < 0 ? {} : { flow: this.plant.flows[this.flow].name });
    if (this.unlisted) address.set("flow", this.unlisted);
    const { started_ms, step_s } = this.plant;
    if (this.step !== null) {
      const seconds = (this.step + 1) * step_s;
      address.set("t", started_ms === null ? String(seconds) : new Date(started_ms + 1000 * seconds).toISOString());
    }
    history.replaceState(null, "", `#${address}`);
    this.refresh();
  }

  /** @param {number | null} step */
  goTo(step) {
    this.step = step;
    this.remember();
  }

  /**
   * From a long record to the minutes around a moment, or back.
   * @param {number} seconds
   * @param {boolean} zoomIn
   */
  changeScale(seconds, zoomIn = !zoomed) {
    const address = new URLSearchParams(location.hash.slice(1));
    address.set("t", String(seconds));
    location.assign(`${zoomed ? "../../" : ""}${zoomIn ? `zoom/${seconds}/` : ""}#${address}`);
  }

  /** @param {number} seconds */
  showEvent(seconds) {
    const outside = zoomed && seconds < this.moment.timeline.first;
    if (this.plant.step_s > 1 || outside) this.changeScale(Math.floor(seconds) + 1, true);
    else this.goTo(Math.floor(seconds));
  }

  /** @param {number} flow */
  choose(flow) {
    this.flow = flow;
    this.unlisted = "";
    this.remember();
  }

  /** @param {Filter | null} filter */
  narrow(filter) {
    this.filter = filter;
    scroller.scrollTop = 0;
    const shown = this.flowsToShow();
    this.choose(shown.includes(this.flow) ? this.flow : shown.concat(-1)[0]);
  }

  /** @param {number} device */
  pickDevice(device) {
    const { devices, flows } = this.plant;
    const own = flows.findIndex((flow) => flow.device === device);
    if (own >= 0) this.flow = own;
    this.narrow({
      key: `device ${device}`,
      label: `at or through ${devices[device].name}`,
      flows: (now) => flows.flatMap((flow, i) => (wayUp(now, flow.device).includes(device) ? [i] : [])),
    });
  }

  /** Trouble first, then by priority. */
  flowsToShow() {
    const { plant, moment } = this;
    const wanted = search.value.trim().toLowerCase();
    /** @param {number} i */
    const matches = (i) => {
      const { name, loop, device } = plant.flows[i];
      return [name, loop, plant.devices[device].name].some((text) => text.toLowerCase().includes(wanted));
    };
    const ranks = moment.flows.map(({ state }, i) => 100 * STATES.indexOf(state) + plant.flows[i].priority);
    return (this.filter ? this.filter.flows(moment) : [...plant.flows.keys()])
      .filter(matches)
      .sort((a, b) => ranks[a] - ranks[b] || a - b);
  }

  drawTable() {
    showFlows(this.plant, this.moment, this.shown, this.flow, (flow) => this.choose(flow));
  }

  drawChosenFlow() {
    const flow = this.plant.flows[this.flow];
    find("flow-chart", HTMLElement).hidden = !flow;
    if (!flow) {
      setText("flow-name", this.unlisted ? `The plant has no flow ${this.unlisted}` : "No flow matches");
      setText("flow-note", "");
      return;
    }
    const now = this.moment.flows[this.flow];
    const way = wayUp(this.moment, flow.device)
      .map((device) => this.plant.devices[device].name)
      .join(" → ");
    const unseen = flow.down && !this.plant.summary ? " Only the valve's controller sees its commands' delays." : "";
    setText("flow-name", `${flow.name} ${termsText(flow)}`);
    setText("flow-note", `${now.reason ? `${now.state}: ${now.reason}` : `${now.state}; way up: ${way}`}.${unseen}`);
    if (this.series.steps.length > 0) drawFlow(this.plant, flow, this.series, this.moment.step);
  }

  clockText() {
    const { plant, moment, step } = this;
    const [start, end] = [moment.step, moment.step + 1].map((each) => timeText(plant, each * plant.step_s));
    if (step === null) return `Now, ${end}`;
    const gone = step < moment.timeline.first && !plant.summary ? ", the oldest moment that is still kept" : "";
    return (plant.step_s > 1 ? `The worst from ${start} to ${end}` : `At ${end}`) + gone;
  }

  draw() {
    const { plant, moment, filter } = this;
    const key = filter ? filter.key : "";
    /** @param {Filter} clicked */
    const toggle = (clicked) => this.narrow(clicked.key === key ? null : clicked);
    this.shown = this.flowsToShow();
    showStates(moment, key, toggle);
    showGateways(plant, moment);
    showAlarms(plant, moment, key, toggle);
    showEvents(plant, moment, (seconds) => this.showEvent(seconds));
    showLoads(plant, moment, key, (device) => this.pickDevice(device));
    setText("flow-count", this.shown.length.toLocaleString() + (filter ? `, ${filter.label}` : ""));
    setText("clock", this.clockText());
    find("clear", HTMLElement).hidden = !filter && !search.value;
    find("follow", HTMLElement).hidden = this.step === null || plant.summary !== null;
    const { first, marked } = moment.timeline;
    Object.assign(slider, {
      min: first,
      max: first + marked.length - 1,
      value: this.step === null ? moment.step : this.step,
    });
    this.drawTable();
    this.drawChosenFlow();
    drawTimeline(plant, moment);
    this.map.draw({ plant, moment, flow: this.flow, shown: this.shown, measured: linkKind.value === "measured" });
  }
}

async function start() {
  const plant = await fetchJson("plant.json");
  showHeading(plant);
  const page = new Page(plant, await fetchJson("moment/newest.json"));
  if (!plant.summary) setInterval(() => page.refresh(), 1000);
  await page.obeyAddress();
}

start().catch(showTrouble);
