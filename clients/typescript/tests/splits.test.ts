/** The cluster of this file has one shard of four members, which the test splits. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { cluster, collectItems, createClient, getUrl, interceptWrites } from "./cluster.js";

/** In UTF-16 order, the emoji would precede the boundary. */
const BOUNDARY = "t/\ufef5";
const ASSISTANTS = ["t/ada", "t/مرحبا", BOUNDARY, "t/😀"];

async function splitShard(): Promise<void> {
  const init = {
    method: "POST",
    headers: { Authorization: `Bearer ${cluster.apiKey.trim()}` },
    body: JSON.stringify({ id: "s", boundary: BOUNDARY }),
  };
  for (const url of Object.values(cluster.urls)) {
    const sendRequest = async () => (await fetch(`${url}/v1/shards/s/split`, init)).text();
    while (!(await sendRequest()).includes('"complete"')) await setTimeout(20);
  }
}

test("a session, a cursor and a write in doubt continue through a split", async () => {
  const client = createClient({ urls: getUrl("r1-1") });
  for (const assistant of ASSISTANTS) {
    for (const index of [0, 1, 2, 3]) {
      await client.putMemory(assistant, `${index}`, "tea", { metadata: { parity: index % 2 } });
    }
  }
  const memories = client.listMemories({ prefix: "t/" }, { filter: { parity: 0 }, pageSize: 1 });
  const firstMemory = (await memories.next()).value ?? assert.fail("the list is empty");

  let isFinished = false;
  const splitBeforeRetry = interceptWrites(async (url, init, index) => {
    const response = await fetch(url, init);
    if (index > 0) return response;
    await splitShard();
    throw new TypeError("the test has dropped the response");
  });
  const writer = createClient({ fetch: splitBeforeRetry });
  const addition = writer.addMemory("😀", "tea").finally(() => (isFinished = true));
  for (let round = 0, isLastRound = false; !isLastRound; round++) {
    isLastRound = isFinished;
    for (const assistant of ASSISTANTS) {
      await client.putMemory(assistant, "round", `${round}`);
      assert.equal((await client.getMemory(assistant, "round"))?.text, `${round}`);
    }
    assert.equal(await client.countMemories(ASSISTANTS), 20);
  }
  const { id } = await addition;
  const added = await collectItems(writer.listMemories("😀"));
  assert.deepEqual(
    added.map((memory) => memory.id),
    [id],
  );
  const listed = [firstMemory, ...(await collectItems(memories))];
  assert.deepEqual(
    listed.map((memory) => `${memory.assistant} ${memory.id}`),
    ASSISTANTS.flatMap((assistant) => [`${assistant} 0`, `${assistant} 2`]),
  );
});
