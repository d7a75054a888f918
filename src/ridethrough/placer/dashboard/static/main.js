// Sign-in, the polling loop and the event handlers.

import { renderBanners } from "./banners.js";
import { renderChart } from "./chart.js";
import { renderClusters } from "./clusters.js";
import { renderDetails } from "./details.js";
import { getElement, moveFocus, renderChildren } from "./dom.js";
import { renderConditions, renderGateways, renderOperators, renderResources } from "./health.js";
import { NO_DETAILS, getSelected, renderChoice, updateSelection } from "./selection.js";
import { Session } from "./session.js";
import { exportSources, renderSources } from "./sources.js";
import { renderHeadline, renderNavigation, renderStatistics } from "./summary.js";
import { renderAlerts, renderHistory, renderWhatIf } from "./tables.js";
import { renderAlarms, renderRanking, renderValues } from "./values.js";

const POLL_INTERVAL_MS = 1000;
const TOKEN_KEY = "ridethrough-token";
const MAX_TOKEN_LENGTH = 4096; // A placer cannot parse a request with a header of twice this length.
const RANGES = new Map([
  ["120", "2 minutes"],
  ["600", "10 minutes"],
  ["3600", "1 hour"],
  ["86400", "24 hours"],
]);
const SECTIONS = [
  renderNavigation,
  renderHeadline,
  renderStatistics,
  renderChart,
  renderValues,
  renderAlarms,
  renderRanking,
  renderClusters,
  renderSources,
  renderHistory,
  renderWhatIf,
  renderAlerts,
  renderOperators,
  renderResources,
  renderConditions,
  renderGateways,
  renderDetails,
];

let session = null;
let wakePoller = () => {};

function renderPage() {
  if (!session) return;
  const start = performance.now();
  renderBanners(session);
  const main = document.querySelector("main");
  main.hidden = !session.overview;
  main.classList.toggle("stale", Boolean(session.overviewError));
  if (main.hidden) return;
  const rangeMs = 1000 * renderChoice("range", RANGES);
  for (const renderSection of SECTIONS) renderSection(session, rangeMs);
  performance.clearMeasures("render");
  performance.measure("render", { start });
}

async function pollPlacer(current) {
  while (session === current) {
    const selection = location.search;
    await current.update();
    if (session !== current) return;
    if ([400, 401, 403, 431].includes(current.overviewError?.status)) {
      showSignIn(`The placer refused the token: ${current.overviewError.message}.`);
      return;
    }
    if (current.overviewError || current.coverageError || !current.overview.has_majority)
      current.placerLinks.probePlacers();
    for (const update of current.overviewError ? [] : current.updateResources()) {
      update.then((hasChanged) => hasChanged && renderPage());
    }
    queueMicrotask(renderPage); // An exception in it must not end the polling.
    if (selection === location.search) {
      await new Promise((resolve) => {
        wakePoller = resolve;
        setTimeout(resolve, POLL_INTERVAL_MS);
      });
    }
  }
}

function showSignIn(message) {
  session = null;
  sessionStorage.removeItem(TOKEN_KEY);
  document.title = "ridethrough";
  document.body.className = "signed-out";
  document.querySelector("main").hidden = true;
  getElement("details").close();
  for (const id of ["banners", "pipelines", "placers"]) renderChildren(id, []);
  getElement("sign-in").hidden = false;
  getElement("sign-in-error").textContent = message;
  getElement("token").focus();
}

function signIn(token) {
  if (!/^[ -~]+$/.test(token) || token.length > MAX_TOKEN_LENGTH) {
    showSignIn(token ? `A token has at most ${MAX_TOKEN_LENGTH} characters, all of them printable ASCII.` : "");
    return;
  }
  sessionStorage.setItem(TOKEN_KEY, token);
  getElement("sign-in").hidden = true;
  getElement("search").value = getSelected("search") ?? "";
  document.body.className = "";
  session = new Session(token);
  pollPlacer(session);
}

/** Takes the token from the URL fragment, and removes it from the address bar. */
function signInFromLocation() {
  const token = new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B")).get("token");
  history.replaceState(null, "", location.pathname + location.search);
  signIn(token ?? sessionStorage.getItem(TOKEN_KEY) ?? "");
}

/** Explains the only listed source that matches `text`, or else the source with exactly that name. */
function openSearchResult(text) {
  const { rows = [], count } = session.sources.value ?? {};
  const isOnlyMatch = count === 1 && rows[0].name.toLowerCase().includes(text.toLowerCase());
  if (text) updateSelection({ ...NO_DETAILS, source: isOnlyMatch ? rows[0].name : text });
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(getElement("token").value.trim());
  event.target.reset();
});
getElement("sign-out").addEventListener("click", () => showSignIn(""));
getElement("search").addEventListener("input", ({ target }) => updateSelection({ search: target.value, offset: null }));
getElement("source-filter").addEventListener("submit", (event) => {
  event.preventDefault();
  openSearchResult(getElement("search").value.trim());
});
getElement("export").addEventListener("click", () => exportSources(session));
getElement("close-details").addEventListener("click", () => updateSelection(NO_DETAILS));
getElement("details").addEventListener("cancel", () => updateSelection(NO_DETAILS));
for (const select of document.querySelectorAll("select")) {
  select.addEventListener("change", () => updateSelection({ [select.id]: select.value, offset: null }));
}
document.addEventListener("click", ({ target }) => {
  const changes = target.closest("[data-select]")?.dataset.select;
  if (changes) updateSelection(JSON.parse(changes));
});
document.addEventListener("keydown", moveFocus);
addEventListener("selection", () => {
  renderPage();
  wakePoller();
});
addEventListener("resize", renderPage);
addEventListener("hashchange", signInFromLocation);
document.addEventListener("visibilitychange", () => wakePoller());
signInFromLocation();
