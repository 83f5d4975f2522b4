import { startTimer } from "./timer.js";

/** Limits the calls in flight, and with them the connections and the parts of a token. */
export class Semaphore {
  #freeCount: number;
  readonly #waiters = new Set<() => void>();

  constructor(permitCount: number) {
    this.#freeCount = permitCount;
  }

  /** Returns false if `timeoutMs` passes or `signal` aborts before a permit is free. */
  async acquirePermit(timeoutMs: number, signal: AbortSignal | undefined): Promise<boolean> {
    if (this.#freeCount > 0) {
      this.#freeCount--;
      return true;
    }
    return new Promise((resolve) => {
      const finishWait = (isAcquired: boolean) => {
        cancelTimer();
        this.#waiters.delete(grantPermit);
        resolve(isAcquired);
      };
      const grantPermit = () => finishWait(true);
      const cancelTimer = startTimer(timeoutMs, signal, () => finishWait(false));
      this.#waiters.add(grantPermit);
    });
  }

  releasePermit(): void {
    const [grantPermit] = this.#waiters;
    if (grantPermit) grantPermit();
    else this.#freeCount++;
  }
}
