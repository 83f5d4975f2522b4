/** Calls every method of the client, and prints the HTTP exchanges as JSON. */

import { Client, type Fetch } from "./client/index.js";

const exchanges: object[] = [];
const recordExchange: Fetch = async (url, init) => {
  const response = await fetch(url, init);
  exchanges.push({
    url,
    method: init.method ?? "GET",
    headers: init.headers ?? {},
    request: init.body,
    status: response.status,
    response: await response.clone().text(),
  });
  return response;
};

async function readAll(items: AsyncIterable<unknown>): Promise<void> {
  for await (const _ of items);
}

const client = new Client({ fetch: recordExchange, timeoutMs: 60_000 });
const [assistant, embedding, filter] = ["team/ada", [1, 2, 3, 4], { rank: { $gte: 1 } }];
const content = { embedding, metadata: { rank: 2 }, createdAt: new Date(0) };

await client.addMemory(assistant, "tea", { idempotencyKey: await client.createIdempotencyKey(), ...content });
const { etag } = await client.putMemory(assistant, "a b", "tea", content);
await client.putMemory(assistant, "a b", "tea", { embedding, ifMatch: etag, durability: "region" });
await client.updateMemory(assistant, "a b", { metadataPatch: { rank: 3 } });
await client.writeBatch(assistant, [
  { op: "add", text: "film", embedding: null },
  { op: "delete", id: "absent" },
]);
await client.getMemory(assistant, "a b", { includeEmbedding: true });
await client.getMemory(assistant, "absent");
await client.traceMemory(assistant, "a b");
for (const scope of [assistant, [assistant], { prefix: "team/" }, { prefix: "" }]) {
  await client.searchMemories(scope, { keywords: "tea", embedding, vectorWeight: 0.5, filter });
  await client.countMemories(scope, { filter });
  await readAll(client.listMemories(scope, { order: "newest", pageSize: 2 }));
}
await readAll(client.listAssistants("team/"));
await readAll(client.listConflicts());
await client.deleteMatching(assistant, filter, { dryRun: true });
await client.deleteMatching(assistant, filter);
await client.deleteMemory(assistant, "a b");
await client.eraseAssistant(assistant);
console.log(JSON.stringify(exchanges));
