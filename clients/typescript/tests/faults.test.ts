/** The odd replicas are the first shard. The last tests need the one that an earlier test kills. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { UnavailableError, UnknownOutcomeError } from "recallstore";
import {
  buildRefusal,
  catchError,
  cluster,
  createClient,
  generateName,
  getUrl,
  interceptWrites,
  recordExchanges,
} from "./cluster.js";

function signalReplica(replica: string, signal: NodeJS.Signals): void {
  process.kill(cluster.processIds[replica] ?? assert.fail(replica), signal);
}

/** Injects the fault into the client's first replica while writes to both shards are in flight. */
async function writeThroughFault(injectFault: () => void) {
  const { exchanges, fetch } = recordExchanges();
  const client = createClient({ fetch, attemptTimeoutMs: 1000 });
  const assistants = [generateName("a"), generateName("z")];
  const runWriter = async (_: unknown, writerIndex: number) => {
    const assistant = assistants[writerIndex % 2] as string;
    for (let index = 0; index < 10; index++) {
      if (writerIndex === 0 && index === 3) injectFault();
      const { id } = await client.addMemory(assistant, `${index}`);
      assert.equal((await client.getMemory(assistant, id))?.text, `${index}`);
    }
  };
  await Promise.all(Array.from({ length: 8 }, runWriter));
  assert.equal(await client.countMemories(assistants), 80);
  assert.ok(exchanges.some((each) => each.status === undefined));
  return { client, exchanges };
}

test("calls leave a paused replica, and return once it answers", async () => {
  const { client, exchanges } = await writeThroughFault(() =>
    signalReplica("r1-1", "SIGSTOP"),
  ).finally(() => signalReplica("r1-1", "SIGCONT"));
  const deadlineMs = performance.now() + 60_000;
  while (!exchanges.at(-1)?.url.startsWith(`${getUrl("r1-1")}/v1`)) {
    assert.ok(performance.now() < deadlineMs, "no call has returned to r1-1");
    await new Promise((resolve) => setTimeout(resolve, 100));
    await client.countMemories("ada");
  }
});

test("calls leave a killed replica", async () => {
  await writeThroughFault(() => signalReplica("r1-1", "SIGKILL"));
});

test("a write that cannot connect is refused", async () => {
  const idempotencyKey = await createClient().createIdempotencyKey();
  const client = createClient({ urls: getUrl("r1-1"), timeoutMs: 2000, attemptTimeoutMs: 2000 });
  await catchError(client.addMemory("ada", "text", { idempotencyKey }), UnavailableError);
});

test("an unknown put blocks updates of its id while a member is unreachable", async () => {
  const [writer, assistant] = [createClient(), generateName("aé")];
  for (const id of ["unknown", "other"]) await writer.putMemory(assistant, id, "old");
  const failingWriter = createClient({
    token: writer.token,
    fetch: interceptWrites(async (_url, _init, index) =>
      index === 0 ? new Response("", { status: 502 }) : buildRefusal(401, "unauthorized"),
    ),
  });
  const put = failingWriter.putMemory(assistant, "unknown", "new");
  const { idempotencyKey } = await catchError(put, UnknownOutcomeError);

  const controller = new AbortController();
  const client = createClient({
    token: failingWriter.token,
    fetch: interceptWrites(async (url, init) => {
      const response = await fetch(url, init);
      const text = await response.text();
      if (text.includes('"no_peer"') && `${init.body}`.includes("blocked")) controller.abort();
      return new Response(text, response);
    }),
  });
  const { signal } = controller;
  await assert.rejects(client.updateMemory(assistant, "unknown", { text: "blocked", signal }));
  assert.ok(signal.aborted);
  await client.createSession(client.token).updateMemory(assistant, "other", { text: "updated" });
  await client.putMemory(assistant, "unknown", "new", { idempotencyKey });
  await client.updateMemory(assistant, "unknown", { text: "updated" });
  assert.equal((await client.getMemory(assistant, "unknown"))?.text, "updated");
});

test("a stored batch with an unknown outcome does not block updates of other ids", async () => {
  const [writer, assistant] = [createClient(), generateName("a")];
  await writer.putMemory(assistant, "other", "old");
  let isCommitted = false;
  const failingWriter = createClient({
    token: writer.token,
    fetch: interceptWrites(async (url, init) => {
      if (isCommitted) return buildRefusal(401, "unauthorized");
      const response = await fetch(url, init);
      isCommitted = response.ok;
      return isCommitted ? new Response("", { status: 502 }) : response;
    }),
  });
  const puts = Array.from({ length: 9 }, (_, index) => ({
    op: "put" as const,
    id: `${index}`,
    text: "new",
  }));
  await catchError(failingWriter.writeBatch(assistant, puts), UnknownOutcomeError);

  const client = createClient({ token: failingWriter.token });
  await client.updateMemory(assistant, "other", { text: "updated" });
  assert.equal((await client.getMemory(assistant, "other"))?.text, "updated");
});
