// Browses and searches the memories of one assistant.

/** @import { Memory } from "./api.js" */
import { parseJson, sendRequest } from "./api.js";
import { createBadge, createHtml, createPlaceholder, getElement, getInput } from "./dom.js";
import { formatCount, formatDateTime, formatError } from "./format.js";
import { createContent, loadTrace } from "./trace.js";

/** @typedef {{nodes: Node[], nextCursor?: string | null}} Page */
/** @typedef {(signal: AbortSignal, cursor?: string) => Promise<Page>} PageLoader */

const PAGE_SIZE = 50;
const LOAD_TIMEOUT_MS = 60_000;

/** Shows the pages of its latest query. A new query cancels the previous one. */
class Panel {
  #controller = new AbortController();

  /**
   * @param {string} id
   * @param {string} emptyText
   */
  constructor(id, emptyText) {
    this.element = getElement(id);
    this.emptyText = emptyText;
  }

  /**
   * Replaces the content, or appends to it if there is a `cursor`.
   * @param {PageLoader} loadPage
   * @param {string} [cursor]
   */
  async showPage(loadPage, cursor) {
    this.#controller.abort();
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    this.element.inert = true;
    if (!cursor) this.element.replaceChildren();
    const loadSignal = AbortSignal.any([signal, AbortSignal.timeout(LOAD_TIMEOUT_MS)]);
    /** @type {Page} */
    const { nodes, nextCursor } = await loadPage(loadSignal, cursor).catch((error) => ({
      nodes: [createHtml("p", { class: "error", role: "alert" }, formatError(error))],
      nextCursor: cursor,
    }));
    if (signal.aborted) return;
    this.element.inert = false;
    this.element.append(...nodes);
    if (nextCursor) {
      const button = createHtml("button", { type: "button", class: "more" }, "Load more");
      button.onclick = () => this.showPage(loadPage, nextCursor).then(() => button.remove());
      this.element.append(button);
    }
    if (!this.element.hasChildNodes()) this.element.append(createPlaceholder(this.emptyText));
  }

  /**
   * @param {() => void} handleSelection
   * @param {Node[]} children
   */
  createItem(handleSelection, ...children) {
    const item = createHtml("button", { type: "button", class: "item" }, ...children);
    item.onclick = () => {
      for (const sibling of this.element.children) sibling.ariaCurrent = String(sibling === item);
      handleSelection();
    };
    return item;
  }
}

/** @returns {object | undefined} */
function readFilter() {
  const text = getInput("query-filter").value.trim();
  try {
    return text ? parseJson(text) : undefined;
  } catch (error) {
    throw new Error(`The filter is not valid JSON: ${formatError(error)}`);
  }
}

export class MemoryBrowser {
  #assistants = new Panel("assistants", "No assistant matches.");
  #results = new Panel("results", "No memory matches.");
  #trace = new Panel("trace", "Select a memory.");
  #assistant = "";

  constructor() {
    getElement("assistant-prefix").oninput = () => this.showAssistants();
    getElement("query").onsubmit = (event) => {
      event.preventDefault();
      this.#runQuery();
    };
    this.#showTrace(null);
  }

  showAssistants() {
    const prefix = getInput("assistant-prefix").value;
    this.#assistants.showPage(async (signal, cursor = "") => {
      const query = new URLSearchParams({ prefix, cursor, limit: String(PAGE_SIZE) });
      /** @type {{assistants: string[], next_cursor: string | null}} */
      const page = await sendRequest(`/v1/assistants?${query}`, signal);
      return {
        nodes: page.assistants.map((name) => this.#createAssistant(name)),
        nextCursor: page.next_cursor,
      };
    });
  }

  /** @param {string} name */
  #createAssistant(name) {
    const selectAssistant = () => {
      this.#assistant = name;
      getElement("selected-assistant").textContent = name;
      getElement("query").hidden = false;
      getInput("query-text").value = "";
      this.#runQuery();
    };
    const item = this.#assistants.createItem(
      selectAssistant,
      createHtml("span", { class: "user-text" }, name),
    );
    item.ariaCurrent = String(name === this.#assistant);
    return item;
  }

  #runQuery() {
    const [mode, text] = [getInput("query-mode").value, getInput("query-text").value];
    if (text && mode === "id") return this.#showTrace(text);
    this.#showTrace(null);
    const assistants = [this.#assistant];
    /** @type {object | undefined} */
    let filter;
    this.#results.showPage(async (signal, cursor) => {
      if (!cursor) filter = readFilter();
      if (text && mode === "similar") {
        return this.#searchMemories({ assistants, text, filter, k: PAGE_SIZE }, signal);
      }
      const conditions = filter === undefined ? [] : [filter];
      if (text) conditions.push({ $text: { $icontains: text } });
      const combined = conditions.length > 1 ? { $and: conditions } : conditions[0];
      const request = { assistants, filter: combined, order: "newest", limit: PAGE_SIZE, cursor };
      /** @type {{memories: Memory[], next_cursor: string | null}} */
      const page = await sendRequest("/v1/list", signal, request);
      return {
        nodes: page.memories.map((memory) => this.#createMemory(memory)),
        nextCursor: page.next_cursor,
      };
    });
  }

  /**
   * @param {object} request
   * @param {AbortSignal} signal
   */
  async #searchMemories(request, signal) {
    /** @type {{results: Memory[], skipped_count: number}} */
    const { results, skipped_count } = await sendRequest("/v1/search", signal, request);
    const nodes = results.map((memory) => this.#createMemory(memory));
    if (skipped_count > 0) {
      nodes.push(
        createPlaceholder(
          `Not compared, because they have client embeddings: ${formatCount(skipped_count)}`,
        ),
      );
    }
    return { nodes };
  }

  /** @param {Memory} memory */
  #createMemory(memory) {
    const heading = createHtml(
      "span",
      { class: "heading" },
      createHtml("code", { class: "user-text" }, memory.id),
    );
    if (memory.score !== undefined)
      heading.append(createBadge("neutral", `score ${memory.score.toFixed(3)}`));
    heading.append(createHtml("time", {}, formatDateTime(memory.updated_at)));
    return this.#results.createItem(
      () => this.#showTrace(memory.id),
      ...createContent(memory),
      heading,
    );
  }

  /** @param {string | null} id */
  #showTrace(id) {
    this.#trace.showPage(async (signal) => ({
      nodes: id === null ? [] : await loadTrace(this.#assistant, id, signal),
    }));
  }
}
