/** The arguments and results of `Client`. The OpenAPI document describes the fields. */

type Optional<T> = { [Key in keyof T]?: T[Key] | undefined };

/** An integer beyond `Number.MAX_SAFE_INTEGER` is a `bigint`. */
export type JsonValue = string | number | bigint | boolean | null | JsonValue[] | JsonObject;
export type JsonObject = { [key: string]: JsonValue };
/** Metadata or a filter. A `Date` is sent as an RFC 3339 string. */
export type JsonInput = Readonly<Record<string, unknown>>;
/** The values, or the base64 of their little-endian f32 encoding. */
export type Embedding = readonly number[] | Float32Array | Float64Array | string;
/** One assistant, up to 100 named ones, or those with a prefix. The empty prefix selects all. */
export type Scope = string | readonly string[] | { prefix: string };
/** Where a write's second copy must be: on any other replica, or in another region. */
export type Durability = "replica" | "region";
export type Fetch = (url: string, init: RequestInit) => Promise<Response>;

/** Returns one embedding for each of `texts`. */
export type Embed = (
  texts: string[],
  options: CallOptions,
) => readonly Embedding[] | PromiseLike<readonly Embedding[]>;

export type ClientOptions = Optional<{
  /** URLs of replicas or load balancers, nearest first. The default is `RECALLSTORE_URL`. */
  urls: string | readonly string[];
  /** The default is `RECALLSTORE_API_KEY`. */
  apiKey: string;
  /** The token of a session to continue. */
  token: string;
  durability: Durability;
  /** The time for one call or page with all of its attempts. The default is 10,000. */
  timeoutMs: number;
  /**
   * The time after which a call leaves a silent replica. It doubles each time within a call, and is
   * at least 5 s for a write with an ETag. The default is `timeoutMs / 4`.
   */
  attemptTimeoutMs: number;
  /** The number of calls in flight. Others first wait for up to `timeoutMs`. The default is 32. */
  maxConcurrency: number;
  /** Replaces the global `fetch`. It must not repeat requests. */
  fetch: Fetch;
  /** It is applied to the `text` of each write and search that has no `embedding`. */
  embed: Embed;
}>;

export type CallOptions = Optional<{ signal: AbortSignal }>;
export type WriteOptions = CallOptions &
  Optional<{ idempotencyKey: string; durability: Durability }>;
export type FilterOptions = CallOptions & Optional<{ filter: JsonInput }>;
/** The default `pageSize` is 500. */
export type PageOptions = CallOptions & Optional<{ pageSize: number }>;
export type GetOptions = CallOptions & Optional<{ includeEmbedding: boolean }>;
export type DeleteMatchingOptions = WriteOptions & Optional<{ dryRun: boolean }>;

export type Content = Optional<{
  metadata: JsonInput;
  /** Without it and `embed`, the replica hashes the text's words. `null` stores no embedding. */
  embedding: Embedding | null;
  createdAt: Date | string;
  updatedAt: Date | string;
  /** From this time on, reads omit the memory. In an update, `null` clears it. */
  expiresAt: Date | string | null;
}>;

/** `ifMatch` is an ETag, or `*` for any existing version. */
export type Precondition = Optional<{ ifMatch: string }>;

export type Update = Content &
  Precondition &
  Optional<{
    text: string;
    /** Sets these top-level keys of the metadata, and removes those that are `null`. */
    metadataPatch: JsonInput;
  }>;

export type BatchOperation =
  | ({ op: "add"; text: string } & Content)
  | ({ op: "put"; id: string; text: string } & Content)
  | ({ op: "update"; id: string } & Update)
  | { op: "delete"; id: string };

