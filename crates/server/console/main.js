// Asks for the API key, switches between the views, and polls the cluster.

/** @import { Cluster } from "./api.js" */
import { createActivityPanel } from "./activity.js";
import { ApiError, hasApiKey, removeApiKey, sendRequest, storeApiKey } from "./api.js";
import { getElement, getInput } from "./dom.js";
import { formatError } from "./format.js";
import { getShardId } from "./health.js";
import { MemoryBrowser } from "./memories.js";
import { Overview } from "./overview.js";
import { createShardPanel } from "./shards.js";

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 10_000;
/** After this wait for a poll, the page no longer shows the previous one as the present state. */
const STALE_POLL_MS = 3000;
const SIGN_OUT_CAUSE_ITEM = "recallstore-sign-out-cause";

const overview = new Overview();
const memoryBrowser = new MemoryBrowser();
/** These send requests only while they are visible. */
const views = {
  shards: createShardPanel(),
  activity: createActivityPanel(),
  memories: memoryBrowser,
};
/** Each poll names the first one's shard, since a load balancer spreads them over all shards. */
let shardId = "";

async function fetchCluster() {
  const target = shardId ? `/v1/cluster?shard=${shardId}` : "/v1/cluster";
  /** @type {Cluster} */
  const cluster = await sendRequest(target, AbortSignal.timeout(POLL_TIMEOUT_MS)).catch((error) => {
    // The shard may have been split.
    if (error instanceof ApiError) shardId = "";
    throw error;
  });
  shardId = getShardId(cluster) ?? "";
  return cluster;
}

/** The reload removes the memories from the page. */
function signOut(cause = "") {
  if (cause) sessionStorage.setItem(SIGN_OUT_CAUSE_ITEM, cause);
  removeApiKey();
  location.reload();
}

/** @param {unknown} error */
function isKeyInvalid(error) {
  return error instanceof ApiError && error.code === "unauthorized";
}

async function signIn() {
  const form = getElement("sign-in");
  form.inert = true;
  try {
    overview.showCluster(await fetchCluster());
  } catch (error) {
    if (isKeyInvalid(error)) removeApiKey();
    return showSignInForm(formatError(error));
  }
  form.remove();
  getElement("application").hidden = false;
  window.onhashchange = showSelectedView;
  showSelectedView();
  setTimeout(pollCluster, POLL_INTERVAL_MS);
}

/** @param {string} errorMessage */
function showSignInForm(errorMessage) {
  Object.assign(getElement("sign-in"), { hidden: false, inert: false });
  getElement("sign-in-error").textContent = errorMessage;
  getInput("api-key").select();
}

async function pollCluster() {
  const staleError = new Error(`No response within ${STALE_POLL_MS / 1000} s`);
  const staleTimer = setTimeout(() => overview.showFailure(staleError), STALE_POLL_MS);
  try {
    overview.showCluster(await fetchCluster());
  } catch (error) {
    if (isKeyInvalid(error)) return signOut(formatError(error));
    overview.showFailure(error);
  }
  clearTimeout(staleTimer);
  setTimeout(pollCluster, POLL_INTERVAL_MS);
}

function showSelectedView() {
  const name = Object.keys(views).find((each) => location.hash.startsWith(`#${each}`));
  const selected = `#${name ?? "cluster"}`;
  for (const link of document.querySelector("nav")?.querySelectorAll("a") ?? []) {
    link.ariaCurrent = link.hash === selected ? "page" : null;
    getElement(`${link.hash.slice(1)}-view`).hidden = link.hash !== selected;
  }
  memoryBrowser.selectTarget(new URLSearchParams(location.hash.split("?")[1]));
  for (const [each, view] of Object.entries(views)) view.setVisible(each === name);
}

getElement("sign-out").onclick = () => signOut();
getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  const key = getInput("api-key").value.trim();
  const invalidCharacter = key.match(/[^!-~]/u)?.[0];
  if (invalidCharacter) {
    const character = JSON.stringify(invalidCharacter);
    return showSignInForm(`The key has the character ${character}, which no API key has.`);
  }
  storeApiKey(key);
  signIn();
};
if (hasApiKey()) signIn();
else showSignInForm(sessionStorage.getItem(SIGN_OUT_CAUSE_ITEM) ?? "");
sessionStorage.removeItem(SIGN_OUT_CAUSE_ITEM);
