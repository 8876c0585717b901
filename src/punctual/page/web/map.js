import { colour, counted, find, freshPen, gatewayTone, loadText, roundUp, setText, unroutedText } from "./dom.js";
/** @typedef {import("./types.js").Plant} Plant */
/** @typedef {import("./types.js").Moment} Moment */
/** @typedef {{plant: Plant, moment: Moment, flow: number, shown: number[], measured: boolean}} Scene */

/** A device takes the colour of its worst flow. These are drawn in this order, so that trouble lies on top. */
const STATES = ["closed", "admitted", "pending", "degraded", "refused"];
const PADDING = 22;
const LABEL = { width: 56, height: 13 };
const PICK_DISTANCE = 12;
const WHOLE = { zoom: 1, x: 0, y: 0 };
/** @type {Record<string, [number, number]>} */
const ARROWS = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] };
/** @type {Record<string, number>} */
const ZOOMS = { "+": 1.5, "=": 1.5, "-": 1 / 1.5 };

/**
 * Devices without a position stand in a ring.
 * @param {Plant} plant
 * @returns {[number, number][]}
 */
function positions(plant) {
  const turn = (2 * Math.PI) / plant.devices.length;
  return plant.devices.map((device, i) => device.at || [100 * Math.cos(i * turn), 100 * Math.sin(i * turn)]);
}

/**
 * From the device on, as far as it is known.
 * @param {Moment} moment
 * @param {number} device
 */
export function wayUp(moment, device) {
  const way = [device];
  for (let via = moment.devices[device].via; via !== null && !way.includes(via); via = moment.devices[via].via)
    way.push(via);
  return way;
}

/**
 * The hops of the valves' planned routes, each with its commands a second.
 * @param {Moment} moment
 */
function commandLinks({ flows }) {
  /** @type {Map<string, number[]>} */
  const links = new Map();
  for (const { way_down = [], per_s = 0 } of flows) {
    way_down.slice(1).forEach((to, i) => {
      const key = `${way_down[i]} ${to}`;
      links.set(key, [way_down[i], to, (links.get(key) || [0, 0, 0])[2] + per_s]);
    });
  }
  return [...links.values()];
}

/** The wheel or two fingers zoom, dragging moves, and a double click shows it all again. `press` has the keys. */
export class PlantMap {
  /** @param {(device: number) => void} onPick */
  constructor(onPick) {
    this.canvas = find("map", HTMLCanvasElement);
    this.tip = find("tip", HTMLElement);
    this.view = WHOLE;
    this.onPick = onPick;
    this.dragged = 0;
    // The device that the tip is about, or -1.
    this.described = -1;
    /** @type {Scene | null} */
    this.scene = null;
    // Where each device was last drawn.
    /** @type {[number, number][]} */
    this.points = [];
    // Where each finger, or the mouse with a button down, was last.
    /** @type {Map<number, [number, number]>} */
    this.pointers = new Map();
    // The device that the keyboard is on.
    this.cursor = -1;
    this.canvas.onwheel = (event) => {
      event.preventDefault();
      this.zoom(Math.exp(-event.deltaY / 400), [event.offsetX, event.offsetY]);
    };
    this.canvas.onpointerdown = (event) => {
      if (this.pointers.size === 0) this.dragged = 0;
      this.pointers.set(event.pointerId, [event.offsetX, event.offsetY]);
      this.canvas.setPointerCapture(event.pointerId);
    };
    this.canvas.onlostpointercapture = (event) => this.pointers.delete(event.pointerId);
    this.canvas.onpointermove = (event) =>
      this.pointers.has(event.pointerId) ? this.drag(event) : this.describe(this.deviceAt(event));
    this.canvas.onpointerleave = () => this.describe(-1);
    this.canvas.onkeydown = (event) => this.press(event);
    this.canvas.onblur = () => this.moveCursor(-1);
    this.canvas.ondblclick = () => this.look(WHOLE);
    this.canvas.onclick = (event) => {
      const device = this.deviceAt(event);
      if (device >= 0 && this.dragged < 4) onPick(device);
    };
  }

