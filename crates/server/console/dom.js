// Builds DOM nodes. A string child always becomes a text node, never markup.

/** @typedef {Node | string} Child */
/** @typedef {Record<string, string | number>} Attributes */
/** @typedef {"ok" | "warning" | "critical" | "neutral"} Severity */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/** @type {(tag: keyof HTMLElementTagNameMap, attributes?: Attributes, ...children: Child[]) => HTMLElement} */
export function createHtml(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

/** @type {(tag: keyof SVGElementTagNameMap, attributes?: Attributes, ...children: Child[]) => SVGElement} */
export function createSvg(tag, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return populateElement(element, attributes, children);
}

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * Leaves equal content in place, so that a selection survives and a screen reader stays silent.
 * @param {Element} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, ...children) {
  const isEqual =
    parent.childNodes.length === children.length &&
    children.every((child, index) => child.isEqualNode(parent.childNodes[index]));
  if (!isEqual) parent.replaceChildren(...children);
}

/**
 * @param {Severity} severity
 * @param {string} text
 */
export function createBadge(severity, text) {
  return createHtml("span", { class: `badge ${severity}` }, text);
}

/**
 * Returns one pair of a description list.
 * @param {string} name
 * @param {Child[]} value
 */
export function createField(name, ...value) {
  return createHtml("div", {}, createHtml("dt", {}, name), createHtml("dd", {}, ...value));
}

/** @param {string} text */
export function createPlaceholder(text) {
  return createHtml("p", { class: "placeholder" }, text);
}

/**
 * @param {string[]} headings
 * @param {Child[][]} rows
 */
export function createTable(headings, rows) {
  const header = headings.map((text) => createHtml("th", { scope: "col" }, text));
  /** @param {Child[]} cells */
  const createRow = (cells) =>
    createHtml("tr", {}, ...cells.map((cell) => createHtml("td", {}, cell)));
  const head = createHtml("thead", {}, createHtml("tr", {}, ...header));
  return createHtml("table", {}, head, createHtml("tbody", {}, ...rows.map(createRow)));
}
