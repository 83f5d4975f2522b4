// Asks for the API key, switches between the views, and polls the cluster.

/** @import { Cluster } from "./api.js" */
import { ApiError, hasApiKey, removeApiKey, sendRequest, storeApiKey } from "./api.js";
import { getElement, getInput } from "./dom.js";
import { formatError } from "./format.js";
import { MemoryBrowser } from "./memories.js";
import { Overview } from "./overview.js";

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 10_000;

const overview = new Overview();
const memoryBrowser = new MemoryBrowser();

/** @returns {Promise<Cluster>} */
function fetchCluster() {
  return sendRequest("/v1/cluster", AbortSignal.timeout(POLL_TIMEOUT_MS));
}

/** The reload removes the memories from the page. */
function signOut() {
  removeApiKey();
  location.reload();
}

async function signIn() {
  const form = getElement("sign-in");
  form.inert = true;
  try {
    overview.showCluster(await fetchCluster());
  } catch (error) {
    removeApiKey();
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
  try {
    overview.showCluster(await fetchCluster());
  } catch (error) {
    if (error instanceof ApiError && error.code === "unauthorized") return signOut();
    overview.showFailure(error);
  }
  setTimeout(pollCluster, POLL_INTERVAL_MS);
}

function showSelectedView() {
  const selected = location.hash === "#memories" ? "#memories" : "#cluster";
  for (const link of document.querySelectorAll("a")) {
    link.ariaCurrent = link.hash === selected ? "page" : null;
    getElement(`${link.hash.slice(1)}-view`).hidden = link.hash !== selected;
  }
  if (selected === "#memories") memoryBrowser.showAssistants();
}

getElement("sign-out").onclick = signOut;
getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  storeApiKey(getInput("api-key").value.trim());
  signIn();
};
if (hasApiKey()) signIn();
else showSignInForm("");
