import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, PreconditionFailedError, RefusedError, UnavailableError } from "recallstore";
import {
  catchError,
  cluster,
  collectItems,
  createClient,
  generateName,
  recordExchanges,
} from "./cluster.js";

const createBalancedClient = () => createClient({ urls: cluster.balancerUrl });

test("a memory is added, updated, traced and deleted", async () => {
  const [client, assistant] = [createBalancedClient(), generateName()];
  const createdAt = "2020-01-02T03:04:05.678901Z";
  const metadata = { snake_key: { embedding: [0.1] }, camelKey: new Date(0) };
  const { id, etag } = await client.addMemory(assistant, "tea", { metadata, createdAt });
  const metadataPatch = { new_key: 1, camelKey: null };
  await client.updateMemory(assistant, id, { text: "coffee", metadataPatch, ifMatch: etag });

  const memory = await client.getMemory(assistant, id);
  assert.equal(memory?.text, "coffee");
  assert.equal(memory.createdAt, createdAt);
  assert.deepEqual(memory.metadata, { snake_key: { embedding: [0.1] }, new_key: 1 });
  const trace = await client.traceMemory(assistant, id);
  assert.equal(trace?.current.op, "update");
  assert.ok(trace.heldBy.length > 0 && trace.fields?.metadataKeys?.new_key);

  const stalePut = client.putMemory(assistant, id, "milk", { ifMatch: etag });
  assert.ok((await catchError(stalePut, PreconditionFailedError)).requestId);
  await client.putMemory(assistant, id, "milk", { ifMatch: memory.etag });
  await client.deleteMemory(assistant, id);
  assert.equal(await client.getMemory(assistant, id), null);
  assert.equal(await client.traceMemory(assistant, "absent"), null);
});

test("searches, counts, lists and bulk deletes cover both shards", async () => {
  const client = createBalancedClient();
  const [first, second] = [generateName("a"), generateName("z")];
  for (const assistant of [first, second]) {
    const texts = ["green tea", "black coffee", "water"];
    await client.writeBatch(
      assistant,
      texts.map((text, rank) => ({ op: "put", id: `${rank}`, text, metadata: { rank } })),
    );
  }
  const scope = [first, second];
  const { results } = await client.searchMemories(scope, { keywords: "coffee" });
  assert.deepEqual(results.map((each) => each.assistant).sort(), scope);
  assert.ok(results.every((each) => each.text === "black coffee" && each.bm25Score));
  assert.equal((await client.searchMemories(first, "tea", { k: 1 })).results[0]?.id, "0");
  assert.equal(await client.countMemories(scope, { filter: { rank: { $gte: 1 } } }), 4);
  assert.equal(await client.countMemories({ prefix: second }), 3);
  assert.equal((await collectItems(client.listMemories(scope, { pageSize: 2 }))).length, 6);
  const limited = client.listMemories(scope, { pageSize: 2, limit: 3, order: "newest" });
  assert.equal((await collectItems(limited)).length, 3);
  const assistants = await collectItems(client.listAssistants("", { pageSize: 1 }));
  assert.ok(assistants.includes(first) && assistants.includes(second));
  assert.deepEqual(await collectItems(client.listConflicts(first)), []);

  assert.equal((await client.deleteMatching(first, { rank: 0 }, { dryRun: true })).deletedCount, 1);
  assert.equal((await client.deleteMatching(first, { rank: 0 })).deletedCount, 1);
  assert.equal((await client.eraseAssistant(second)).erasedCount, 3);
  assert.equal(await client.countMemories(scope), 2);
});

test("names that a proxy or fetch would rewrite stay distinct", async () => {
  const [client, assistant] = [createBalancedClient(), generateName("a/../é +&")];
  const ids = ["-", ".", "..", "a/b", "a%2Fb", "a b", "a+b", "?#", "line\n", "😀"];
  for (const id of ids) await client.putMemory(assistant, id, id);
  for (const id of ids) assert.equal((await client.getMemory(assistant, id))?.text, id);
  assert.deepEqual(await collectItems(client.listAssistants(assistant)), [assistant]);
});

test("a view of a larger buffer and a base64 embedding keep exactly their values", async () => {
  const [client, assistant] = [createBalancedClient(), generateName()];
  const view = Float32Array.from({ length: 1000 }, (_, index) => Math.sin(index)).subarray(7, 391);
  const base64 = Buffer.from(view.buffer, view.byteOffset, view.byteLength).toString("base64");
  for (const embedding of [view, base64, [...view]]) {
    await client.putMemory(assistant, "id", "text", { embedding });
    const memory = await client.getMemory(assistant, "id", { includeEmbedding: true });
    assert.deepEqual(memory?.embedding, view.slice());
    assert.ok((await client.searchMemories(assistant, { embedding, minScore: 0.999 })).results[0]);
  }
});

