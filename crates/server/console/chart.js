// A line chart of recent samples, shaded during partitions and heals.

/** @import { Sample } from "./overview.js" */
import { createHtml, createSvg } from "./dom.js";
import { formatTime } from "./format.js";

/** @typedef {{label: string, className: string, getValue: (sample: Sample) => number | null}} Series */

const HEIGHT = 132;
const MARGIN = { top: 8, right: 2, bottom: 20, left: 48 };
const MIN_TIME_SPAN_MS = 30_000;

/**
 * Returns the least round number that is at least `value` and has a round half.
 * @param {number} value
 */
function computeAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return 2 * magnitude * Math.ceil(value / (2 * magnitude));
}

export class Chart {
  /** @type {Sample[]} */
  #samples = [];
  /** @type {number | null} */
  #pointerX = null;

  /**
   * @param {HTMLElement} container
   * @param {{formatValue: (value: number | null) => string, minimumRange: number}} axis
   * @param {Series[]} series
   */
  constructor(container, axis, series) {
    this.container = container;
    this.axis = axis;
    this.series = series;
    container.onpointermove = (event) =>
      this.#movePointer(event.clientX - container.getBoundingClientRect().left);
    container.onpointerleave = () => this.#movePointer(null);
    new ResizeObserver(() => requestAnimationFrame(() => this.drawSamples(this.#samples))).observe(
      container,
    );
  }

  /** @param {number | null} x */
  #movePointer(x) {
    this.#pointerX = x;
    this.drawSamples(this.#samples);
  }

  /** @param {Sample[]} samples */
  drawSamples(samples) {
    this.#samples = samples;
    const [width, latest] = [this.container.clientWidth, samples.at(-1)];
    if (!latest || width === 0) return;
    const [right, bottom] = [width - MARGIN.right, HEIGHT - MARGIN.bottom];
    const timeSpan = Math.max(latest.time - samples[0].time, MIN_TIME_SPAN_MS);
    const values = this.series.flatMap(({ getValue }) =>
      samples.map((sample) => getValue(sample) ?? 0),
    );
    const maximum = computeAxisMaximum(Math.max(this.axis.minimumRange, ...values));
    /** @param {Sample} sample */
    const toX = ({ time }) => right - ((latest.time - time) / timeSpan) * (right - MARGIN.left);
    /** @param {number} value */
    const toY = (value) => bottom - (value / maximum) * (bottom - MARGIN.top);

    const plot = createSvg("svg", { class: "chart", height: HEIGHT, "aria-hidden": "true" });
    for (const [index, sample] of samples.entries()) {
      if (sample.phase === "connected") continue;
      const x = toX(samples[index - 1] ?? sample);
      const size = { width: toX(sample) - x, height: bottom - MARGIN.top };
      plot.append(createSvg("rect", { class: sample.phase, x, y: MARGIN.top, ...size }));
    }
    for (const value of [0, maximum / 2, maximum]) {
      const label = value === 0 ? "0" : this.axis.formatValue(value);
      plot.append(
        createSvg("path", { class: "grid", d: `M${MARGIN.left} ${toY(value)}H${right}` }),
        createSvg("text", { x: MARGIN.left - 6, y: toY(value) + 4, "text-anchor": "end" }, label),
      );
    }
    for (const { className, getValue } of this.series.toReversed()) {
      const commands = samples.map(getValue).map((value, index, all) => {
        const command = (all[index - 1] ?? null) === null ? "M" : "L";
        return value === null ? "" : `${command}${toX(samples[index])} ${toY(value)}h0`;
      });
      plot.append(createSvg("path", { class: `series ${className}`, d: commands.join("") }));
    }

    const selected = samples.find((sample) => toX(sample) >= (this.#pointerX ?? right)) ?? latest;
    if (selected !== latest) {
      plot.append(
        createSvg("path", { class: "cursor", d: `M${toX(selected)} ${MARGIN.top}V${bottom}` }),
      );
    }
    plot.append(
      createSvg(
        "text",
        { x: MARGIN.left, y: HEIGHT - 3 },
        selected === latest ? formatTime(latest.time - timeSpan) : "",
      ),
      createSvg(
        "text",
        { x: toX(selected), y: HEIGHT - 3, "text-anchor": "end" },
        formatTime(selected.time),
      ),
    );
    this.container.replaceChildren(plot, this.#createLegend(selected));
  }

  /** @param {Sample} sample */
  #createLegend(sample) {
    const items = this.series.map(({ label, className, getValue }) =>
      createHtml(
        "li",
        { class: className },
        label,
        createHtml("b", {}, this.axis.formatValue(getValue(sample))),
      ),
    );
    return createHtml("ul", { class: "legend" }, ...items);
  }
}
