import { colour, find, freshPen, gatewayTone, roundUp, timeText } from "./dom.js";
/** @typedef {import("./types.js").Plant} Plant */

const MARGIN = 44;
const AXIS_HEIGHT = 18;

/** Draws series over a run of steps. Each series has its own top value, and may take only a band of the height. */
class Chart {
  /** @param {string} id @param {Plant} plant @param {number} first @param {number} steps */
  constructor(id, plant, first, steps) {
    const canvas = find(id, HTMLCanvasElement);
    this.pen = freshPen(canvas);
    this.first = first;
    this.right = canvas.clientWidth - MARGIN;
    this.stepWidth = (this.right - MARGIN) / steps;
    this.floor = canvas.clientHeight - AXIS_HEIGHT;
    this.top = 7;
    this.bottom = this.floor;
    const gap = Math.max(1, roundUp(85 / Math.max(this.stepWidth, 0.1)));
    for (let step = Math.ceil(first / gap) * gap; step <= first + steps; step += gap) {
      this.label(timeText(plant, step * plant.step_s), this.x(step - first), this.floor + 10, "center", "faint");
    }
  }

  /** @param {number} index */
  x(index) {
    return MARGIN + index * this.stepWidth;
  }

  /** @param {number} value @param {number} most */
  y(value, most) {
    return this.bottom - (this.bottom - this.top) * Math.min(1, Math.max(0, value / most));
  }

  /** @param {string} text @param {number} x @param {number} y @param {CanvasTextAlign} align @param {string} tone */
  label(text, x, y, align, tone) {
    this.pen.fillStyle = colour(tone);
    this.pen.textAlign = align;
    this.pen.fillText(text, x, y);
  }

  /**
   * A level line with its label on the left.
   * @param {number} value
   * @param {number} most
   * @param {string} text
   * @param {string} [tone]
   */
  level(value, most, text, tone = "") {
    this.pen.fillStyle = colour(tone || "line");
    this.pen.fillRect(MARGIN, Math.round(this.y(value, most)), this.right - MARGIN, 1);
    this.label(text, MARGIN - 5, this.y(value, most), "right", tone || "faint");
  }

  /** @param {(number | null)[]} values @param {number} most @param {string} tone @param {number} [opacity] */
  bars(values, most, tone, opacity = 1) {
    this.pen.fillStyle = colour(tone);
    this.pen.globalAlpha = opacity;
    values.forEach((value, i) => {
      const left = Math.round(this.x(i));
      if (value)
        this.pen.fillRect(
          left,
          this.bottom,
          Math.max(1, Math.round(this.x(i + 1)) - left),
          this.y(value, most) - this.bottom,
        );
    });
    this.pen.globalAlpha = 1;
  }

  /**
   * Level through each step, with gaps where there is no value.
   * @param {(number | null)[]} values
   * @param {number} most
   * @param {string} tone
   */
  line(values, most, tone) {
    this.pen.beginPath();
    values.forEach((value, i) => {
      if (value === null) return;
      this.pen[i === 0 || values[i - 1] === null ? "moveTo" : "lineTo"](this.x(i), this.y(value, most));
      this.pen.lineTo(this.x(i + 1), this.y(value, most));
    });
    this.pen.strokeStyle = colour(tone);
    this.pen.lineWidth = 1.5;
    this.pen.stroke();
  }

  /**
   * A band along the top, wide enough to be seen however short it is.
   * @param {number} from
   * @param {number} until
   * @param {string} tone
   */
  strip(from, until, tone) {
    const left = this.x(Math.max(0, from - this.first));
    this.pen.fillStyle = colour(tone);
    this.pen.fillRect(left, 0, Math.max(6, Math.min(this.right, this.x(until - this.first)) - left), 5);
  }

  /** @param {number} step */
  cursor(step) {
    this.pen.fillStyle = colour("chosen");
    this.pen.fillRect(Math.round(this.x(step - this.first + 0.5)) - 1, 0, 2, this.floor);
  }
}

/** @param {Plant} plant @param {import("./types.js").Moment} moment */
export function drawTimeline(plant, { timeline, step }) {
  const chart = new Chart("timeline", plant, timeline.first, timeline.on_time.length);
  const onTime = timeline.on_time.map((count) => count / plant.step_s);
  const all = onTime.map((rate, i) => rate + timeline.missed[i] / plant.step_s);
  const most = Math.ceil(Math.max(1, ...all));
  chart.level(0, most, "0");
  chart.level(most, most, most.toLocaleString(undefined, { notation: "compact" }));
  chart.bars(all, most, "refused", 0.75);
  chart.bars(onTime, most, "on-time");
  const mostMarked = roundUp(1.3 * Math.max(1, ...timeline.marked));
  chart.line(timeline.marked, mostMarked, "degraded");
  for (const spell of timeline.spells) {
    const until = spell.until_s === null ? Infinity : spell.until_s;
    chart.strip(spell.since_s / plant.step_s, until / plant.step_s, gatewayTone(spell.state));
  }
  chart.label(mostMarked.toLocaleString(), chart.right + 5, chart.top, "left", "degraded");
  chart.cursor(step);
}

/**
 * @param {Plant} plant
 * @param {import("./types.js").Flow} flow
 * @param {import("./types.js").FlowSeries} series
 * @param {number} step
 */
export function drawFlow(plant, flow, { first, steps }, step) {
  const chart = new Chart("flow-chart", plant, first, steps.length);
  for (const state of ["degraded", "refused", "pending", "closed"]) {
    chart.bars(
      steps.map((each) => Number(each.state === state)),
      1,
      state,
      0.16,
    );
  }
  // Delays take the upper band, up to a little over D, and the budget the lower.
  const divide = chart.floor - Math.min(40, chart.floor / 3);
  const deadlines = steps.map((each) => each.deadline_ms);
  const most = Math.max(...deadlines) * 1.12;
  chart.bottom = divide - 6;
  chart.level(0, most, "0 ms");
  chart.level(flow.deadline_ms / 2, most, String(flow.deadline_ms / 2));
  chart.bars(
    steps.map((each) => each.longest_ms),
    most,
    "on-time",
  );
  chart.line(
    steps.map((each) => each.mean_ms),
    most,
    "route",
  );
  chart.line(
    steps.map((each) => each.bound_ms),
    most,
    "bound",
  );
  chart.line(deadlines, most, "refused");
  chart.label(String(flow.deadline_ms), MARGIN - 5, chart.y(flow.deadline_ms, most), "right", "refused");
  chart.label("D", chart.right + 5, chart.y(deadlines[deadlines.length - 1], most), "left", "refused");

  chart.top = divide + 6;
  chart.bottom = chart.floor;
  const budget = Math.max(1, ...steps.map((each) => each.budget));
  const worst = Math.max(1, ...steps.map((each) => each.missed));
  chart.level(0, budget, "0");
  chart.level(flow.budget, budget, String(flow.budget));
  chart.bars(
    steps.map((each) => each.missed),
    worst,
    "refused",
    0.75,
  );
  chart.label(String(worst), chart.right + 5, chart.top, "left", "refused");
  chart.line(
    steps.map((each) => each.budget_left),
    budget,
    "admitted",
  );
  chart.cursor(step);
}
