// Browses and searches the memories of one assistant.

/** @import { Memory } from "./api.js" */
import { parseJson, sendRequest } from "./api.js";
import { createBadge, createHtml, createPlaceholder, getElement, getInput } from "./dom.js";
import { formatCount, formatDateTime, formatError } from "./format.js";
import { Panel } from "./panel.js";
import { createContent, loadTrace } from "./trace.js";

const PAGE_SIZE = 50;

/**
 * @param {string} text
 * @returns {object | undefined}
 */
function parseFilter(text) {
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
  /** @type {string | null} */
  #tracedId = null;

  constructor() {
    getElement("assistant-prefix").oninput = () => this.#showAssistants();
    getElement("query").onsubmit = (event) => {
      event.preventDefault();
      this.#runQuery();
    };
    this.#showAssistants();
    this.#showTrace(null);
  }

  /**
   * A hidden browser sends no request and holds no memory.
   * @param {boolean} isVisible
   */
  setVisible(isVisible) {
    for (const panel of [this.#assistants, this.#results, this.#trace]) panel.setVisible(isVisible);
  }

  #showAssistants() {
    const prefix = getInput("assistant-prefix").value;
    this.#assistants.showQuery(async (signal, cursor = "") => {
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
    return this.#assistants.createItem(
      name === this.#assistant,
      selectAssistant,
      createHtml("span", { class: "user-text" }, name),
    );
  }

  #runQuery() {
    const [mode, text] = [getInput("query-mode").value, getInput("query-text").value];
    if (text && mode === "id") return this.#showTrace(text);
    this.#showTrace(null);
    const assistants = [this.#assistant];
    const filterText = getInput("query-filter").value.trim();
    this.#results.showQuery(async (signal, cursor) => {
      const filter = parseFilter(filterText);
      if (text.trim() && mode === "keywords") {
        return this.#searchMemories({ assistants, keywords: text, filter, k: PAGE_SIZE }, signal);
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
    /** @type {{results: Memory[]}} */
    const { results } = await sendRequest("/v1/search", signal, request);
    const nodes = results.map((memory) => this.#createMemory(memory));
    if (nodes.length === PAGE_SIZE) {
      nodes.push(createPlaceholder(`Only the top ${formatCount(PAGE_SIZE)} matches are shown.`));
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
      memory.id === this.#tracedId,
      () => this.#showTrace(memory.id),
      ...createContent(memory),
      heading,
    );
  }

  /** @param {string | null} id */
  #showTrace(id) {
    this.#tracedId = id;
    this.#trace.showQuery(async (signal) => ({
      nodes: id === null ? [] : await loadTrace(this.#assistant, id, signal),
    }));
  }
}
