// A part of the page that shows the current result of one query.

import { createHtml, createPlaceholder, getElement, updateChildren } from "./dom.js";
import { formatError } from "./format.js";

/** @typedef {{nodes: Node[], nextCursor?: string | null}} Page */
/** @typedef {(signal: AbortSignal, cursor?: string) => Promise<Page>} PageLoader */

const LOAD_TIMEOUT_MS = 60_000;
const REFRESH_INTERVAL_MS = 2000;
/** A refresh that takes this much longer than the previous one removes the previous result. */
const STALE_REFRESH_MS = 3000;

/** Repeats its latest query while it is visible, so that it keeps no replaced or erased text. */
export class Panel {
  #controller = new AbortController();
  /** @type {PageLoader | null} */
  #loadPage = null;
  #pageCount = 1;
  #isVisible = false;

  /**
   * @param {string} id
   * @param {string} emptyText
   */
  constructor(id, emptyText) {
    this.element = getElement(id);
    this.emptyText = emptyText;
  }

  /** @param {PageLoader} loadPage */
  showQuery(loadPage) {
    this.#loadPage = loadPage;
    this.#pageCount = 1;
    this.setVisible(this.#isVisible);
  }

  /** @param {boolean} isVisible */
  setVisible(isVisible) {
    this.#isVisible = isVisible;
    if (this.#loadPage) this.element.replaceChildren();
    this.#pollQuery();
  }

  /**
   * @param {boolean} isSelected
   * @param {() => void} handleSelection
   * @param {Node[]} children
   */
  createItem(isSelected, handleSelection, ...children) {
    const item = createHtml("button", { type: "button", class: "item" }, ...children);
    item.ariaCurrent = String(isSelected);
    item.onclick = () => {
      for (const sibling of this.element.querySelectorAll(".item")) {
        sibling.ariaCurrent = String(sibling === item);
      }
      handleSelection();
    };
    return item;
  }

  /** Cancels the previous loop, and refreshes the content until the next call. */
  async #pollQuery() {
    this.#controller.abort();
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    let previousDuration = 0;
    while (this.#loadPage && this.#isVisible && !signal.aborted) {
      const staleTimer = setTimeout(() => {
        if (!signal.aborted) updateChildren(this.element, createPlaceholder("Loading…"));
      }, previousDuration + STALE_REFRESH_MS);
      const startTime = performance.now();
      const loadSignal = AbortSignal.any([signal, AbortSignal.timeout(LOAD_TIMEOUT_MS)]);
      const nodes = await this.#loadPages(this.#loadPage, loadSignal).catch((error) => [
        createHtml("p", { class: "error", role: "alert" }, formatError(error)),
      ]);
      clearTimeout(staleTimer);
      previousDuration = performance.now() - startTime;
      if (!signal.aborted) updateChildren(this.element, ...nodes);
      await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
    }
  }

  /**
   * @param {PageLoader} loadPage
   * @param {AbortSignal} signal
   */
  async #loadPages(loadPage, signal) {
    let { nodes, nextCursor } = await loadPage(signal);
    for (let pageIndex = 1; nextCursor && pageIndex < this.#pageCount; pageIndex++) {
      const page = await loadPage(signal, nextCursor);
      [nodes, nextCursor] = [[...nodes, ...page.nodes], page.nextCursor];
    }
    if (!nextCursor) return nodes.length > 0 ? nodes : [createPlaceholder(this.emptyText)];
    const button = createHtml("button", { type: "button", class: "more" }, "Load more");
    button.onclick = () => {
      this.#pageCount++;
      this.#pollQuery();
    };
    return [...nodes, button];
  }
}