  /** @param {{zoom: number, x: number, y: number}} view */
  look(view) {
    this.view = view;
    if (this.scene) this.draw(this.scene);
  }

  /** @param {number} factor @param {number[]} about */
  zoom(factor, [left, top]) {
    const { zoom, x, y } = this.view;
    const by = Math.min(60, Math.max(1, zoom * factor)) / zoom;
    this.look({ zoom: zoom * by, x: left - (left - x) * by, y: top - (top - y) * by });
  }

  /** @param {number} right @param {number} down */
  pan(right, down) {
    this.look({ zoom: this.view.zoom, x: this.view.x + right, y: this.view.y + down });
  }

  /**
   * What lies under each finger stays under it, as far as it can without turning.
   * @param {PointerEvent} event
   */
  drag({ pointerId, offsetX, offsetY }) {
    const grip = () => {
      const [one, other = one] = this.pointers.values();
      const middle = [0, 1].map((axis) => (one[axis] + other[axis]) / 2);
      return { middle, span: Math.max(1, Math.hypot(one[0] - other[0], one[1] - other[1])) };
    };
    const before = grip();
    this.pointers.set(pointerId, [offsetX, offsetY]);
    const after = grip();
    const [right, down] = [0, 1].map((axis) => after.middle[axis] - before.middle[axis]);
    this.dragged += Math.hypot(right, down);
    if (this.pointers.size > 1) this.zoom(after.span / before.span, before.middle);
    this.pan(right, down);
  }

  /** @param {KeyboardEvent} event */
  press(event) {
    if (event.ctrlKey || event.metaKey || event.altKey) return;
    const { key } = event;
    const at = this.points[this.cursor] || this.middle();
    if (key in ARROWS) this.cursor = this.nextDevice(at, ARROWS[key]);
    else if (key in ZOOMS) this.zoom(ZOOMS[key], at);
    else if (key === "0") this.look(WHOLE);
    else if (key === "Enter" && this.cursor >= 0) this.onPick(this.cursor);
    else return;
    event.preventDefault();
    this.moveCursor(this.cursor);
  }

  middle() {
    return [this.canvas.clientWidth / 2, this.canvas.clientHeight / 2];
  }

  /**
   * The nearest device that way, with those straight ahead preferred, or else the one that the keyboard is on.
   * @param {number[]} from
   * @param {number[]} way
   */
  nextDevice([left, top], [dx, dy]) {
    const costs = this.points.map(([x, y], i) => {
      const ahead = (x - left) * dx + (y - top) * dy;
      // Devices at one spot are taken in the order of their rows.
      const onward = ahead > 0 || (x === left && y === top && (i - this.cursor) * (dx + dy) > 0);
      return onward ? ahead + 2 * Math.abs((x - left) * dy + (y - top) * dx) + 1e-9 * i * (dx + dy) : Infinity;
    });
    const least = costs.reduce((a, b) => Math.min(a, b), Infinity);
    return least === Infinity ? this.cursor : costs.indexOf(least);
  }

  /**
   * Brings the device into view. -1 is none.
   * @param {number} device
   */
  moveCursor(device) {
    this.cursor = device;
    const middle = this.middle();
    const [right, down] = (this.points[device] || middle).map((at, axis) => middle[axis] - at);
    if (Math.abs(right) > middle[0] || Math.abs(down) > middle[1]) this.pan(right, down);
    else this.look(this.view);
    this.describe(device);
  }

  /**
   * The nearest device, or -1.
   * @param {MouseEvent} event
   */
  deviceAt({ offsetX, offsetY }) {
    const distances = this.points.map(([x, y]) => Math.hypot(x - offsetX, y - offsetY));
    return distances.indexOf(distances.reduce((a, b) => Math.min(a, b), PICK_DISTANCE));
  }