export type SearchOptions = FilterOptions &
  GetOptions &
  Optional<{
    /** Ranks by the cosine similarity of the embeddings of `embed`, or of the built-in ones. */
    text: string;
    /** Ranks by the cosine similarity of the client's embeddings. */
    embedding: Embedding;
    /** Ranks by BM25. With `text` or `embedding`, the search is hybrid. */
    keywords: string;
    /** The weight of the cosine similarity in a hybrid search. The default is 0.3. */
    vectorWeight: number;
    /** The number of results. The default is 10. */
    k: number;
    minScore: number;
  }>;

export type ListOptions = FilterOptions &
  GetOptions &
  PageOptions &
  Optional<{ order: "id" | "newest"; limit: number }>;

export interface Result {
  /** Names the call in the replicas' logs. It is not enumerable. Search results lack their own. */
  readonly requestId?: string;
}

export interface EntryId {
  origin: string;
  sequence: number;
}

export interface Memory extends EntryId, Result {
  assistant: string;
  id: string;
  text: string;
  metadata: JsonObject;
  /** RFC 3339. It is a string because a `Date` would drop the microseconds. */
  createdAt: string;
  updatedAt: string;
  expiresAt?: string;
  vectorId: string;
  etag: string;
  /** Present only with `includeEmbedding`. */
  embedding?: Float32Array | null;
}

export interface ScoredMemory extends Memory {
  /** The cosine similarity, the keyword score, or in a hybrid search their weighted sum. */
  score: number;
  vectorScore?: number;
  keywordScore?: number;
  bm25Score?: number;
}

export interface SearchResponse extends Result {
  /** Best first. */
  results: ScoredMemory[];
  /** The number of memories whose kind of embedding is not comparable with the query. */
  skippedCount: number;
  replica: string;
  /** The results omit the memories that had expired at this time. */
  readAt: string;
  shardReadAt?: Record<string, string>;
  /** It is empty if several shards answered. */
  watermark: Record<string, number>;
  shardWatermarks?: Record<string, Record<string, number>>;
  unreachedReplicas?: string[];
}

export interface Receipt extends EntryId, Result {
  id: string;
  etag: string;
  /** Whether an earlier attempt made the write. */
  replayed?: boolean;
  /** Whether the write arrived after a later one, and had no effect, wholly or in one field. */
  superseded?: boolean;
}

export interface EraseReceipt extends EntryId, Result {
  erasedCount: number;
  replayed?: boolean;
  /** Whether the erase can miss recent writes of unreachable replicas, and must be repeated. */
  clockBehind?: boolean;
}

export interface Deletion extends Result {
  deletedCount: number;
  hasMore: boolean;
  /** The members that were out of contact. Matches that only they hold remain. */
  unreachedReplicas?: string[];
  dryRun?: boolean;
}

export interface Entry extends EntryId {
  op: "add" | "put" | "update" | "delete" | "erase";
  generation: string;
  revision: string;
  timestamp: string;
  assistant: string;
  id: string | null;
  text?: string;
  metadata?: JsonObject;
  lostTo?: EntryId;
  merged?: boolean;
  /** In a delete: the expiry that caused it. */
  expiresAt?: string;
}

export type ConflictingWrite = Pick<Entry, "origin" | "sequence" | "op" | "timestamp">;

export interface Conflict extends Result {
  assistant: string;
  id: string;
  lost: ConflictingWrite;
  winner: ConflictingWrite;
  fields: ("text" | "embedding" | "metadata" | "created_at" | "expires_at")[];
  metadataKeys: (string | null)[];
}

/** The entry that wrote each field of a memory. */
export interface FieldSources {
  text: EntryId;
  embedding: EntryId;
  metadata: EntryId;
  metadataKeys?: Record<string, EntryId>;
  expiresAt?: EntryId;
}

export interface Trace extends Result {
  current: Entry;
  history: Entry[];
  heldBy: string[];
  historyTruncated?: boolean;
  fields?: FieldSources | null;
  conflicts?: Conflict[];
  stored?: Entry;
  /** Present if the memory has expired and is not deleted yet. */
  expiredAt?: string;
}
