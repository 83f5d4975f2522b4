import { Call, type Request } from "./call.js";
import { addEmbeddings, type Embeddable } from "./embedding.js";
import {
  buildTarget,
  checkHeader,
  checkName,
  encodeBody,
  encodeFields,
  encodeScope,
  type Fields,
  rejectUnknownOptions,
} from "./encoding.js";
import { generateKey, WriteAttempts } from "./idempotency.js";
import { SessionToken } from "./token.js";
import { type Envelope, Transport } from "./transport.js";
import type * as types from "./types.js";

const ASSISTANT_ROUTE = "/v1/assistants/{assistant}";
const MEMORY_ROUTE = `${ASSISTANT_ROUTE}/memories/{id}`;
const PAGE_SIZE = 500;
/** The option through which `createSession` passes the state that sessions share. */
const SHARED_TRANSPORT = Symbol("transport");

type InternalOptions = types.ClientOptions & { [SHARED_TRANSPORT]?: Transport };
type Page<Name extends string, Item> = Record<Name, Item[]> & { nextCursor: string | null };

/**
 * A session: each call sees every write that returned before it started, on any replica.
 *
 * A call goes to the first URL that has not failed. If that replica fails or is silent for
 * `attemptTimeoutMs`, this call and later ones move to the next URL until its `/readyz` succeeds,
 * which is checked every 5 s. Once all URLs have failed, the call backs off for 20 ms to 1 s.
 *
 * Node 18.20 needs `--experimental-global-webcrypto`.
 */
export class Client {
  readonly #transport: Transport;
  readonly #token: SessionToken;
  readonly #durability: types.Durability | undefined;
  readonly #embed: types.Embed | undefined;

  /** Creates a client without contacting a replica. */
  constructor(options: types.ClientOptions = {}) {
    if (typeof options !== "object" || Array.isArray(options)) {
      throw new TypeError("options must be an object, such as { urls, apiKey }");
    }
    const { token, durability, embed, ...settings } = options;
    if (embed !== undefined && typeof embed !== "function") {
      throw new TypeError("embed must be a function from an array of texts to their embeddings");
    }
    this.#embed = embed;
    this.#transport = (options as InternalOptions)[SHARED_TRANSPORT] ?? new Transport(settings);
    this.#token = new SessionToken(token ?? "");
    this.#durability = durability;
  }

  /** The session's state. A client that starts from it sees all writes of this session. */
  get token(): string {
    return this.#token.parts.join(",");
  }

