/** The cluster that test_package.py starts. Assistants below "m" are in its first shard. */

import assert from "node:assert/strict";
import { Client, type ClientOptions, type Fetch } from "recallstore";

interface Cluster {
  apiKey: string;
  urls: Record<string, string>;
  processIds: Record<string, number>;
  /** nginx, which sends each request under this URL's path to the next replica. */
  balancerUrl: string;
}

export const cluster: Cluster = JSON.parse(process.env.RECALLSTORE_TEST_CLUSTER ?? "");

export function createClient(options: ClientOptions = {}): Client {
  const urls = Object.values(cluster.urls);
  return new Client({ urls, apiKey: cluster.apiKey, timeoutMs: 60_000, ...options });
}

export function generateName(prefix = "a"): string {
  return prefix + crypto.randomUUID();
}

export function getUrl(replica: string): string {
  return cluster.urls[replica] ?? assert.fail(`there is no replica ${replica}`);
}

export function getHeader(init: RequestInit, name: string): string | null {
  return new Headers(init.headers).get(name);
}

/** Returns a `fetch` that passes writes, numbered from 0, to `handleWrite`. */
export function interceptWrites(
  handleWrite: (url: string, init: RequestInit, index: number) => Promise<Response>,
): Fetch {
  let writeCount = 0;
  return (url, init) =>
    getHeader(init, "Idempotency-Key") ? handleWrite(url, init, writeCount++) : fetch(url, init);
}

/** Returns a `fetch` that appends each exchange to `exchanges`. */
export function recordExchanges() {
  const exchanges: { url: string; init: RequestInit; status?: number }[] = [];
  const recordingFetch: Fetch = async (url, init) => {
    const exchange: (typeof exchanges)[number] = { url, init };
    exchanges.push(exchange);
    const response = await fetch(url, init);
    exchange.status = response.status;
    return response;
  };
  return { exchanges, fetch: recordingFetch };
}

export function buildRefusal(status: number, code: string, headers = {}): Response {
  const error = { code, message: code, outcome: "refused", retryable: status >= 429 };
  return Response.json({ error }, { status, headers });
}

export async function collectItems<T>(items: AsyncIterable<T>): Promise<T[]> {
  const collected = [];
  for await (const item of items) collected.push(item);
  return collected;
}

export async function catchError<T>(
  call: Promise<unknown>,
  errorClass: new (...parameters: never[]) => T,
): Promise<T> {
  const error = await call.then(
    () => assert.fail("the call succeeded"),
    (reason: unknown) => reason,
  );
  assert.ok(error instanceof errorClass, `${error}`);
  return error;
}
