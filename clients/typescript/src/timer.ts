/** Calls `callback` once: after `delayMs`, or when `signal` aborts. The result cancels that. */
export function startTimer(
  delayMs: number,
  signal: AbortSignal | undefined,
  callback: () => void,
): () => void {
  const cancelTimer = () => {
    clearTimeout(timer);
    signal?.removeEventListener("abort", fireTimer);
  };
  const fireTimer = () => {
    cancelTimer();
    callback();
  };
  const timer = setTimeout(fireTimer, signal?.aborted ? 0 : delayMs);
  signal?.addEventListener("abort", fireTimer);
  return cancelTimer;
}
