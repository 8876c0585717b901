import { drawFlow, drawTimeline } from "./charts.js";
import { counted, element, find, setText, timeText } from "./dom.js";
import { showLinks } from "./links.js";
import { STATES, scrollToRow, showAlarms, showFlows, showGateways, showStates, termsText } from "./lists.js";
import { PlantMap, wayUp } from "./map.js";
import { showEvents, showLoads } from "./panels.js";
import { scrubWith } from "./scrub.js";
import { fetchJson, showTrouble } from "./server.js";
import { showValues } from "./values.js";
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
const TABS = ["alarms", "events", "loads", "links"];
/** The last that the server can be asked for. */
const LAST_STEP = 1e11;

/** @param {Plant} plant @param {Moment} moment */
function showHeading({ name, summary, links }, moment) {
  document.title = `${name} · Punctual`;
  setText("plant-name", name);
  const kind = summary
    ? `${summary.driver === "sim" ? "Simulated" : "Recorded"} run · seed ${summary.seed}`
    : "Live";
  const devices = moment.devices.filter((device) => !device.unlisted).length;
  const flows = moment.flows.filter((flow) => !flow.unlisted).length;
  setText("subtitle", `${kind} · ${counted(devices, "device")} · ${counted(flows, "flow")}`);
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

/**
 * Whether the places of devices and flows in a moment are those of these lists.
 * @param {Plant} plant
 * @param {Moment} moment
 */
function fits(plant, moment) {
  return plant.version === moment.version && plant.moves === moment.moves;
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
    /** The plant's newest lists. */
    this.lists = plant;
    /** The same, with each flow's row as it was at the moment that is shown. */
    this.plant = plant;
    this.moment = moment;
    /**
     * Null follows a live plant.
     * @type {number | null}
     */
    this.step = null;
    /** Whether a link led to the present because its own moment is no longer kept. */
    this.linkOutlived = false;
    this.flow = -1;
    /** The flow that the address names, if the plant has no such flow. */
    this.unlisted = "";
    /** Whether the next drawing scrolls to the flow, as after a link. */
    this.reveal = false;
    /** @type {Filter | null} */
    this.filter = null;
    /** @type {import("./types.js").FlowSeries} */
    this.series = { name: "", first: 0, steps: [] };
    this.seriesAskedAt = 0;
    /** @type {number[]} */
    this.shown = [];
    this.fetching = false;
    this.outdated = false;
    this.map = new PlantMap((device) => this.pickDevice(device));
    slider.oninput = () => this.goTo(slider.valueAsNumber);
    scrubWith(find("timeline", HTMLElement), slider);
    for (const id of ["follow", "past"]) find(id, HTMLElement).onclick = () => this.goTo(null);
    find("clear", HTMLElement).onclick = () => {
      search.value = "";
      this.narrow(null);
    };
    for (const tab of TABS) {
      find(`${tab}-tab`, HTMLElement).onclick = () => {
        // The links are fetched only while they are shown, so any that are there are old.
        find("links", HTMLElement).replaceChildren();
        showTab(tab);
        this.refresh();
      };
    }
    zoom.hidden = !zoomed && plant.step_s === 1;
    zoom.textContent = zoomed ? "Whole record" : "Zoom in";
    zoom.onclick = () => this.changeScale(Math.ceil((this.moment.step + 0.5) * plant.step_s));
    search.oninput = () => this.narrow(this.filter);
    linkKind.onchange = () => this.draw();
    window.onresize = () => this.draw();
    scroller.onscroll = () => this.drawTable();
    window.onhashchange = ({ newURL }) => this.obeyAddress(new URL(newURL).hash, false);
  }

  /**
   * A record's moment is in seconds. A live plant's is a time of day, which outlasts a restart of the server.
   * An address that was taken at "Now" leads to that moment for as long as it is kept, and after that to the present.
   * @param {string} hash
   * @param {boolean} reloaded In the tab that wrote the address, which goes on following the plant if it did.
   */
  obeyAddress(hash, reloaded) {
    const { plant } = this;
    const address = new URLSearchParams(hash.slice(1));
    const t = address.get("t") || "";
    const seconds = plant.started_ms === null ? parseFloat(t) : (Date.parse(t) - Math.floor(plant.started_ms)) / 1000;
    this.step = Number.isFinite(seconds) ? Math.ceil(seconds / plant.step_s) - 1 : worstStep(plant, this.moment);
    this.linkOutlived = address.has("now") && !reloaded && Number(this.step) < this.moment.timeline.first;
    if (this.linkOutlived || (address.has("now") && reloaded)) this.step = null;
    this.findFlow(address.get("flow") || "");
    this.reveal = this.flow >= 0;
    if (this.reveal && !reloaded) find("table-panel", HTMLElement).scrollIntoView({ block: "start" });
    this.filter = null;
    search.value = "";
    return this.refresh();
  }

  /** @param {string} name */
  findFlow(name) {
    this.flow = this.lists.flows.findIndex((flow) => flow.name === name);
    this.unlisted = this.flow < 0 ? name : "";
  }

  flowName() {
    return this.flow < 0 ? this.unlisted : this.lists.flows[this.flow].name;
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
        /** @type {Moment} */
        const moment = await fetchJson(`moment/${step}.json`);
        // Another server may have another page. Only a live one can be told from its predecessor.
        const wasAway = !find("trouble", HTMLElement).hidden;
        if (moment.started_ms !== this.lists.started_ms || (wasAway && moment.started_ms === null))
          return location.reload();
        const lists = fits(this.lists, moment) ? this.lists : await fetchJson("plant.json");
        if (!fits(lists, moment)) {
          this.outdated = true;
          continue;
        }
        this.take(lists, moment);
        if (this.flow < 0 && !this.unlisted) this.flow = this.flowsToShow().concat(-1)[0];
        if (this.flow >= 0)
          [this.seriesAskedAt, this.series] = [performance.now(), await fetchJson(`flow/${this.flow}.json`)];
        if (!find("links", HTMLElement).hidden) await this.refreshLinks();
        showTrouble(null);
        this.draw();
        if (lists.started_ms !== null && !this.outdated) this.writeAddress();
      }
    } catch (error) {
      showTrouble(error);
      if (this.step === null)
        setText("clock", `Last heard at ${timeText(this.plant, (this.moment.step + 1) * this.plant.step_s)}`);
    } finally {
      this.fetching = false;
    }
  }

  /** Those of the device that has been picked, or else of the devices that most need attention. */
  async refreshLinks() {
    const { filter, lists } = this;
    const picked = lists.devices.findIndex(({ name }) => filter && filter.key === `device ${name}`);
    showLinks(await fetchJson(`links/${this.moment.step}${picked < 0 ? "" : `/${picked}`}.json`), (name) => {
      const device = this.lists.devices.findIndex((each) => each.name === name);
      find("links", HTMLElement).scrollTop = 0;
      if (device < 0) this.narrow(null);
      else this.pickDevice(device);
    });
  }

  /** @param {Plant} lists @param {Moment} moment */
  take(lists, moment) {
    if (lists !== this.lists) {
      const name = this.flowName();
      this.lists = lists;
      this.findFlow(name);
      this.map.cursor = -1;
    }
    this.moment = moment;
    this.plant = { ...lists, flows: lists.flows.map((flow, i) => moment.flows[i].entry || flow) };
    this.shown = this.flowsToShow();
  }

  /** The address keeps the choice, for a reload or a colleague. */
  writeAddress() {
    const address = new URLSearchParams(this.flowName() ? { flow: this.flowName() } : {});
    const { started_ms, step_s } = this.plant;
    const seconds = ((this.step === null ? this.moment.step : this.step) + 1) * step_s;
    address.set("t", started_ms === null ? String(seconds) : new Date(started_ms + 1000 * seconds).toISOString());
    history.replaceState({ own: true }, "", `#${address}${this.step === null ? "&now" : ""}`);
  }

  remember() {
    this.writeAddress();
    this.refresh();
  }

  /** @param {number | null} step */
  goTo(step) {
    this.step = step;
    this.linkOutlived = false;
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
    const { name } = this.plant.devices[device];
    const own = this.plant.flows.findIndex((flow) => flow.device === device);
    if (own >= 0) this.flow = own;
    this.narrow({
      key: `device ${name}`,
      label: `at or through ${name}`,
      flows: ({ devices, flows }, now) =>
        flows.flatMap((flow, i) => {
          const hops = [...wayUp(now, flow.device), ...(now.flows[i].way_down || [])];
          return hops.some((hop) => devices[hop].name === name) ? [i] : [];
        }),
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
    return (this.filter ? this.filter.flows(plant, moment) : [...plant.flows.keys()])
      .filter(matches)
      .sort((a, b) => ranks[a] - ranks[b] || a - b);
  }

  drawTable() {
    showFlows(this.plant, this.moment, this.shown, this.flow, (flow) => this.choose(flow));
  }

  drawChosenFlow() {
    const flow = this.plant.flows[this.flow];
    find("flow-chart", HTMLElement).hidden = !flow;
    const { started_ms, step_s } = this.plant;
    showValues(
      flow && this.series.name === flow.name ? this.series.instrument : undefined,
      this.seriesAskedAt,
      this.step === null || started_ms === null ? null : started_ms + 1000 * step_s * (this.moment.step + 1),
    );
    if (!flow) {
      setText("flow-name", this.unlisted ? `The plant has no flow ${this.unlisted}` : "No flow matches");
      setText("flow-note", "");
      return;
    }
    const now = this.moment.flows[this.flow];
    /** @param {number[]} hops */
    const wayText = (hops) => hops.map((device) => this.plant.devices[device].name).join(" → ");
    const way = wayText(wayUp(this.moment, flow.device)) + (now.way_down ? `; down: ${wayText(now.way_down)}` : "");
    const unseen = flow.down && !this.plant.summary ? " Only the valve's controller sees its commands' delays." : "";
    setText("flow-name", `${flow.name} ${termsText(flow)}`);
    setText("flow-note", `${now.reason ? `${now.state}: ${now.reason}` : `${now.state}; way up: ${way}`}.${unseen}`);
    if (this.series.name === flow.name) drawFlow(this.plant, flow, this.series, this.moment.step);
  }

  clockText() {
    const { plant, moment, step } = this;
    const [start, end] = [moment.step, moment.step + 1].map((each) => timeText(plant, each * plant.step_s));
    if (moment.unwatched) return `At ${end}, punctual view was held up, so these are earlier states`;
    if (step === null) return `Now, ${end}${this.linkOutlived ? ". The link's moment is no longer kept" : ""}`;
    const gone = step < moment.timeline.first && !plant.summary ? ", the oldest moment that is still kept" : "";
    return (plant.step_s > 1 ? `The worst from ${start} to ${end}` : `At ${end}`) + gone;
  }

  draw() {
    const { plant, moment, filter } = this;
    const key = filter ? filter.key : "";
    /** @param {Filter} clicked */
    const toggle = (clicked) => this.narrow(clicked.key === key ? null : clicked);
    this.shown = this.flowsToShow();
    showHeading(plant, moment);
    showStates(moment, key, toggle);
    showGateways(plant, moment);
    showAlarms(plant, moment, key, toggle);
    showEvents(plant, moment, (seconds) => this.showEvent(seconds));
    showLoads(plant, moment, key, (device) => this.pickDevice(device));
    const unlisted = this.shown.filter((i) => moment.flows[i].unlisted).length;
    const count = (this.shown.length - unlisted).toLocaleString() + (unlisted ? ` and ${unlisted} not listed` : "");
    setText("flow-count", count + (filter ? `, ${filter.label}` : ""));
    setText("clock", this.clockText());
    find("clear", HTMLElement).hidden = !filter && !search.value;
    for (const id of ["follow", "past"]) find(id, HTMLElement).hidden = this.step === null || plant.summary !== null;
    setText("past", `This is the past, ${timeText(plant, (moment.step + 1) * plant.step_s)}. Back to now`);
    const { first, marked } = moment.timeline;
    Object.assign(slider, {
      min: first,
      max: first + marked.length - 1,
      value: this.step === null ? moment.step : this.step,
    });
    this.drawTable();
    if (this.reveal && !this.outdated) {
      this.reveal = false;
      scrollToRow(this.shown.indexOf(this.flow));
    }
    this.drawChosenFlow();
    drawTimeline(plant, moment);
    this.map.draw({ plant, moment, flow: this.flow, shown: this.shown, measured: linkKind.value === "measured" });
  }
}

async function start() {
  const plant = await fetchJson("plant.json");
  const page = new Page(plant, await fetchJson("moment/newest.json"));
  if (!plant.summary) setInterval(() => page.refresh(), 1000);
  await page.obeyAddress(location.hash, history.state !== null);
}

start().catch(showTrouble);
