// The windows of one output: for each, the best outcome that any placer has observed.

const RETAINED_SAMPLE_COUNT = 86_400;
const VALUE_FIELDS = ["mean", "min", "max", "total", "estimate", "low", "high", "measured"];

const convertValues = ([endMs, ...numbers]) => [
  endMs,
  Object.fromEntries(numbers.map((number, index) => [VALUE_FIELDS[index], number])),
];

export class Series {
  samples = [];
  localEndMs = 0; // of the latest window that the serving placer has sent
  confirmedEndMs = 0; // up to which the other placers have nothing to add
  peerAlerts = []; // of the output's pipeline, as the other placers last listed them

  constructor(key, windowMs) {
    Object.assign(this, { key, windowMs });
  }

  /** Takes one placer's rows, which are in ascending order. A window's values stay with their coverage. */
  addRows({ samples: rows, values: valueRows }) {
    if (!rows.length) return;
    const values = new Map(valueRows.map(convertValues));
    const tail = this.samples.splice(this.#findIndexAfter(rows[0][0] - 1));
    const merged = new Map(tail.map((sample) => [sample.endMs, sample]));
    for (const [endMs, outcome, coverage, latencyMs] of rows) {
      if (coverage > (merged.get(endMs)?.coverage ?? -1))
        merged.set(endMs, { endMs, outcome, coverage, latencyMs, values: values.get(endMs) });
    }
    const sorted = [...merged.values()].sort((first, second) => first.endMs - second.endMs);
    this.samples = this.samples.concat(sorted).slice(-RETAINED_SAMPLE_COUNT);
  }

  /** Returns whether a window after `confirmedEndMs` was lost or not observed. */
  hasUnconfirmedLoss() {
    return this.listSamplesAfter(this.confirmedEndMs).some(
      (sample, index) => !sample.coverage || sample.endMs !== this.confirmedEndMs + (index + 1) * this.windowMs,
    );
  }

  confirmSamples() {
    this.confirmedEndMs = this.samples.at(-1)?.endMs ?? 0;
  }

  listSamplesAfter(timeMs) {
    return this.samples.slice(this.#findIndexAfter(timeMs));
  }

  #findIndexAfter(timeMs) {
    return this.samples.findLastIndex((sample) => sample.endMs <= timeMs) + 1;
  }
}