test("large integers keep every digit when they are read and written back", async () => {
  const [client, assistant] = [createBalancedClient(), generateName()];
  const metadata = {
    id: 123456789012345679n,
    nested: [-9007199254740993n, Number.MAX_SAFE_INTEGER, 0.1234567890123456],
    text: 'a "quoted":123456789012345679 \\',
  };
  await client.putMemory(assistant, "first", "text", { metadata });
  const first = await client.getMemory(assistant, "first");
  await client.putMemory(assistant, "second", "text", { metadata: first?.metadata });
  assert.deepEqual((await client.getMemory(assistant, "second"))?.metadata, metadata);
  assert.equal(await client.countMemories(assistant, { filter: { id: metadata.id } }), 2);
  assert.equal(await client.countMemories(assistant, { filter: { id: metadata.id + 1n } }), 0);
});

test("a key has every digit of Recall-Time", async (context) => {
  context.mock.method(performance, "now", () => 0);
  const headers = { "Recall-Time": "1799447400123456789" };
  const client = createClient({ fetch: async () => Response.json({ origin: "a" }, { headers }) });
  assert.match(await client.createIdempotencyKey(), /^recallstore-v2\.1799447400123456789\.\w+$/);
});

test("a URL keeps its path and its default port", async () => {
  let requestedUrl = "";
  const client = createClient({
    urls: "https://host.invalid/memory/",
    fetch: async (url) => {
      requestedUrl = url;
      return Response.json({ count: 0, token: "token" });
    },
  });
  await client.countMemories("ada");
  assert.equal(requestedUrl, "https://host.invalid/memory/v1/assistants/ada/count");
});

test("requests use only the options of fetch that Cloudflare Workers support", async () => {
  const { exchanges, fetch } = recordExchanges();
  const client = createClient({ fetch });
  await client.addMemory(generateName(), "text");
  assert.ok(exchanges.length > 0);
  for (const { init } of exchanges) {
    assert.deepEqual(Object.keys(init), ["method", "headers", "body", "redirect", "signal"]);
    assert.equal(init.redirect, "manual");
  }
});

test("an argument that cannot be sent unchanged is rejected before any request", async () => {
  const { exchanges, fetch } = recordExchanges();
  const client = createClient({ fetch });
  const calls = [
    client.getMemory("", "id"),
    client.getMemory("ada", "\ud800"),
    client.deleteMatching("ada", { kind: "fact", user: undefined }),
    client.countMemories({ prefix: undefined as never }),
    client.addMemory("ada", "text", { metadata: { score: Number.NaN } }),
    client.addMemory("ada", "text", { metadata: { date: new Date("never") } }),
    client.addMemory("ada", "text", { metadata: { tags: new Set(["a"]) } }),
    client.addMemory("ada", "text", { embedding: Buffer.alloc(384) as never }),
    client.addMemory("ada", "text", { idempotencyKey: "line\nbreak" }),
    client.addMemory("ada", "é".repeat(17 << 20)),
    client.addMemory("ada", "text", { metadata: { tags: ["a", undefined] } }),
    client.countMemories("ada", { filter: Object.create({ user: "ada" }) }),
    collectItems(client.listMemories("ada", { limit: null as never })),
  ];
  await Promise.all(calls.map((call) => catchError(call, TypeError)));
  assert.deepEqual(exchanges, []);
  for (const urls of ["http://host.invalid", "https://user:secret@host.invalid", "host", []]) {
    assert.throws(() => new Client({ urls, apiKey: "key" }), TypeError);
  }
});

test("an option that would have no effect is rejected", async () => {
  const client = createClient();
  const calls = [
    client.writeBatch("ada", [{ op: "delete", id: "id" }], { ifMatch: "*" } as never),
    client.getMemory("ada", "id", { include_embedding: true } as never),
    collectItems(client.listAssistants("", { limit: 1 } as never)),
  ];
  await Promise.all(calls.map((call) => assert.rejects(call, /TypeError: the option/)));
  assert.throws(() => createClient({ durabilty: "region" } as never), /durabilty/);
});

