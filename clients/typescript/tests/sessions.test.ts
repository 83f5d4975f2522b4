import assert from "node:assert/strict";
import { test } from "node:test";
import { RefusedError, SessionWriteLostError } from "recallstore";
import {
  catchError,
  cluster,
  collectItems,
  createClient,
  generateName,
  getHeader,
  recordExchanges,
} from "./cluster.js";

test("a session reads its writes across replicas and shards behind nginx", async () => {
  const client = createClient({ urls: cluster.balancerUrl });
  const assistants = [generateName("a"), generateName("z")];
  const runWriter = async (_: unknown, writerIndex: number) => {
    const assistant = assistants[writerIndex % 2] as string;
    for (let index = 0; index < 15; index++) {
      await client.putMemory(assistant, `${writerIndex}`, `${index}`);
      const reader = index % 2 ? client : client.createSession(client.token);
      assert.equal((await reader.getMemory(assistant, `${writerIndex}`))?.text, `${index}`);
    }
  };
  await Promise.all(Array.from({ length: 16 }, runWriter));
  assert.equal(await client.countMemories(assistants), 16);
  assert.equal(client.token.split(",").length, 2);
});

test("a burst of calls stays within maxConcurrency and nginx's header limit", async () => {
  let [activeCount, maxActiveCount] = [0, 0];
  const client = createClient({
    urls: cluster.balancerUrl,
    fetch: (url, init) => {
      maxActiveCount = Math.max(maxActiveCount, ++activeCount);
      return fetch(url, init).finally(() => activeCount--);
    },
  });
  const assistants = [generateName("a"), generateName("z")];
  const addMemory = (_: unknown, index: number) =>
    client.addMemory(assistants[index % 2] as string, "text");
  await Promise.all(Array.from({ length: 300 }, addMemory));
  assert.equal(await client.countMemories(assistants), 300);
  assert.equal(maxActiveCount, 32);
});

/** Returns the tokens of separate writes to `assistant`, with at most `maxBytes` in all. */
async function collectParts(assistant: string, maxBytes: number): Promise<string[]> {
  const [client, parts] = [createClient(), [] as string[]];
  for (;;) {
    const session = client.createSession();
    await session.addMemory(assistant, "text");
    if ([...parts, session.token].join(",").length >= maxBytes) return parts;
    parts.push(session.token);
  }
}

test("a part that was left out is sent after token_part_required", async () => {
  const [first, second] = [generateName("a"), generateName("z")];
  const writer = createClient();
  await writer.putMemory(second, "id", "text");
  // The unknown puts take the token over the size of a header, without any parts to merge.
  const unknownPuts = [1, 2, 3, 4, 5, 6, 7, 8].map((hash) => `AA~${Date.now()}000000~${hash}`);
  const token = [writer.token, ...(await collectParts(first, 6000)), ...unknownPuts].join(",");
  const { exchanges, fetch } = recordExchanges();
  const client = createClient({ token, fetch, urls: cluster.balancerUrl });

  assert.equal((await client.getMemory(second, "id"))?.text, "text");
  assert.equal(exchanges[0]?.status, 409);
  assert.ok(getHeader(exchanges[0].init, "Recall-Token")?.split(",").includes(".s1"));
  assert.equal(await client.createSession(token).countMemories([second]), 1);
});

test("a token that exceeds a header is merged first", async () => {
  const assistant = generateName();
  const parts = await collectParts(assistant, 10_000);
  const client = createClient({ token: parts.join(","), urls: cluster.balancerUrl });
  assert.ok((await client.countMemories(assistant)) >= parts.length);
  assert.equal(client.token.split(",").length, 1);
});

/** Returns a part of `length` characters for each of `2 ** depth` shards. */
function generateParts(depth: number, length: number): string[] {
  return Array.from({ length: 2 ** depth }, (_, index) => {
    const suffix = `.s${index.toString(2).padStart(depth, "0")}`;
    return crypto.randomUUID().padEnd(length - suffix.length, "A") + suffix;
  });
}

/** Returns a client whose requests pass nginx's limit on a header line, and reach `respond`. */
function createMockedClient(parts: string[], respond: (sent: string[], url: string) => object) {
  return createClient({
    token: parts.join(","),
    fetch: async (url, init) => {
      const token = getHeader(init, "Recall-Token") ?? "";
      if (token.length > 8000) return new Response("", { status: 431 });
      const body = respond(token.split(","), url);
      return Response.json({ token, ...body }, { status: "error" in body ? 409 : 200 });
    },
  });
}

test("a list sends only as many of the 64 requested parts as fit in a header", async () => {
  const client = createMockedClient(generateParts(7, 150), (sent) => {
    const missingIds = sent.filter((part) => part.startsWith(".")).map((part) => part.slice(1));
    const shardIds = missingIds.sort().slice(0, 64);
    if (
      sent.some((part) => part.endsWith("A.s0000000")) &&
      sent.some((part) => part.endsWith("A.s0000001"))
    )
      return { conflicts: [], next_cursor: null };
    return { error: { code: "token_part_required", outcome: "refused", shard_ids: shardIds } };
  });
  assert.deepEqual(await collectItems(client.listConflicts()), []);
});

test("the parts of a burst are merged if they exceed a header beside 512 placeholders", async () => {
  // The prefix decodes to a timestamp that is later than that of any other part.
  const burstParts = Array.from(
    { length: 32 },
    (_, index) => `${"_".repeat(99)}${index}.s000000000`,
  );
  const client = createMockedClient([...generateParts(9, 90), ...burstParts], (_, url) =>
    url.endsWith("/count") ? { count: 1 } : { token: burstParts[0] },
  );
  assert.equal(await client.countMemories("ada"), 1);
});

// A replica drops a range of writes unless the request also has the signed part of its origin.
test("a range of the Rust client is merged only after the signed parts of its shard", async () => {
  const signedParts = Array.from({ length: 100 }, (_, index) => `${index}`.padStart(99, "A"));
  const unsentParts = new Set(signedParts);
  const unsentCounts: number[] = [];
  const client = createMockedClient([...signedParts, "AA!7!1!1"], (sent) => {
    for (const part of sent) unsentParts.delete(part);
    if (sent.includes("AA!7!1!1")) unsentCounts.push(unsentParts.size);
    return { token: `merged${unsentParts.size}`, count: 1 };
  });
  await client.countMemories("ada");
  assert.deepEqual(unsentCounts, [0]);
});

test("an invalid token is reported once", async () => {
  const client = createClient({ token: "invalid" });
  assert.equal((await catchError(client.countMemories("ada"), RefusedError)).code, "invalid_token");
  assert.equal(await client.countMemories(generateName()), 0);
});

test("a lost write of the session replaces its token", async () => {
  const error = { code: "session_write_lost", message: "", outcome: "refused", retryable: false };
  const fetch = async () => Response.json({ error, token: "surviving" }, { status: 410 });
  const client = createClient({ token: "lost", fetch });
  await catchError(client.getMemory("ada", "id"), SessionWriteLostError);
  assert.equal(client.token, "surviving");
});

test("a write follows the acknowledged writes of other clients", async () => {
  const [clients, assistant] = [[createClient(), createClient()], generateName()];
  for (let index = 0; index < 20; index++) {
    const session = clients[index % 2]?.createSession();
    await session?.putMemory(assistant, "id", `${index}`);
    assert.equal((await session?.getMemory(assistant, "id"))?.text, `${index}`);
  }
});
