/** The monotonic clock drifts, and stops while the host is suspended. */
const MAX_SAMPLE_AGE_MS = 5000;
/** A write waits on the replica for as long as its key is ahead, which is at most this long. */
const MAX_ROUND_TRIP_MS = 20;

/** A time of the replicas, and the value of `performance.now()` that corresponds to it. */
export interface TimeSample {
  timeNs: bigint;
  monotonicMs: number;
}

export function extrapolateTime(sample: TimeSample, nowMs = performance.now()): bigint {
  return sample.timeNs + BigInt(Math.round((nowMs - sample.monotonicMs) * 1e6));
}

/** Bounds the replicas' time from above, so that a key follows every acknowledged write. */
export class ServerClock {
  #bound: TimeSample | undefined;

  /** Returns `undefined` if the caller must fetch the time. */
  getUpperBound(): TimeSample | undefined {
    const bound = this.#bound;
    return bound && performance.now() - bound.monotonicMs <= MAX_SAMPLE_AGE_MS ? bound : undefined;
  }

  /** Records the `Recall-Time` of a request that was sent at `sentAtMs`. */
  recordSample(timeNs: bigint, sentAtMs: number, isWrite: boolean): void {
    if (this.#bound && timeNs > extrapolateTime(this.#bound)) this.#bound = undefined;
    const bound = this.getUpperBound();
    // A write waits for the time of its key, so its sample would raise each bound further.
    const isBetter = bound ? timeNs < extrapolateTime(bound, sentAtMs) : !isWrite;
    if (isBetter && performance.now() - sentAtMs <= MAX_ROUND_TRIP_MS) {
      this.#bound = { timeNs, monotonicMs: sentAtMs };
    }
  }
}
