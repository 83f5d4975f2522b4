// Browses and searches the memories of one assistant, and lists conflicts.

/** @import { Conflict, Memory } from "./api.js" */
import { parseJson, sendRequest } from "./api.js";
import { createBadge, createHtml, createPlaceholder, getElement, getInput } from "./dom.js";
import { formatCount, formatDateTime, formatError } from "./format.js";
import { Panel } from "./panel.js";
import { createContent, describeConflict, loadTrace } from "./trace.js";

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

/**
 * @param {number} count
 * @param {boolean} isFiltered
 */
function createCount(count, isFiltered) {
  const [noun, verb] = count === 1 ? ["memory", " matches"] : ["memories", " match"];
  const text = `${formatCount(count)} ${noun}${isFiltered ? verb : ""}`;
  return createHtml("p", { class: "count muted" }, text);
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
    // The list omits an assistant that has no live memory.
    getElement("assistant-prefix").onkeydown = ({ key }) => {
      const name = getInput("assistant-prefix").value;
      if (key === "Enter" && name) this.#selectAssistant(name);
    };
    getElement("query").onsubmit = (event) => {
      event.preventDefault();
      this.#runQuery();
    };
    getElement("query-mode").onchange = () => this.#runQuery();
    getElement("all-conflicts").onclick = () => this.#showAllConflicts();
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

  /**
   * Shows the assistant and the trace that a URL names, if it names any.
   * @param {URLSearchParams} parameters
   */
  selectTarget(parameters) {
    const assistant = parameters.get("assistant");
    if (!assistant) return;
    this.#selectAssistant(assistant);
    this.#showTrace(parameters.get("id"));
  }

  /** @param {string} name */
  #selectAssistant(name) {
    this.#assistant = name;
    getElement("selected-assistant").textContent = name;
    getElement("query").hidden = false;
    getInput("query-text").value = "";
    this.#runQuery();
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
    return this.#assistants.createItem(
      name === this.#assistant,
      () => this.#selectAssistant(name),
      createHtml("span", { class: "user-text" }, name),
    );
  }

  #runQuery() {
    const [mode, text] = [getInput("query-mode").value, getInput("query-text").value];
    if (text && mode === "id") return this.#showTrace(text);
    this.#showTrace(null);
    if (mode === "conflicts") return this.#showConflicts(this.#assistant);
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
      const nodes = page.memories.map((memory) => this.#createMemory(memory));
      if (!cursor && nodes.length > 0) {
        const { count } = page.next_cursor
          ? await sendRequest("/v1/count", signal, { assistants, filter: combined })
          : { count: nodes.length };
        nodes.unshift(createCount(count, combined !== undefined));
      }
      return { nodes, nextCursor: page.next_cursor };
    });
  }

  #showAllConflicts() {
    this.#assistant = "";
    getElement("selected-assistant").textContent = "conflicts of all assistants";
    getElement("query").hidden = true;
    history.replaceState(null, "", "#memories");
    this.#showTrace(null);
    this.#showAssistants();
    this.#showConflicts(null);
  }

  /** @param {string | null} assistant Null selects all assistants, which needs an admin key. */
  #showConflicts(assistant) {
    this.#results.showQuery(async (signal, cursor) => {
      const query = new URLSearchParams({ limit: String(PAGE_SIZE) });
      if (assistant) query.set("assistant", assistant);
      if (cursor) query.set("cursor", cursor);
      /** @type {{conflicts: Conflict[], next_cursor: string | null}} */
      const page = await sendRequest(`/v1/conflicts?${query}`, signal);
      const nodes = page.conflicts.map((conflict) => this.#createConflict(conflict, !assistant));
      if (nodes.length === 0 && !cursor && !page.next_cursor) {
        return { nodes: [createPlaceholder("No recent write has lost a conflict.")] };
      }
      return { nodes, nextCursor: page.next_cursor };
    });
  }

  /**
   * @param {Conflict} conflict
   * @param {boolean} showsAssistant
   */
  #createConflict(conflict, showsAssistant) {
    const { assistant, id } = conflict;
    return this.#results.createItem(
      assistant === this.#assistant && id === this.#tracedId,
      () => {
        this.#assistant = assistant;
        this.#showTrace(id);
      },
      ...(showsAssistant ? [createHtml("span", { class: "user-text" }, assistant)] : []),
      createHtml("code", { class: "user-text" }, id),
      createHtml("span", {}, `The ${conflict.lost.op} lost ${describeConflict(conflict)}.`),
    );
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
    if (this.#assistant) {
      const target = new URLSearchParams({ assistant: this.#assistant, ...(id && { id }) });
      history.replaceState(null, "", `#memories?${target}`);
    }
    this.#trace.showQuery(async (signal) => ({
      nodes: id === null ? [] : await loadTrace(this.#assistant, id, signal),
    }));
  }
}
