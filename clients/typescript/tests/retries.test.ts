import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { PreconditionFailedError, UnavailableError, UnknownOutcomeError } from "recallstore";
import {
  buildRefusal,
  catchError,
  createClient,
  generateName,
  getHeader,
  getUrl,
  interceptWrites,
} from "./cluster.js";

const lostResponses: Record<string, () => Response> = {
  "a closed connection": () => {
    throw new TypeError("fetch failed", { cause: { code: "ECONNRESET" } });
  },
  "a proxy's error page": () => new Response("<html>", { status: 503 }),
  "a truncated body": () => new Response('{"id":'),
};

for (const [description, loseResponse] of Object.entries(lostResponses)) {
  for (const idempotencyKey of [undefined, "opaque"]) {
    test(`one write results after ${description}, with the key ${idempotencyKey}`, async () => {
      const committedKeys: (string | null)[] = [];
      const client = createClient({
        fetch: interceptWrites(async (url, init) => {
          const response = await fetch(url, init);
          if (!response.ok) return response;
          committedKeys.push(
            `${getHeader(init, "Idempotency-Key")} ${getHeader(init, "Recall-Key-Time")}`,
          );
          return committedKeys.length <= 3 ? loseResponse() : response;
        }),
      });
      const assistant = generateName("z");
      await client.addMemory(assistant, "text", { idempotencyKey });
      assert.deepEqual(committedKeys, Array(4).fill(committedKeys[0]));
      assert.equal(await client.countMemories(assistant), 1);
    });
  }

  test(`a refusal after ${description} leaves the outcome unknown`, async () => {
    let isCommitted = false;
    const client = createClient({
      fetch: interceptWrites(async (url, init) => {
        if (isCommitted) return buildRefusal(412, "precondition_failed");
        const response = await fetch(url, init);
        isCommitted = response.ok;
        return isCommitted ? loseResponse() : response;
      }),
    });
    const assistant = generateName();
    const error = await catchError(client.addMemory(assistant, "text"), UnknownOutcomeError);
    const repeater = createClient();
    await repeater.addMemory(assistant, "text", { idempotencyKey: error.idempotencyKey });
    assert.equal(await repeater.countMemories(assistant), 1);
  });
}

test("a key that arrives too late is replaced with the replica's time", async () => {
  const keys = new Set<string | null>();
  const client = createClient({
    fetch: interceptWrites(async (url, init, index) => {
      keys.add(getHeader(init, "Idempotency-Key"));
      if (index === 0) await setTimeout(700);
      return fetch(url, init);
    }),
  });
  const assistant = generateName();
  await client.addMemory(assistant, "text");
  assert.ok(keys.size > 1);
  assert.equal(await client.countMemories(assistant), 1);
});

test("a write gets the time from another replica if the first does not know it", async () => {
  let requestCount = 0;
  const client = createClient({
    fetch: async (url, init) =>
      requestCount++ === 0 ? Response.json({ origin: "starting" }) : fetch(url, init),
  });
  assert.ok((await client.addMemory(generateName(), "text")).id);
});

test("a write whose attempts are all refused is unavailable", async () => {
  const fetch = async () => buildRefusal(503, "no_peer", { "Recall-Time": "1" });
  const write = createClient({ fetch, timeoutMs: 1000 }).addMemory("ada", "text");
  assert.equal((await catchError(write, UnavailableError)).code, "no_peer");
});

test("only a refusal that was not forwarded moves later calls to another URL", async () => {
  const urls = [getUrl("r1-1"), getUrl("r1-3")];
  for (const isForwarded of [true, false]) {
    const origins: string[] = [];
    const client = createClient({
      urls,
      fetch: async (url) => {
        const headers = isForwarded ? { "Recall-Forwarded": "true" } : {};
        return origins.push(new URL(url).origin) === 1
          ? buildRefusal(503, "no_peer", headers)
          : Response.json({ count: 0, token: "token" });
      },
    });
    await client.countMemories("ada");
    await client.countMemories("ada");
    assert.deepEqual(origins, [...urls, urls[isForwarded ? 0 : 1]]);
  }
});

test("an abort rejects with its reason, unless a write is in doubt", async () => {
  const [controller, reason] = [new AbortController(), new Error("cancelled")];
  const client = createClient({
    maxConcurrency: 1,
    fetch: interceptWrites((url, init) => {
      controller.abort(reason);
      return fetch(url, init);
    }),
  });
  const options = { signal: controller.signal };
  const sent = catchError(client.addMemory("ada", "text", options), UnknownOutcomeError);
  const queued = catchError(client.addMemory("ada", "text", options), Error);
  assert.equal((await sent).cause, reason);
  assert.equal(await queued, reason);
  assert.equal(await catchError(client.getMemory("ada", "id", options), Error), reason);
  assert.equal(await client.countMemories(generateName()), 0);
});

test("only the part of a whole assistant has a nonce, and only that of a generated key", async () => {
  const nonce = "0123456789abcdef".repeat(2);
  const prefix = (await createClient().createIdempotencyKey()).slice(0, -nonce.length);
  for (const [putCount, idempotencyKey, expected] of [
    [9, prefix + nonce, [nonce]],
    [8, prefix + nonce, []],
    [9, prefix + nonce.toUpperCase(), []],
    [9, `${prefix + nonce}0`, []],
    [9, nonce, []],
  ] as const) {
    const client = createClient({
      fetch: interceptWrites(async (_url, _init, index) =>
        index === 0 ? new Response("", { status: 502 }) : buildRefusal(401, "unauthorized"),
      ),
    });
    const puts = Array.from({ length: putCount }, (_, index) => ({
      op: "put" as const,
      id: `${index}`,
      text: "text",
    }));
    await catchError(client.writeBatch("ada", puts, { idempotencyKey }), UnknownOutcomeError);
    const part = client.token.split(",").find((each) => each.startsWith("AA~"));
    assert.deepEqual(part?.split("~").slice(3), expected, idempotencyKey);
  }
});

test("a write with an ETag outlasts the lock timeout of its replica", async () => {
  const createSlowClient = () =>
    createClient({
      timeoutMs: 60_000,
      attemptTimeoutMs: 2500,
      fetch: interceptWrites(async (_url, init, index) => {
        if (index > 0) return buildRefusal(412, "precondition_failed");
        await setTimeout(4000, undefined, { signal: init.signal ?? undefined });
        return buildRefusal(429, "overloaded");
      }),
    });
  const ifMatch = "0".repeat(32);
  const writes = [
    createSlowClient().putMemory("ada", "counter", "1", { ifMatch }),
    createSlowClient().updateMemory("ada", "counter", { text: "1", ifMatch }),
  ];
  await Promise.all(writes.map((write) => catchError(write, PreconditionFailedError)));
});
