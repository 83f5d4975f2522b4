/** Applies a client's `embed` function, once and before the first attempt of a call. */

import type { Embed, Embedding } from "./types.js";

export interface Embeddable {
  text?: string | undefined;
  embedding?: Embedding | null | undefined;
}

/** Returns `items`, in which each that has a `text` and no `embedding` has got one. */
export async function addEmbeddings<T extends object>(
  items: readonly T[],
  embed: Embed | undefined,
  signal: AbortSignal | undefined,
): Promise<readonly T[]> {
  if (!embed) return items;
  const getPendingText = ({ text, embedding }: Embeddable) =>
    typeof text === "string" && embedding === undefined ? text : undefined;
  // Embedding endpoints refuse a blank text.
  const texts = [...new Set(items.map(getPendingText))].filter(
    (text): text is string => !!text?.trim(),
  );
  signal?.throwIfAborted();
  const embeddings = texts.length ? await raceSignal(embed([...texts], { signal }), signal) : [];
  if (embeddings?.length !== texts.length || embeddings.some((each) => each == null)) {
    throw new TypeError(`embed must return an array of ${texts.length} embeddings, one per text`);
  }
  const embeddingsByText = new Map(texts.map((text, index) => [text, embeddings[index]]));
  return items.map((item) => {
    const text = getPendingText(item);
    return text === undefined ? item : { ...item, embedding: embeddingsByText.get(text) ?? null };
  });
}

/** Rejects with the reason of `signal`, even if `result` ignores it. */
function raceSignal<T>(result: T | PromiseLike<T>, signal: AbortSignal | undefined): Promise<T> {
  return new Promise((resolve, reject) => {
    const handleAbort = () => reject(signal?.reason);
    signal?.addEventListener("abort", handleAbort);
    Promise.resolve(result)
      .then(resolve, reject)
      .finally(() => signal?.removeEventListener("abort", handleAbort));
  });
}
