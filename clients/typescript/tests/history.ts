/** Records the writes of several sessions until stdin closes, and checks them with the traces. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { type Client, type Fetch, RefusedError, UnknownOutcomeError } from "recallstore";
import { cluster, collectItems, createClient } from "./cluster.js";

const ASSISTANT = "team/ada";
const OPERATIONS = ["add", "put", "replace", "update", "update", "update", "delete"] as const;

interface Write {
  operation: (typeof OPERATIONS)[number];
  id: string;
  /** It is unique, and a delete does not send it. */
  text: string;
  outcome: "acknowledged" | "refused" | "unknown";
  isSuperseded: boolean;
}

const writes: Write[] = [];
let isRunning = true;

function chooseItem<T>(items: readonly T[]): T {
  return items[Math.floor(Math.random() * items.length)] as T;
}

const fetchWithLosses: Fetch = async (url, init) => {
  const response = await fetch(url, init);
  if (Math.random() > 0.05) return response;
  await response.text();
  throw new TypeError("the response was lost");
};

async function recordWrite(client: Client, id: string): Promise<void> {
  const [operation, text] = [chooseItem(OPERATIONS), crypto.randomUUID()];
  const signal = AbortSignal.timeout(chooseItem([1, 5, 20, 300, 300, 9000, 9000, 9000, 9000]));
  const call = {
    add: () => client.addMemory(ASSISTANT, text, { signal }),
    put: () => client.putMemory(ASSISTANT, id, text, { signal }),
    replace: () => client.putMemory(ASSISTANT, id, text, { signal, ifMatch: "*" }),
    update: () => client.updateMemory(ASSISTANT, id, { text, signal }),
    delete: () => client.deleteMemory(ASSISTANT, id, { signal }),
  }[operation]();
  let isSuperseded = false;
  const outcome = await call.then(
    (receipt) => {
      isSuperseded = receipt.superseded === true;
      return "acknowledged" as const;
    },
    (error) => {
      if (error instanceof UnknownOutcomeError) return "unknown";
      if (error instanceof RefusedError || error === signal.reason) return "refused";
      throw error;
    },
  );
  writes.push({ operation, id, text, outcome, isSuperseded });
}

/** Checks the text of `id`, which only one session writes. `undefined` means absent. */
function checkText(id: string, text: string | undefined): void {
  const history = writes.filter((each) => each.id === id && each.operation !== "add");
  let allowedTexts: (string | undefined)[] = [undefined];
  let hasUnknownDelete = false;
  for (const { operation, outcome, text } of history) {
    if (outcome === "refused") continue;
    if (outcome === "acknowledged") {
      if (operation === "put" || operation === "delete") hasUnknownDelete = false;
      // A delete beats a concurrent update, and a put with `ifMatch` is an update.
      allowedTexts = hasUnknownDelete ? [undefined] : [];
    } else if (operation === "delete") hasUnknownDelete = true;
    allowedTexts.push(operation === "delete" ? undefined : text);
  }
  assert.ok(allowedTexts.includes(text), `${id} has ${text} after ${JSON.stringify(history)}`);
}

async function runSession(urls: string[], sessionIndex: number): Promise<void> {
  const client = createClient({ urls, fetch: fetchWithLosses, timeoutMs: 1500 });
  const runWriter = async (_: unknown, writerIndex: number) => {
    for (let index = 0; isRunning; index++) {
      const id = `${sessionIndex}/${writerIndex}/${Math.floor(index / 12)}`;
      await recordWrite(client, index % 4 ? id : `shared/${Math.floor(writes.length / 100)}`);
      const reader = index % 2 ? client : client.createSession(client.token);
      await reader.getMemory(ASSISTANT, id).then(
        (memory) => checkText(id, memory?.text),
        (error) => assert.ok(error instanceof RefusedError, error),
      );
      await sleep(20);
    }
  };
  await Promise.all(Array.from({ length: 4 }, runWriter));
}

async function checkReplica(url: string): Promise<void> {
  const client = createClient({ urls: url });
  const memories = await collectItems(client.listMemories(ASSISTANT));
  const timestamps = new Map<string | undefined, Set<string>>();
  const recordVersion = (text: string | undefined, timestamp: string) =>
    timestamps.set(text, new Set(timestamps.get(text)).add(timestamp));
  const ids = new Set(writes.map((each) => each.id));
  for (const { id, text } of memories) if (!ids.has(id)) recordVersion(text, id);
  const checkId = async (id: string) => {
    if (!id.startsWith("shared/")) checkText(id, memories.find((each) => each.id === id)?.text);
    const trace = await client.traceMemory(ASSISTANT, id);
    const entries = trace ? [trace.current, ...trace.history] : [];
    const versions = new Set(entries.map((each) => `${each.text} ${each.timestamp}`));
    for (const { op, text, timestamp, merged } of entries) {
      // A superseded update stores the text that beat it, one nanosecond after that version.
      const isCopy = op === "update" && versions.has(`${text} ${BigInt(timestamp) - 1n}`);
      if (!merged && !isCopy) recordVersion(text, timestamp);
    }
  };
  await Promise.all([...ids].map(checkId));
  for (const write of writes.filter((each) => each.operation !== "delete")) {
    const versionCount = timestamps.get(write.text)?.size ?? 0;
    const allowedCounts = {
      acknowledged: write.isSuperseded ? [0, 1] : [1],
      refused: [0],
      unknown: [0, 1],
    }[write.outcome];
    const message = `${url} has ${versionCount} versions of ${JSON.stringify(write)}`;
    assert.ok(allowedCounts.includes(versionCount), message);
  }
}

const urls = Object.values(cluster.urls);
const sessionUrls = urls.map((_, index) => [...urls.slice(index), ...urls.slice(0, index)]);
const sessions = [...sessionUrls, [cluster.balancerUrl], [cluster.balancerUrl]].map(runSession);
// The first line ends the writes, and the end of the input says that the replicas have converged.
await once(process.stdin, "data");
isRunning = false;
const endOfInput = once(process.stdin, "end");
await Promise.all(sessions);
const outcomeCounts = { acknowledged: 0, refused: 0, unknown: 0 };
for (const { outcome } of writes) outcomeCounts[outcome]++;
console.log(JSON.stringify(outcomeCounts));
await endOfInput;
await Promise.all(urls.map(checkReplica));
assert.ok(outcomeCounts.acknowledged > 0 && outcomeCounts.unknown > 0);