test("an AbortController as signal is rejected before a timer starts", async () => {
  const call = createClient().countMemories("ada", { signal: new AbortController() as never });
  await assert.rejects(call, /TypeError: signal must be an AbortSignal/);
});

test("an abort ends an iterator within its page", async () => {
  const [client, assistant, controller] = [createClient(), generateName(), new AbortController()];
  for (const id of ["first", "second"]) await client.putMemory(assistant, id, "text");
  const memories = client.listMemories(assistant, { signal: controller.signal });
  await memories.next();
  controller.abort();
  await assert.rejects(memories.next(), { name: "AbortError" });
});

test("a write whose URL or header is too long for nginx is refused", async () => {
  const client = createBalancedClient();
  const token = ["a", "b", "c"].map((letter) => `AA~1~${letter.repeat(3000)}`).join(",");
  const calls = [
    client.addMemory("a".repeat(9000), "text"),
    client.createSession(token).addMemory("ada", "text"),
  ];
  await Promise.all(calls.map((call) => assert.rejects(call, { name: "RefusedError" })));
});

test("a refusal has its code, and the request id that the replica received", async () => {
  let echoedId: string | null = null;
  const client = createClient({
    apiKey: "wrong",
    fetch: async (url, init) => {
      const response = await fetch(url, init);
      echoedId = response.headers.get("X-Request-Id");
      return response;
    },
  });
  const error = await catchError(client.addMemory("ada", "text"), RefusedError);
  assert.deepEqual([error.code, error.requestId], ["unauthorized", echoedId]);
  assert.ok(!(error instanceof UnavailableError));
  const misspelled = createClient().putMemory("ada", "id", "text", { ifmatch: "*" } as never);
  assert.match((await catchError(misspelled, RefusedError)).message, /ifmatch/);
});

test("embed is applied once to the texts that lack an embedding", async () => {
  const calls: string[][] = [];
  const embed = async (texts: string[]) => {
    calls.push(texts);
    const embedText = (text: string) =>
      new Float32Array(384).fill(1, /tea|drink/.test(text) ? 383 : 0);
    return texts.map(embedText);
  };
  const [client, assistant] = [createClient({ embed }).createSession(), generateName()];
  const { id } = await client.addMemory(assistant, "film");
  await client.putMemory(assistant, id, "green tea", { ifMatch: "*" });
  await client.writeBatch(assistant, [
    { op: "add", text: "film" },
    { op: "put", id: "a", text: "black tea", embedding: null },
    { op: "put", id: "b", text: " " },
    { op: "update", id: "b", text: "book" },
  ]);
  const { results } = await client.searchMemories(assistant, "drink", { minScore: 0.9 });
  await client.searchMemories(assistant, { keywords: "tea" });
  assert.deepEqual(
    results.map((memory) => memory.text),
    ["green tea"],
  );
  assert.deepEqual(calls, [["film"], ["green tea"], ["film", "book"], ["drink"]]);

  await catchError(createClient({ embed: () => [] }).addMemory(assistant, "x"), TypeError);
  const controller = new AbortController();
  const stalled = createClient({ embed: () => new Promise(() => {}) });
  const call = stalled.addMemory(assistant, "x", { signal: controller.signal });
  controller.abort(new RangeError());
  await catchError(call, RangeError);
  assert.equal(await client.countMemories(assistant), 4);
});

test("a result has the id of its request", async () => {
  const { exchanges, fetch } = recordExchanges();
  const { requestId } = await createClient({ fetch }).putMemory(generateName(), "a", "tea");
  assert.equal(requestId, new Headers(exchanges.at(-1)?.init.headers).get("X-Request-Id"));
});

test("an update keeps, clears or shortens the expiry", async () => {
  const [client, assistant] = [createBalancedClient(), generateName()];
  const expiresAt = "2100-01-01T00:00:00Z";
  await client.putMemory(assistant, "drink", "tea", { expiresAt: new Date(expiresAt) });
  await client.updateMemory(assistant, "drink", { text: "green tea" });
  const { results, readAt } = await client.searchMemories(assistant, "tea");
  assert.equal(results[0]?.expiresAt, expiresAt);
  await client.updateMemory(assistant, "drink", { expiresAt: null });
  assert.equal((await client.getMemory(assistant, "drink"))?.expiresAt, undefined);
  await client.updateMemory(assistant, "drink", { expiresAt: new Date(Date.parse(readAt) - 1000) });
  assert.equal(await client.getMemory(assistant, "drink"), null);
  await catchError(client.updateMemory(assistant, "drink", { expiresAt }), PreconditionFailedError);
});
