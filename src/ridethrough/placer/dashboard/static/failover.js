// Links to the other placers. Each opens a new tab, because a page whose placer is down cannot be loaded again.

import { createElement } from "./dom.js";

const PROBE_TIMEOUT_MS = 2000;

export class PlacerLinks {
  #placers = [];
  #answers = new Map(); // by URL, whether the latest probe from this browser succeeded

  recordOverview({ placer, placers, placer_urls }) {
    this.#placers = placers
      .map(({ index, reachable }, position) => ({ index, reachable, url: placer_urls[position].replace(/\/*$/, "/") }))
      .filter(({ index }) => index !== placer);
  }

  /** A probe carries no token. It also fails if the browser does not trust that placer's certificate. */
  probePlacers() {
    for (const { url } of this.#placers) {
      const options = { mode: "no-cors", cache: "no-store", signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) };
      fetch(`${url}healthz`, options).then(
        () => this.#answers.set(url, true),
        () => this.#answers.set(url, false),
      );
    }
  }

  /** Returns a link to each placer, or to those of `indices`, with the reachable ones first. */
  createLinks(token, indices) {
    const getRank = ({ url, reachable }) => 2 * (this.#answers.get(url) ?? reachable) + reachable;
    return this.#placers
      .filter(({ index }) => indices?.includes(index) ?? true)
      .sort((first, second) => getRank(second) - getRank(first))
      .map((placer) => {
        const link = createElement("a", "", `Open placer ${placer.index}${getRank(placer) < 2 ? " (no answer)" : ""}`);
        const href = `${placer.url}${location.search}#token=${encodeURIComponent(token)}`;
        return Object.assign(link, { href, target: "_blank" });
      });
  }
}
