// Text enters the page only through `textContent`, so a name can never become markup.

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} kind
 * @returns {T}
 */
export function find(id, kind) {
  const found = document.getElementById(id);
  if (!(found instanceof kind)) throw new Error(`the page has no ${id}`);
  return found;
}

/** @param {string} id @param {string} text */
export function setText(id, text) {
  find(id, HTMLElement).textContent = text;
}

/** @param {string} tag @param {string} text @param {string} [className] */
export function element(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

/**
 * A toggle. `key` names it across redraws.
 * @param {string} key
 * @param {string} className
 * @param {boolean} pressed
 * @param {() => void} onClick
 * @param {HTMLElement[]} parts
 */
export function button(key, className, pressed, onClick, parts) {
  const made = element("button", "", className);
  made.dataset.key = key;
  made.setAttribute("aria-pressed", String(pressed));
  made.onclick = onClick;
  made.append(...parts);
  return made;
}

/**
 * Replaces children. A button whose key is there already is only brought up to date, since a click or a key press
 * that has begun on it would end with it.
 * @param {HTMLElement} parent
 * @param {HTMLElement[]} children
 */
export function refill(parent, children) {
  const focused = document.activeElement;
  const present = /** @type {HTMLElement[]} */ ([...parent.children]);
  const buttons = new Map(present.filter((child) => child.dataset.key).map((child) => [child.dataset.key, child]));
  const wanted = children.map((child) => {
    const kept = buttons.get(child.dataset.key);
    if (!kept) return child;
    buttons.delete(child.dataset.key);
    for (const { name, value } of child.attributes) kept.setAttribute(name, value);
    kept.onclick = child.onclick;
    kept.replaceChildren(...child.childNodes);
    return kept;
  });
  for (const child of present) if (!wanted.includes(child)) child.remove();
  wanted.forEach((child, i) => {
    if (parent.children[i] !== child) parent.insertBefore(child, parent.children[i] || null);
  });
  const moved = wanted.find((child) => child === focused);
  if (moved) moved.focus({ preventScroll: true });
}

/**
 * The colour of a gateway's state, by its name in page.css.
 * @param {string | undefined} state
 */
export function gatewayTone(state) {
  if (!state || state === "alone") return "ink";
  if (state === "unknown") return "faint";
  return state === "slow_disk" || state === "needs_renewal" ? "degraded" : "refused";
}

/**
 * A colour of page.css.
 * @param {string} name
 */
export function colour(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

/**
 * Clears a canvas and gives it the screen's resolution.
 * @param {HTMLCanvasElement} canvas
 */
export function freshPen(canvas) {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = "11px system-ui, sans-serif";
  pen.textBaseline = "middle";
  return pen;
}

/** @param {number} count @param {string} noun */
export function counted(count, noun) {
  return `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * The time of day for a live plant, and seconds for a record.
 * @param {import("./types.js").Plant} plant
 * @param {number} seconds
 */
export function timeText(plant, seconds) {
  if (plant.started_ms === null) return `${Number(seconds.toFixed(1))} s`;
  return new Date(plant.started_ms + 1000 * seconds).toLocaleTimeString();
}

/**
 * @param {import("./types.js").Plant} plant
 * @param {{since_s: number, or_earlier: boolean}} trouble
 */
export function startText(plant, { since_s, or_earlier }) {
  return timeText(plant, since_s) + (or_earlier ? " or earlier" : "");
}

/** @param {string} cause @param {{name: string, role: string} | null} blamed */
export function alarmLabel(cause, blamed) {
  const title = cause.charAt(0).toUpperCase() + cause.slice(1) || "Marked";
  if (blamed === null) return title;
  const { name, role } = blamed;
  if (cause === "on trial") return `On trial after trouble at ${name}`;
  if (cause === "busy relay" && role === "gateway") return `Busy gateway: ${name}`;
  // A repeater is never heard, so nothing shows that it is the one that has stopped.
  return role === "repeater" && cause === "device silent" ? `Devices silent behind ${name}` : `${title}: ${name}`;
}

/** @param {number} devices */
export function unroutedText(devices) {
  if (devices === 0) return "";
  return `The ${devices === 1 ? "route of 1 device is" : `routes of ${counted(devices, "device")} are`} not known yet.`;
}

/**
 * The smallest of 1, 2 or 5 times a power of ten that is at least `value`.
 * @param {number} value
 */
export function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([1, 2, 5].find((digit) => digit * power >= value) || 10);
}

/** @param {number} load @param {number} untraced */
export function loadText(load, untraced) {
  return `${load}${untraced ? ` to ${Math.ceil(load + untraced)}` : ""} messages/s`;
}