  /**
   * Shows the tip. -1 hides it.
   * @param {number} device
   */
  describe(device) {
    this.described = device;
    this.tip.hidden = device < 0;
    if (device < 0 || !this.scene) return;
    const { plant, moment } = this.scene;
    const { name, role } = plant.devices[device];
    const flows = plant.flows.flatMap((flow, i) =>
      flow.device === device ? [`${flow.name}: ${moment.flows[i].state}`] : [],
    );
    const { load, untraced, state, unlisted } = moment.devices[device];
    const [x, y] = this.points[device];
    this.tip.textContent = [
      `${name}, ${role}${state ? `: ${state.replace("_", " ")}` : ""}`,
      unlisted ? "not on the plant's list" : `${loadText(load, untraced)} by the routes shown`,
      ...flows,
    ].join("\n");
    this.tip.style.left = `${Math.min(x + 14, this.canvas.clientWidth - this.tip.offsetWidth)}px`;
    this.tip.style.top = `${Math.min(y + 14, this.canvas.clientHeight - this.tip.offsetHeight)}px`;
  }

  /**
   * Fits the plant to the canvas, north up, and returns the pixels in a metre.
   * @param {Plant} plant
   */
  place(plant) {
    const metres = positions(plant);
    const [across, up] = [0, 1].map((axis) => {
      const sorted = metres.map((at) => at[axis]).sort((a, b) => a - b);
      const [low, high] = [sorted[0], sorted[sorted.length - 1]];
      return { middle: (low + high) / 2, size: Math.max(1, high - low) };
    });
    const { clientWidth: width, clientHeight: height } = this.canvas;
    const fit = Math.min((width - 4 * PADDING) / across.size, (height - 2 * PADDING) / up.size);
    const { zoom, x, y } = this.view;
    this.points = metres.map(([east, north]) => [
      x + zoom * (width / 2 + fit * (east - across.middle)),
      y + zoom * (height / 2 - fit * (north - up.middle)),
    ]);
    return fit * zoom;
  }

  /** @param {Scene} scene */
  draw(scene) {
    this.scene = scene;
    const pen = freshPen(this.canvas);
    const metre = this.place(scene.plant);
    this.drawLinks(pen, scene);
    this.drawDevices(pen, scene);
    this.drawLandmarks(pen, scene);
    this.describe(this.described < scene.plant.devices.length ? this.described : -1);
    if (scene.plant.devices.every((device) => device.at)) {
      const length = roundUp(50 / metre);
      pen.fillStyle = colour("faint");
      pen.textAlign = "left";
      pen.fillRect(12, this.canvas.clientHeight - 9, length * metre, 2);
      pen.fillText(`${length.toLocaleString()} m`, 18 + length * metre, this.canvas.clientHeight - 8);
    }
  }

  /** @param {CanvasRenderingContext2D} pen @param {number[]} devices */
  trace(pen, devices) {
    pen.beginPath();
    for (const device of devices) pen.lineTo(...this.points[device]);
    pen.stroke();
  }

  /** @param {CanvasRenderingContext2D} pen @param {Scene} scene */
  drawLinks(pen, { plant, moment, measured }) {
    const links = measured
      ? plant.links
      : moment.devices.flatMap(({ via, load }, i) => (via === null ? [] : [[i, via, load]]));
    const commands = measured ? [] : commandLinks(moment);
    const most = [...links, ...commands].reduce((sofar, link) => Math.max(sofar, link[2]), 1);
    setText("load-legend", `up to ${measured ? counted(most, "frame") : `${Math.round(most)} messages/s`}`);
    setText("route-note", measured ? "" : unroutedText(moment.unrouted));
    find("load-legend", HTMLElement).hidden = links.length === 0;
    find("command-legend", HTMLElement).hidden = commands.length === 0;
    pen.lineCap = "round";
    for (const [tone, lines] of Object.entries({ route: links, bound: commands })) {
      pen.strokeStyle = colour(tone);
      pen.setLineDash(lines === commands ? [3, 5] : []);
      for (const [from, to, load] of lines) {
        const weight = Math.sqrt(load / most);
        pen.globalAlpha = (measured ? 0.02 : lines === commands ? 0.35 : 0.24) + 0.65 * weight;
        pen.lineWidth = 0.5 + 3.5 * weight ** 1.5;
        this.trace(pen, [from, to]);
      }
    }
    pen.setLineDash([]);
    pen.globalAlpha = 1;
  }