  /** Returns a client that has its own `token`, and shares this one's settings and failover. */
  createSession(token = ""): Client {
    const options = { token, durability: this.#durability, embed: this.#embed };
    return new Client({ ...options, [SHARED_TRANSPORT]: this.#transport } as InternalOptions);
  }

  /** Stores a memory under a generated id. */
  async addMemory(
    assistant: string,
    text: string,
    options: types.Content & types.WriteOptions = {},
  ): Promise<types.Receipt> {
    let fields = { ...omitWriteOptions(options), text };
    if (this.#embed) fields = await this.#addEmbedding(fields, options.signal);
    return this.#sendWrite(buildRequest(assistant, "/memories", fields), options);
  }

  /** Creates or replaces the memory `id`. With `ifMatch`, it only replaces. */
  async putMemory(
    assistant: string,
    id: string,
    text: string,
    options: types.Content & types.Precondition & types.WriteOptions = {},
  ): Promise<types.Receipt> {
    const { ifMatch, ...content } = omitWriteOptions(options);
    if (ifMatch === undefined) {
      return this.#sendOperation(assistant, { ...content, op: "put", id, text }, options);
    }
    const target = buildTarget(`${MEMORY_ROUTE}/put`, { assistant, id });
    let fields = { ...content, text };
    if (this.#embed) fields = await this.#addEmbedding(fields, options.signal);
    const body = encodeBody(encodeFields(fields));
    const headers = { "If-Match": checkHeader("ifMatch", ifMatch) };
    return this.#sendWrite({ target, assistant, body, headers, preconditions: [ifMatch] }, options);
  }

  /** Replaces the given fields of an existing memory. */
  async updateMemory(
    assistant: string,
    id: string,
    options: types.Update & types.WriteOptions,
  ): Promise<types.Receipt> {
    const operation = { ...omitWriteOptions(options), op: "update", id } as const;
    return this.#sendOperation(assistant, operation, options);
  }

  /** Deletes the memory `id`. It also succeeds if the memory is absent. */
  async deleteMemory(
    assistant: string,
    id: string,
    options: types.WriteOptions = {},
  ): Promise<types.Receipt> {
    const operation = { ...omitWriteOptions(options), op: "delete", id } as const;
    return this.#sendOperation(assistant, operation, options);
  }

  /** Applies up to 1,000 `operations` atomically, in order. */
  async writeBatch(
    assistant: string,
    operations: readonly types.BatchOperation[],
    options: types.WriteOptions = {},
  ): Promise<types.Receipt[]> {
    rejectUnknownOptions(omitWriteOptions(options));
    return operations.length === 0 ? [] : this.#sendBatch(assistant, operations, options);
  }

  /** Deletes up to 10,000 matches atomically; repeat it while `hasMore`. `dryRun` only counts. */
  async deleteMatching(
    assistant: string,
    filter: types.JsonInput,
    options: types.DeleteMatchingOptions = {},
  ): Promise<types.Deletion> {
    const request = buildRequest(assistant, "/delete", { ...omitWriteOptions(options), filter });
    if (options.dryRun) return this.#sendRequest(request, options.signal);
    return this.#sendWrite({ ...request, requiresNewTime: true }, options);
  }

  /** Deletes all memories of `assistant` that were written before, in any region. */
  async eraseAssistant(
    assistant: string,
    options: types.WriteOptions = {},
  ): Promise<types.EraseReceipt> {
    const request = buildRequest(assistant, "/erase", { ...omitWriteOptions(options), assistant });
    return this.#sendWrite({ ...request, requiresNewTime: true }, options);
  }

  /** Returns the memory `id`, or `null` if it is absent. */
  async getMemory(
    assistant: string,
    id: string,
    { includeEmbedding, signal, ...unknownOptions }: types.GetOptions = {},
  ): Promise<types.Memory | null> {
    rejectUnknownOptions(unknownOptions);
    const query = { include_embedding: includeEmbedding };
    const target = buildTarget(MEMORY_ROUTE, { assistant, id }, query);
    return this.#sendRequest({ target, assistant, isLookup: true }, signal);
  }

  /** Returns the log entries of the memory `id`, or `null` if it was never written. */
  async traceMemory(
    assistant: string,
    id: string,
    { signal, ...unknownOptions }: types.CallOptions = {},
  ): Promise<types.Trace | null> {
    rejectUnknownOptions(unknownOptions);
    const target = buildTarget(`${MEMORY_ROUTE}/trace`, { assistant, id });
    return this.#sendRequest({ target, assistant, isLookup: true }, signal);
  }

  /** Finds the `k` matches of `filter` that rank best. A string as `query` is its `text`. */
  async searchMemories(
    scope: types.Scope,
    query: string | types.SearchOptions,
    options: types.SearchOptions = {},
  ): Promise<types.SearchResponse> {
    const queryOptions = typeof query === "string" ? { text: query } : query;
    let { signal, ...fields } = { ...options, ...queryOptions };
    if (this.#embed && fields.text !== undefined && fields.embedding === undefined) {
      fields = { ...(await this.#addEmbedding(fields, signal)), text: undefined };
      if (!fields.embedding) throw new TypeError("text must be a string that is not blank");
    }
    return this.#sendRequest(buildScanRequest(scope, "/search", fields), signal);
  }

  /** Returns the exact number of matches of `filter`. */
  async countMemories(
    scope: types.Scope,
    { signal, ...fields }: types.FilterOptions = {},
  ): Promise<number> {
    const request = buildScanRequest(scope, "/count", fields);
    return (await this.#sendRequest<{ count: number }>(request, signal)).count;
  }

  /** Iterates over the matches of `filter`: all, or the first `limit`. */
  async *listMemories(
    scope: types.Scope,
    { signal, limit = Infinity, pageSize = PAGE_SIZE, ...fields }: types.ListOptions = {},
  ): AsyncGenerator<types.Memory, void> {
    if (typeof limit !== "number" || !(limit >= 0))
      throw new TypeError(`limit is ${limit}, but must be a non-negative number`);
    let cursor: string | undefined;
    for (let remainingCount = limit; remainingCount > 0;) {
      const pageFields = { ...fields, limit: Math.min(pageSize, remainingCount), cursor };
      const request = buildScanRequest(scope, "/list", pageFields);
      const page = await this.#sendRequest<Page<"memories", types.Memory>>(request, signal);
      yield* iterateUntilAborted(page.memories, signal);
      if (!page.nextCursor) return;
      remainingCount -= page.memories.length;
      cursor = page.nextCursor;
    }
  }

  /** Iterates over the assistants that start with `prefix` and have a live memory. */
  async *listAssistants(
    prefix = "",
    options: types.PageOptions = {},
  ): AsyncGenerator<string, void> {
    if (prefix !== "") checkName("prefix", prefix);
    yield* this.#iterateItems<"assistants", string>("assistants", "prefix", prefix, options);
  }

  /** Iterates over the recent writes that lost to concurrent ones, by default of all assistants. */
  async *listConflicts(
    assistant?: string,
    options: types.PageOptions = {},
  ): AsyncGenerator<types.Conflict, void> {
    const name = assistant === undefined ? "" : checkName("assistant", assistant);
    yield* this.#iterateItems<"conflicts", types.Conflict>("conflicts", "assistant", name, options);
  }

  /** Returns a key for the session's next write, which is ordered as if it were made now. */
  async createIdempotencyKey({
    signal,
    ...unknownOptions
  }: types.CallOptions = {}): Promise<string> {
    rejectUnknownOptions(unknownOptions);
    return generateKey(await new Call(this.#transport, this.#token, signal).fetchKeyTime());
  }

  async *#iterateItems<Name extends string, Item>(
    name: Name,
    parameter: string,
    assistant: string,
    { signal, pageSize = PAGE_SIZE, ...unknownOptions }: types.PageOptions,
  ): AsyncGenerator<Item, void> {
    rejectUnknownOptions(unknownOptions);
    for (let cursor: string | null = ""; cursor !== null;) {
      const target = buildTarget(
        `/v1/${name}`,
        {},
        { [parameter]: assistant, limit: pageSize, cursor },
      );
      const page: Page<Name, Item> = await this.#sendRequest({ target, assistant }, signal);
      yield* iterateUntilAborted(page[name], signal);
      cursor = page.nextCursor;
    }
  }

  async #addEmbedding<T extends Embeddable>(
    fields: T,
    signal: AbortSignal | undefined,
  ): Promise<T> {
    return (await addEmbeddings([fields], this.#embed, signal))[0] as T;
  }

  /** Sends a batch of one, because a proxy may repeat a PUT or DELETE and hide its commit. */
  async #sendOperation(
    assistant: string,
    operation: types.BatchOperation,
    options: types.WriteOptions,
  ): Promise<types.Receipt> {
    return (await this.#sendBatch(assistant, [operation], options))[0] as types.Receipt;
  }

  async #sendBatch(
    assistant: string,
    operations: readonly types.BatchOperation[],
    options: types.WriteOptions,
  ): Promise<types.Receipt[]> {
    if (this.#embed) operations = await addEmbeddings(operations, this.#embed, options.signal);
    const request = buildRequest(assistant, "/batch", { operations: operations.map(encodeFields) });
    request.putIds = operations.flatMap((each) => (each.op === "put" ? [each.id] : []));
    request.preconditions = operations.map((each) => (each.op === "update" ? each.ifMatch : "*"));
    return (await this.#sendWrite<{ receipts: types.Receipt[] }>(request, options)).receipts;
  }

  #sendWrite<T>(request: Request, options: types.WriteOptions): Promise<T> {
    const { idempotencyKey: key, durability = this.#durability, signal } = options;
    const write = new WriteAttempts(key === undefined ? key : checkHeader("idempotencyKey", key));
    const headers = { ...request.headers };
    if (durability) headers["Recall-Durability"] = checkHeader("durability", durability);
    return this.#sendRequest({ ...request, headers, write }, signal);
  }

  async #sendRequest<T>(request: Request, signal: AbortSignal | undefined): Promise<T> {
    const call = new Call(this.#transport, this.#token, signal);
    const { token, error, ...result }: Envelope = await call.sendRequest(request);
    if (error) return null as T;
    const { receipts, memories, conflicts } = result as Record<string, object[] | undefined>;
    for (const each of [result, ...(receipts ?? memories ?? conflicts ?? [])]) {
      Object.defineProperty(each, "requestId", { value: call.requestId });
    }
    return result as T;
  }
}

function* iterateUntilAborted<T>(items: T[], signal: AbortSignal | undefined): Generator<T, void> {
  for (const item of items) {
    signal?.throwIfAborted();
    yield item;
  }
}

function omitWriteOptions<T extends types.WriteOptions>(options: T) {
  const { signal, idempotencyKey, durability, ...fields } = options;
  return fields;
}

function buildRequest(assistant: string, path: string, fields: Fields): Request {
  const target = buildTarget(ASSISTANT_ROUTE + path, { assistant });
  return { target, assistant, body: encodeBody(encodeFields(fields)) };
}

function buildScanRequest(scope: types.Scope, path: string, fields: Fields): Request {
  if (typeof scope === "string") return buildRequest(scope, path, fields);
  const body = encodeBody({ ...encodeFields(fields), ...encodeScope(scope) });
  const assistant = "prefix" in scope ? scope.prefix : (scope[0] ?? "");
  return { target: `/v1${path}`, assistant, body, acceptsBodyToken: true };
}
