// Draws the regions on a ring, with one line for all links between two regions.

/** @import { Cluster, Member } from "./api.js" */
import { createSvg } from "./dom.js";
import { formatCompactCount } from "./format.js";
import { getLink, getMemberState, groupByRegion, STATE_STYLES } from "./health.js";

/** @typedef {{name: string, members: Member[], x: number, y: number}} Region Centered at x, y. */

const REGION_WIDTH = 168;
const HEADER_HEIGHT = 32;
const ROW_HEIGHT = 22;
const LABEL_WIDTH = 124;
/** With more regions, the labels of the lines would overlap. */
const MAX_LABELLED_REGION_COUNT = 4;

/** @param {Member[]} members */
function computeRegionHeight(members) {
  return HEADER_HEIGHT + ROW_HEIGHT * members.length + 6;
}

/** @param {Cluster} cluster */
export function createTopology(cluster) {
  const groups = groupByRegion(cluster);
  const height = Math.max(...groups.map(([, members]) => computeRegionHeight(members)));
  // Adjacent points of this circle are 1 apart, and are then scaled to leave room for a label.
  const radius = 0.5 / Math.sin(Math.PI / Math.max(groups.length, 2));
  const regions = groups.map(([name, members], index) => {
    const angle = (Math.PI * (2 * index - 1)) / groups.length;
    const x = radius * Math.sin(angle) * (REGION_WIDTH + LABEL_WIDTH + 48);
    return { name, members, x, y: -radius * Math.cos(angle) * (1.2 * height + 96) };
  });
  const lines = regions.flatMap((first, index) =>
    regions.slice(index + 1).map((second, offset) => {
      // The diagonals of four regions cross at their midpoints.
      const labelFraction = regions.length === 4 && offset === 1 ? 0.36 + 0.28 * index : 0.5;
      return createLine(
        first,
        second,
        regions.length <= MAX_LABELLED_REGION_COUNT ? labelFraction : null,
      );
    }),
  );
  const halfWidth = Math.max(...regions.map(({ x }) => x + REGION_WIDTH / 2 + 2), 256);
  const top = Math.min(...regions.map(({ y }) => y)) - height / 2 - 2;
  const bottom = Math.max(...regions.map(({ y }) => y)) + height / 2 + 2;
  const viewBox = [-halfWidth, top, 2 * halfWidth, bottom - top].join(" ");
  return createSvg(
    "svg",
    { viewBox },
    ...lines,
    ...regions.map((region) => createRegion(cluster, region)),
  );
}

/**
 * @param {Region} first
 * @param {Region} second
 * @param {number | null} labelFraction The label's position along the line, or null for no label.
 */
function createLine(first, second, labelFraction) {
  const links = first.members.flatMap((source) =>
    second.members.flatMap((target) => [getLink(source, target), getLink(target, source)]),
  );
  const upCount = links.filter((link) => link.state === "up").length / 2;
  const downCount = links.filter((link) => link.state === "down").length / 2;
  const lag = `lag ${formatCompactCount(Math.max(...links.map((link) => link.lag ?? 0)))}`;
  let [severity, label] = ["neutral", "unknown"];
  if (upCount > 0) {
    [severity, label] = [
      downCount > 0 ? "warning" : "ok",
      `${upCount}/${links.length / 2} up · ${lag}`,
    ];
  } else if (downCount > 0) {
    [severity, label] = ["critical", `down · ${lag}`];
  }
  const path = createSvg("path", { d: `M${first.x} ${first.y}L${second.x} ${second.y}` });
  const line = createSvg("g", { class: `line ${severity}` }, path);
  if (labelFraction !== null) {
    const x = first.x + labelFraction * (second.x - first.x);
    const y = first.y + labelFraction * (second.y - first.y);
    line.append(
      createSvg("rect", {
        x: x - LABEL_WIDTH / 2,
        y: y - 11,
        width: LABEL_WIDTH,
        height: 22,
        rx: 11,
      }),
      createSvg("text", { x, y: y + 4, "text-anchor": "middle" }, label),
    );
  }
  return line;
}

/**
 * @param {Cluster} cluster
 * @param {Region} region
 */
function createRegion(cluster, { name, members, x, y }) {
  const states = members.map((member) => getMemberState(cluster, member));
  const readyCount = states.filter((state) => state === "ready").length;
  const severity = readyCount === members.length ? "ok" : readyCount > 0 ? "warning" : "critical";
  const rightAligned = { x: REGION_WIDTH - 12, "text-anchor": "end", class: "detail" };
  const rows = members.map(({ name, report }, index) => {
    const style = STATE_STYLES[states[index]];
    const detail =
      report?.state === "ready"
        ? `lag ${formatCompactCount(report.lag)}`
        : style.label.toLowerCase();
    return createSvg(
      "g",
      { class: style.severity, transform: `translate(0 ${HEADER_HEIGHT + ROW_HEIGHT * index})` },
      createSvg("circle", { cx: 17, cy: 10, r: 4.5 }),
      createSvg("text", { x: 29, y: 14.5 }, truncateName(name, 10), createSvg("title", {}, name)),
      createSvg("text", { ...rightAligned, y: 14.5 }, detail),
    );
  });
  const height = computeRegionHeight(members);
  return createSvg(
    "g",
    {
      class: `region ${severity}`,
      transform: `translate(${x - REGION_WIDTH / 2} ${y - height / 2})`,
    },
    createSvg("rect", { width: REGION_WIDTH, height, rx: 10 }),
    createSvg("text", { x: 12, y: 22, class: "name" }, truncateName(name, 14)),
    createSvg("text", { ...rightAligned, y: 22 }, `${readyCount}/${members.length}`),
    ...rows,
  );
}

/**
 * Keeps the end, where numbered names differ.
 * @param {string} name
 * @param {number} maxLength
 */
function truncateName(name, maxLength) {
  return name.length <= maxLength ? name : `…${name.slice(1 - maxLength)}`;
}