  /** @param {CanvasRenderingContext2D} pen @param {Scene} scene */
  drawDevices(pen, { plant, moment, shown }) {
    const worst = plant.devices.map(() => 0);
    plant.flows.forEach(({ device }, i) => {
      worst[device] = Math.max(worst[device], STATES.indexOf(moment.flows[i].state));
    });
    const lit = new Set(shown.map((i) => plant.flows[i].device));
    const all = shown.length === plant.flows.length;
    const room =
      this.view.zoom * Math.sqrt((this.canvas.clientWidth * this.canvas.clientHeight) / plant.devices.length);
    STATES.forEach((state, rank) => {
      const radius = Math.min(3.6, Math.max(1, room / 8)) * (rank > 2 ? 1.7 : 1);
      pen.fillStyle = colour(state);
      this.points.forEach(([x, y], i) => {
        if (worst[i] !== rank) return;
        pen.globalAlpha = all || lit.has(i) ? 1 : 0.25;
        pen.beginPath();
        if (plant.devices[i].role === "actuator") {
          for (const [dx, dy] of [
            [-1, 0],
            [0, -1],
            [1, 0],
            [0, 1],
          ])
            pen.lineTo(x + 1.6 * radius * dx, y + 1.6 * radius * dy);
        } else {
          pen.arc(x, y, radius, 0, 2 * Math.PI);
        }
        pen.fill();
      });
    });
    pen.globalAlpha = 1;
  }

  /**
   * The chosen flow's route, the gateways, and the devices that the gravest alarms blame.
   * @param {CanvasRenderingContext2D} pen
   * @param {Scene} scene
   */
  drawLandmarks(pen, { plant, moment, flow }) {
    // A name is left out where it would cover an earlier one.
    /** @type {[number, number][]} */
    const labels = [];
    /** @param {number} device @param {string} tone */
    const name = (device, tone) => {
      const [x, y] = this.points[device];
      const line = y + (plant.devices[device].role === "gateway" ? 17 : -17);
      if (labels.some(([left, top]) => Math.abs(left - x) < LABEL.width && Math.abs(top - line) < LABEL.height)) return;
      labels.push([x, line]);
      Object.assign(pen, {
        textAlign: "center",
        lineJoin: "round",
        lineWidth: 4,
        strokeStyle: colour("paper"),
        fillStyle: colour(tone),
      });
      pen.strokeText(plant.devices[device].name, x, line);
      pen.fillText(plant.devices[device].name, x, line);
    };
    /** @param {number} device @param {string} tone */
    const ring = (device, tone) => {
      Object.assign(pen, { lineWidth: 2, strokeStyle: colour(tone) });
      pen.beginPath();
      pen.arc(...this.points[device], 9, 0, 2 * Math.PI);
      pen.stroke();
      name(device, tone);
    };
    pen.font = "600 11px system-ui, sans-serif";
    const chosen = plant.flows[flow];
    Object.assign(pen, { lineWidth: 2.5, strokeStyle: colour("chosen") });
    if (chosen) {
      this.trace(pen, wayUp(moment, chosen.device));
      pen.setLineDash([3, 6]);
      this.trace(pen, moment.flows[flow].way_down || []);
      pen.setLineDash([]);
    }
    const gateways = plant.devices.flatMap(({ role }, i) =>
      role === "gateway" && !moment.devices[i].unlisted ? [i] : [],
    );
    for (const i of gateways) name(i, gatewayTone(moment.devices[i].state));
    if (chosen) ring(chosen.device, "chosen");
    for (const { blame, gateway } of moment.alarms.slice(0, 8))
      if (blame !== null) ring(blame, gateway ? gatewayTone(gateway) : "refused");
    for (const i of gateways) {
      pen.fillStyle = colour(gatewayTone(moment.devices[i].state));
      pen.fillRect(this.points[i][0] - 5, this.points[i][1] - 5, 10, 10);
    }
    if (this.cursor >= 0) ring(this.cursor, "ink");
  }
}
